#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <regex>

#include "config/cdns.h"
#include "config/cluster.h"
#include "config/edit.h"
#include "config/files.h"
#include "config/schema.h"
#include "config/sites.h"
#include "config/stored_settings.h"
#include "config/units.h"
#include "edge/settings.h"
#include "ingest/settings.h"
#include "ops/temporary_folder.h"
#include "shield/settings.h"

namespace tidewave::config {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSample = R"(id = "c1"
mutual_tls = false
admin_public_key = "SUM"
[edge]
max_viewers = 100  # Ours.
[channels]
require_entry = true
[channels.final]
session_lifetime = "90 min"
[token_checksums]
ingest = "SUM"

[[node]]
name = "o0"
role = "origin"
port = 1
admin_port = 2
peer_port = 3
data_dir = "a"

[[node]]
name = "o1"
role = "origin"
port = 4
admin_port = 5
peer_port = 6
data_dir = "b"

[[node]]
name = "o2"
role = "origin"
port = 7
admin_port = 8
peer_port = 9
data_dir = "c"

[[node]]
name = "s0"
role = "shield"
port = 10
admin_port = 11
advertise = "[::1]:99"

# The small one.
[[node]]
name = "e0"
role = "edge"
site = "north"
port = 12
admin_port = 13
max_viewers = 7

# The big one.
[[node]]
name = "e1"
role = "edge"
site = "north"
port = 14
admin_port = 15
)";

std::string replaced(std::string_view text, const std::string& pattern, const std::string& with) {
  return std::regex_replace(std::string(text), std::regex(pattern), with);
}

std::string sample() {
  return replaced(kSample, "SUM", Digest::of("token").hex());
}

std::string error_with(const std::string& pattern, const std::string& with) {
  const auto cluster = parse("c.toml", replaced(sample(), pattern, with));
  return cluster ? "no error" : cluster.error().message;
}

TEST(Config, ANodeOverridesItsRoleAndAChannelTheDefaults) {
  const Cluster cluster = parse("c.toml", sample()).value();
  EXPECT_EQ(settings_of<edge::Settings>(cluster, *cluster.find("e0").value()).max_viewers, 7);
  EXPECT_EQ(settings_of<edge::Settings>(cluster, *cluster.find("e1").value()).max_viewers, 100);
  const auto final = channel_settings<edge::ChannelSettings>(cluster).at("final");
  EXPECT_TRUE(final.require_entry);
  EXPECT_EQ(final.session_lifetime, 90min);
  EXPECT_EQ(cluster.fleet().shields.at(0).address, (Address{"::1", 99}));
  EXPECT_EQ(cluster.fleet().origins.at(1).address, (Address{"127.0.0.1", 6}));
}

TEST(Config, APaidChannelNeedsHttpsOrAProxyAtEveryEdgeThatIsNotOnLoopback) {
  const auto text_with = [](const std::string& more) {
    return replaced(sample(), "\nport = (\\d+)", "\nhost = \"h$1.example.net\"\nport = $1") + more;
  };
  const auto error_in = [](const std::string& text) {
    const auto cluster = parse("c.toml", text);
    return cluster ? "no error" : cluster.error().message;
  };
  EXPECT_THAT(error_in(text_with("")), HasSubstr("access tokens would reach e0 unencrypted"));
  const std::string first_has_https = replaced(text_with(""), "max_viewers = 7", "tls_port = 443");
  EXPECT_THAT(error_in(first_has_https), HasSubstr("reach e1 unencrypted"));
  for (const char* more :
       {"tls_port = 443", "trusted_proxies = '10.0.0.0/8'", "proxy_protocol_from = '10.0.0.1'",
        "public_url = 'https://e1.example.net'", "[sites.north]\nurl = 'https://example.net'"})
    EXPECT_EQ(error_in(first_has_https + more), "no error");
  EXPECT_THAT(error_in(first_has_https + "[sites.north]\nurl = 'http://example.net'"),
              HasSubstr("unencrypted"));

  const Cluster free = parse("c.toml", replaced(text_with(""), "entry = true", "entry = false")).value();
  EXPECT_THAT(check_stored_values(free, "final", {{"require_entry", true}}).error().message,
              HasSubstr("unencrypted"));
  EXPECT_TRUE(check_stored_values(free, "final", {{"require_entry", false}}));
}

TEST(Config, AJoinedEdgeWithoutHttpsHoldsUpNoChangeOfAPaidChannel) {
  Cluster cluster = parse("c.toml", sample()).value();
  cluster.nodes.push_back({.name = "joined", .role = Role::kEdge, .host = "192.0.2.1"});
  EXPECT_FALSE(check_stored_values(cluster, "final", {{"require_entry", true}}));
  cluster.nodes.back().joined_cell.emplace();
  EXPECT_TRUE(check_stored_values(cluster, "final", {{"require_entry", true}}));
}

TEST(Config, SomeOfAChannelsDefaultsFollowFromItsOtherSettings) {
  using Texts = std::vector<std::string>;
  Cluster cluster{.channel_defaults = {{"require_entry", true}, {"sources", Texts{"main", "backup"}}},
                  .channels = {{"plain", {{"require_entry", false}, {"sources", Texts{"main"}}}},
                               {"set", {{"lease", std::string("1h")}, {"all_sources_end", false}}}}};
  const auto of = [&](const std::string& name) {
    return std::pair(settings_of_channel<edge::ChannelSettings>(cluster, name).lease,
                     settings_of_channel<ingest::ChannelSettings>(cluster, name).all_sources_end);
  };
  EXPECT_EQ(of("other"), std::pair(Duration(5min), true));
  EXPECT_EQ(of("plain"), std::pair(Duration(30min), false));
  EXPECT_EQ(of("set"), std::pair(Duration(1h), false));
  EXPECT_EQ(channel_defaults<edge::ChannelSettings>(cluster).lease, 5min);
  EXPECT_FALSE(channel_defaults<ingest::ChannelSettings>(cluster).operator_ends);
  EXPECT_EQ(channel_settings<edge::ChannelSettings>(cluster).at("plain").lease, 30min);
  cluster.channel_defaults.insert({{"lease", std::string("2h")}, {"all_sources_end", false}});
  EXPECT_EQ(of("other"), std::pair(Duration(2h), false));
}

TEST(Config, TheChannelApiNeedsADecisionOnChannelsWithoutStoredSettings) {
  const std::string api =
      fmt::format("[origin]\napi_key_sha256 = '{}'\n[channels]\n", Digest::of("key").hex());
  const std::string defaults = "\\[channels\\]\nrequire_entry = true";
  EXPECT_THAT(error_with(defaults, api), HasSubstr("add `require_entry = true` under [channels]"));
  for (const char* line : {"require_entry = true", "require_entry = false"})
    EXPECT_EQ(error_with(defaults, api + line), "no error");
}

TEST(Config, ALongFileKeepsItsOrderAndItsLineNumbersHoweverItsTablesAreWritten) {
  for (const std::string heading : {"[[node]]", "  [[node]]  # Ours.\r", "[[ node ]]"}) {
    std::string text = sample();
    for (int i = 0; i < 1000; ++i) {
      if (i == 700) text += "[channels.between]\n";
      text += fmt::format("{}\nname = 'n{}'\nrole = 'edge'\nsite = 's'\nport = {}\nadmin_port = {}\n",
                          i == 500 ? heading : "[[node]]", i, 1000 + i, 2000 + i);
    }
    const Cluster cluster = parse("c.toml", text).value();
    ASSERT_EQ(cluster.nodes.size(), 1006);
    for (int i = 0; i < 1000; ++i) ASSERT_EQ(cluster.nodes[6 + i].port, 1000 + i);
    EXPECT_TRUE(cluster.channels.contains("between"));
    EXPECT_THAT(parse("c.toml", text + "tls_port = 12").error().message,
                HasSubstr(fmt::format("c.toml:{}: e0 already has", std::ranges::count(text, '\n') + 1)));
  }
}

TEST(Config, ACdnNeedsARealKeyAndIsWrittenBackAsItWasRead) {
  const auto with = [](std::string_view key, std::string_view rest) {
    return parse("c.toml",
                 fmt::format("{}[cdns.big]\nkey_sha256 = '{}'\n{}\n", sample(), Digest::of(key).hex(), rest));
  };
  EXPECT_THAT(with("", "").error().message, HasSubstr("empty key"));
  EXPECT_THAT(with("key", "share = 0.5").error().message, HasSubstr("needs the `url`"));
  EXPECT_THAT(with("key", "url = 'cdn'").error().message, HasSubstr("http or https URL"));
  const std::string saved = cdns_to_toml(with("key", "url = 'https://cdn/'\nshare = 1").value());
  const edge::Cdn cdn = parse("c.toml", sample() + saved).value().cdns.at("big");
  EXPECT_EQ(cdn.url, "https://cdn");
  EXPECT_EQ(cdn.share, 1);
  EXPECT_TRUE(cdn.key.accepts("key"));
}

TEST(Config, ASitesViewersAreWrittenBackAsTheyWereReadAndMistakesAreNamed) {
  const auto with = [](const std::string& lines) {
    return parse("c.toml", sample() + "[sites.north]\n" + lines);
  };
  const Cluster cluster =
      with("asns = [64500, 4200000000]\nlocation = [38.7, -9]\nnetworks_file = 'a\\\"b'\nexclusive = true")
          .value();
  const overload::SiteSettings expected{
      .asns = {64500, 4200000000}, .networks_file = "a\\\"b", .location = {{38.7, -9}}, .exclusive = true};
  EXPECT_EQ(cluster.sites.at("north"), expected);
  EXPECT_EQ(parse("c.toml", sample() + sites_to_toml(cluster)).value().sites, cluster.sites);
  for (const char* line : {"asns = 7", "asns = ['AS7']", "asns = [0]", "asns = [-1]", "asns = [4294967297]"})
    EXPECT_THAT(with(line).error().message, HasSubstr("`asns` must be"));
  for (const char* line :
       {"location = [91, 0]", "location = [0]", "location = [nan, 0]", "location = ['a', 0]"})
    EXPECT_THAT(with(line).error().message, HasSubstr("`location` must be"));
  EXPECT_THAT(with("exclusive = true").error().message, HasSubstr("nobody could use this site"));
}

TEST(Config, AHeadingInsideATextIsNoNode) {
  const auto cluster = parse("c.toml", sample() + "tls_key = '''\n[[node]]\n[edge]\n'''\n").value();
  EXPECT_EQ(cluster.nodes.back().settings.at("tls_key"), Value("[[node]]\n[edge]\n"));
}

TEST(Config, AShieldsCacheFitsItsMachineUnlessItsSizeIsSet) {
  constexpr std::uint64_t kGiB = 1 << 30;
  const auto cache_size = [](const std::string& line, std::uint64_t memory) {
    const Cluster cluster = parse("c.toml", replaced(sample(), "advertise", line + "\nadvertise")).value();
    const auto defaults = shield::Settings::within(static_cast<double>(memory));
    return settings_of(cluster, *cluster.find("s0").value(), defaults).cache_memory.bytes;
  };
  EXPECT_EQ(cache_size("", 2 * kGiB), kGiB);
  EXPECT_EQ(cache_size("", 64 * kGiB), 4 * kGiB);
  EXPECT_EQ(cache_size(R"(cache_memory = "3 GiB")", 4 * kGiB), 3 * kGiB);
}

TEST(Config, AMistakeNamesTheFileTheLineTheSettingAndTheCure) {
  const std::vector<std::array<std::string, 3>> cases{
      {"max_viewers = 100", "max_viewer = 100",
       "c.toml:5: `max_viewer` is not a setting of this table; did you mean `max_viewers`?"},
      {"max_viewers = 100", "max_viewers = \"100\"",
       "c.toml:5: `max_viewers` must be a whole number from 0 to"},
      {"max_viewers = 100", "max_viewers = 1.5", "c.toml:5: `max_viewers` must be a whole number"},
      {"max_viewers = 100", "cache_memory = 512", "c.toml:5: `cache_memory` must be a size with its unit"},
      {"max_viewers = 100", "listen = \"localhost\"", "c.toml:5: `listen` must be an IP address"},
      {"max_viewers = 100", "max_viewers 100", "c.toml:5: not valid TOML"},
      {"session_lifetime = \"90 min\"", "delta = \"0s\"",
       "c.toml:9: `delta` is not a setting of this table; 0.5.0 has removed it"},
      {"session_lifetime = \"90 min\"", "prompt_proxy = true",
       "c.toml:9: `prompt_proxy` is not a setting of this table; 0.5.0 has removed it"},
      {"\"90 min\"", "90", "c.toml:9: `session_lifetime` must be a time in ms, s, min or h"},
      {"\\[edge\\]", "[edges]", "c.toml:4: `edges` is not a setting of this table; did you mean `edge`?"},
      {"ingest = ", "edge = \"0\"\ningest = ",
       "c.toml:11: nodes no longer share a token for each role: delete the lines"},
      {"mutual_tls = false", "format = 4",
       "c.toml:2: `format` is not a setting of this table; 0.5.0 has removed it"},
      {"\"90 min\"", "\"90 min\"\nsources = \"main\"", "`sources` must be a list of texts"},
      {"\"90 min\"", "\"90 min\"\nsources = [\"main\", 2]", "`sources` must be a list of texts"},
      {"\"90 min\"", "\"90 min\"\nsources = [\"a\", \"a\"]", "`sources` has \"a\" twice"},
      {"\"90 min\"", "\"90 min\"\nsources = [\"main.1\"]", "`sources` has \"main.1\", but"},
      {"port = 14", "port = 12", "c.toml:58: e0 already has the port 12 of 127.0.0.1; choose another `port`"},
      {"port = 14", "port = 70000", "c.toml:58: `port` must be a whole number from 1 to 65535"},
      {"port = 14", "", "c.toml:54: `port` is missing"},
      {"port = 14", "port = 14\ncontrol_port = 20", "`control_port` needs mutual_tls = true"},
      {"\"e1\"", "\"e0\"", "e0 already has the name e0"},
      {"\"e1\"", "\"../e\"", "`name` must be 1 to 64 letters"},
      {"\"b\"", "\"./a\"", "choose another `data_dir`"},
      {"\"shield\"", "\"relay\"", R"(`role` must be "origin", "shield", "edge" or "router")"},
      {"port = 10", "port = 10\ndrained = true", R"(no [[node]] in service has role = "shield")"},
      {"\\[::1\\]:99", "somewhere", "`advertise` must be a host and a port"},
      {"ingest = .*", "ingest = \"secret\"", "c.toml:11: `ingest` must be the token's SHA-256"},
  };
  for (const auto& [pattern, with, expected] : cases)
    EXPECT_THAT(error_with(pattern, with), HasSubstr(expected));
}

TEST(Config, RefusesNestingThatWouldOverflowTheStack) {
  std::string key;
  for (int i = 0; i < 200'000; ++i) key += "a.";
  EXPECT_THAT(parse("c.toml", key + "a = 1").error().message, HasSubstr("over 2,000 dots"));
  EXPECT_THAT(parse("c.toml", "a = " + std::string(200'000, '[')).error().message,
              HasSubstr("not valid TOML"));
}

TEST(Config, NoTwoSettingsOfATableShareAName) {
  for (const Schema& schema :
       {role_schema(Role::kOrigin), role_schema(Role::kShield), role_schema(Role::kEdge), channel_schema()}) {
    std::set<std::string> names;
    for (const SettingInfo& setting : list_settings(schema))
      EXPECT_TRUE(names.insert(setting.name).second) << setting.name;
  }
}

class ConfigFile : public testing::Test {
 protected:
  Cluster load_text(const std::string& text) {
    EXPECT_TRUE(write_file(file_, text));
    return load(file_).value();
  }

  ops::TemporaryFolder folder_;
  std::filesystem::path file_ = folder_.path() / "cluster.toml";
};

TEST_F(ConfigFile, ReadsAsCleanWithAByteOrderMarkAndWindowsLineEnds) {
  const Cluster clean = load_text(sample());
  const Cluster windows = load_text("\xEF\xBB\xBF" + replaced(sample(), "\n", " \r\n\r\n"));
  EXPECT_EQ(windows.nodes, clean.nodes);
  EXPECT_EQ(windows.settings, clean.settings);
}

TEST_F(ConfigFile, KeepsItsRevisionWhenItIsPassedOnThoughItHadTwoByteOrderMarks) {
  const Cluster sent = load_text("\xEF\xBB\xBF\xEF\xBB\xBF" + sample());
  EXPECT_EQ(load_text(std::string(sent.text.view())).revision, sent.revision);
}

TEST_F(ConfigFile, SavingLosesNothing) {
  Cluster cluster = load_text(sample());
  cluster.settings[Role::kEdge]["tls_key"] = "a \"b\" \\ é\n";
  cluster.channels.at("final")["sources"] = std::vector<std::string>{"main", "slate"};
  ASSERT_TRUE(save(cluster));
  const Cluster again = load(file_).value();
  EXPECT_EQ(again.nodes, cluster.nodes);
  EXPECT_EQ(again.settings, cluster.settings);
  EXPECT_EQ(again.channels, cluster.channels);
  EXPECT_EQ(again.channel_defaults, cluster.channel_defaults);
}

TEST_F(ConfigFile, RemovedSettingsAreIgnoredWhereTheyAreStoredAndRefusedWhereTheyAreGiven) {
  const Cluster cluster = load_text(sample());
  const std::string json = R"({"delta": "300ms", "live_window": "1min", "prompt_proxy": true})";
  const timeline::StoredSettings stored{{{"old", {Bytes(json), 1}}}, 1};
  EXPECT_EQ(stored_values(stored, "old"), (Values{{"live_window", std::string("1min")}}));
  EXPECT_TRUE(check_says_who_may_watch(cluster, "old", json));
  const Result<> given = check_stored_values(cluster, "old", patched({}, json).value());
  ASSERT_FALSE(given);
  EXPECT_THAT(given.error().message,
              HasSubstr("`delta` is not a setting of a channel; 0.5.0 has removed it"));
}

TEST_F(ConfigFile, AnEditKeepsCommentsAndTheOriginsOrder) {
  const Cluster cluster = load_text(replaced(sample(), "\n", "\r\n"));
  NodeConfig moved = cluster.nodes[1];
  moved.host = "elsewhere";
  const NodeConfig added{.name = "e2", .site = "south", .port = 30, .admin_port = 31};

  const Cluster edited = edit(cluster, {.put = {moved, added}, .remove = {"e0"}}).value();

  const auto& old = cluster.nodes;
  EXPECT_EQ(edited.nodes, (std::vector{old[0], moved, old[2], old[3], old[5], added}));
  EXPECT_EQ(load(file_)->revision, edited.revision);
  EXPECT_THAT(read_file(file_).value(),
              AllOf(HasSubstr("# Ours."), HasSubstr("# The big one."), Not(HasSubstr("\"e0\""))));
}

TEST_F(ConfigFile, AnInvalidOrOvertakenEditChangesNothing) {
  const Cluster cluster = load_text(sample());
  EXPECT_THAT(edit(cluster, {.remove = {"s0"}}).error().message, HasSubstr("nothing was changed"));
  EXPECT_EQ(read_file(file_).value(), sample());

  load_text(sample() + "# Someone else was here.\n");
  EXPECT_THAT(edit(cluster, {.remove = {"e0"}}).error().message, HasSubstr("has changed meanwhile"));
}

TEST(PublicKey, ATokenIsGoodAtOneNodeOfOneCluster) {
  const PublicKey key = PublicKey::from_hex(PublicKey::of("ours").hex()).value_or(PublicKey{});
  const std::string token = sign("edge-1", "ours");
  EXPECT_TRUE(key.verifies("edge-1", token));
  EXPECT_FALSE(key.verifies("edge-2", token));
  for (const std::string& wrong :
       {sign("edge-1", "theirs"), token.substr(2), token + "00", key.hex(), std::string()})
    EXPECT_FALSE(key.verifies("edge-1", wrong)) << wrong;
}

TEST(Units, ReadWhatPeopleWrite) {
  EXPECT_EQ(parse_duration(" 1.5 s"), 1500ms);
  EXPECT_EQ(parse_size("2gb")->bytes, 2'000'000'000);
  EXPECT_EQ(parse_size("512 MiB")->bytes, 512 << 20);
  for (const char* text : {"", "5", "s", "-1s", "1,5s", "1e9h", "10m", "99999999999999999999h"})
    EXPECT_FALSE(parse_duration(text)) << text;
}

RC_GTEST_PROP(Units, FormattingRoundTrips, (std::uint32_t amount, std::uint8_t shift)) {
  const std::uint64_t value = std::uint64_t{amount} << (shift % 20);
  RC_ASSERT(parse_size(format_size({value}))->bytes == value);
  RC_ASSERT(parse_duration(format_duration(Duration(value))) == Duration(value));
}

}  // namespace
}  // namespace tidewave::config
