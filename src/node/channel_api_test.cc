// A backend's requests for channels' settings, through three origins in a simulated world.
#include "node/channel_api.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "config/schema.h"
#include "config/stored_settings.h"
#include "origin/storage/backup.h"
#include "support/origin_trio.h"

namespace tidewave::node {
namespace {

using nlohmann::json;
using origin::Trio;
using testing::HasSubstr;
using enum http::Method;

class ChannelApiTest : public testing::Test {
 protected:
  void SetUp() override {
    trio.settings.take_stored = [](const timeline::StoredSettings& stored, origin::Settings& all) {
      all.ingest.channels = config::channel_settings<ingest::ChannelSettings, decltype(all.ingest.channels)>(
          config::channel_tables({}, stored));
    };
    start_all();
  }

  // Origin 2 hears of everything late.
  void delay_news() {
    for (const std::size_t from : {0, 1}) trio.world.link(trio.host(from), trio.host(2)).delay = 150ms;
    trio.world.run_for(2s);
  }

  void start_all() {
    ASSERT_TRUE(trio.form());
    for (std::size_t at = 0; at < origin::kOrigins; ++at) {
      apis[at].emplace(trio.host(at), cluster, trio.origin(at)).set_key(TokenCheck::of({"key"}));
      trio.host(at).serve(Trio::kIngestPort, *apis[at]);
    }
  }

  http::Response ask(std::size_t at, http::Method method, std::string body = "", std::string headers = "",
                     std::string target = "/channels/final") {
    return trio.call(at, Trio::kIngestPort, "key",
                     {method, std::move(target), std::move(headers), Bytes(std::move(body))});
  }

  json read(std::size_t at, const char* part = "stored") {
    return json::parse(ask(at, kGet).body.view()).at(part);
  }

  std::string journal() {
    trio.world.run_for(1s);
    return trio.host(0).disk().image().at("journal");
  }

  Trio trio;
  config::Cluster cluster{.settings = {{Role::kEdge, {}}},
                          .channel_defaults = {{"live_window", "20s"}, {"retention", "1h"}},
                          .channels = {{"final", {{"require_entry", true}}}},
                          .nodes = {{.name = "edge-0"}}};
  std::array<std::optional<ChannelApi>, origin::kOrigins> apis;
};

TEST_F(ChannelApiTest, EveryOriginReadsWhatAnyHasConfirmed) {
  delay_news();
  ASSERT_EQ(ask(0, kPut, "\xef\xbb\xbf{\"retention\": \"4h\", \"sources\": [\"main\"]}\r\n").status, 200);
  EXPECT_EQ(read(2), json::parse(R"({"retention": "4h", "sources": ["main"]})"));
  ASSERT_EQ(ask(1, kPatch, R"({"sources": null, "max_sites": 2})").status, 200);
  EXPECT_EQ(json::parse(ask(2, kGet, "", "", "/channels").body.view()),
            json::parse(R"({"final": {"retention": "4h", "max_sites": 2}})"));
  ASSERT_EQ(ask(2, kDelete).status, 200);
  EXPECT_EQ(read(0), json::object());
}

TEST_F(ChannelApiTest, TheLastReleasesSettingsNeedNotWaitForTheLevel) {
  const auto raise_to = [this](Level level) {
    trio.origin(0).command({"raise-level", {{"level", std::to_string(level)}}},
                           [](const Result<std::string>& reply) { EXPECT_TRUE(reply); });
    trio.world.run_for(2s);
  };
  raise_to(kLevel - 1);
  EXPECT_EQ(ask(1, kPatch, R"({"all_sources_end": true, "reserve": "10%"})").status, 200);
  EXPECT_EQ(trio.origin(1).state().level(), kLevel - 1);
}

TEST_F(ChannelApiTest, AnEventBeginsWithSettingsThatItsOriginHadNotHeardOf) {
  delay_news();
  ASSERT_EQ(trio.upload(2, "0.ts", Trio::segment(0)).status, 200);
  ASSERT_EQ(ask(0, kPut, R"({"rewind_window": "0s", "live_window": "12s"})", "", "/channels/match").status,
            200);
  ASSERT_EQ(trio.origin(2).state().stored_settings().version, 0);
  ASSERT_EQ(trio.upload(2, "video.m3u8", PackagerPlaylist{.next = 1}.text()).status / 100, 2);
  trio.world.run_for(10s);
  const timeline::Channel* channel = trio.origin(0).state().channel("match");
  ASSERT_NE(channel, nullptr);
  EXPECT_EQ(channel->newest().policy.rewind_window, 0s);
  EXPECT_EQ(channel->newest().policy.live_window, 12s);
}

TEST_F(ChannelApiTest, AReplacedIngestKeyPublishesNothingAtAnOriginThatLags) {
  delay_news();
  ASSERT_EQ(trio.upload(2, "0.ts", Trio::segment(0)).status, 200);
  const json settings{{"ingest_key_sha256", Digest::of("own").hex()}};
  ASSERT_EQ(ask(0, kPut, settings.dump(), "", "/channels/match").status, 200);
  ASSERT_EQ(trio.origin(2).state().stored_settings().version, 0);
  EXPECT_EQ(trio.upload(2, "video.m3u8", PackagerPlaylist{.next = 1}.text()).status, 401);
  trio.world.run_for(10s);
  EXPECT_EQ(trio.origin(0).state().channel("match"), nullptr);
}

TEST_F(ChannelApiTest, AnOriginThatIsCutOffDoesNotCallAKeyWrong) {
  for (const std::size_t other : {0, 1}) trio.world.cut_both_ways(trio.host(other), trio.host(2));
  trio.world.run_for(5s);
  const json settings{{"ingest_key_sha256", Digest::of("own").hex()}};
  ASSERT_EQ(ask(0, kPut, settings.dump()).status, 200);
  const Call upload{kPut, "/ingest/final@main.1/0.ts", "", Bytes("bytes")};
  EXPECT_EQ(trio.call(2, Trio::kIngestPort, "own", upload).status, 503);
  EXPECT_EQ(trio.call(1, Trio::kIngestPort, "own", upload).status, 200);
}

TEST_F(ChannelApiTest, TheChannelsTableWinsOverWhatIsStoredAndThatOverTheDefaults) {
  ASSERT_EQ(ask(0, kPut, R"({"retention": "4h", "require_entry": true})").status, 200);
  EXPECT_EQ(read(0, "effective")["retention"], "4h");
  EXPECT_EQ(read(0, "effective")["live_window"], "20s");
  const http::Response refusal = ask(0, kPatch, R"({"require_entry": false})");
  EXPECT_EQ(refusal.status, 409);
  EXPECT_THAT(refusal.body.view(), HasSubstr("[channels.final] in cluster.toml sets `require_entry`"));

  cluster.channels["final"]["retention"] = "2h";
  EXPECT_EQ(ask(0, kPatch, R"({"priority": true})").status, 200);
  EXPECT_EQ(read(0, "effective")["retention"], "2h");
  EXPECT_EQ(read(0)["retention"], "4h");
}

TEST_F(ChannelApiTest, ANewNameThatDiffersOnlyInCaseIsRefused) {
  const auto put = [&](const std::string& name) {
    return ask(0, kPut, R"({"require_entry": true})", "", "/channels/" + name);
  };
  ASSERT_EQ(trio.publish(0).status / 100, 2);
  ASSERT_EQ(put("derby").status, 200);
  // In the file, on air, and stored.
  for (const char* name : {"Final", "MATCH", "Derby"}) {
    const http::Response refusal = put(name);
    EXPECT_EQ(refusal.status, 409) << name;
    EXPECT_THAT(refusal.body.view(), HasSubstr("differs only in upper and lower case"));
  }
  EXPECT_EQ(trio.origin(0).state().stored_settings().channels.size(), 1);
  // A channel that was closed for its case can still be given settings of its own.
  cluster.channels["Match"]["require_entry"] = true;
  EXPECT_EQ(put("match").status, 200);
  EXPECT_EQ(read(0, "effective")["lease"], "5min");
}

TEST_F(ChannelApiTest, ABadRequestNamesItsCauseAndChangesNothing) {
  cluster.channels.clear();
  ASSERT_EQ(ask(0, kPut, R"({"priority": true})").status, 200);
  for (const auto& [body, cause] : std::vector<std::pair<std::string, std::string>>{
           {"", "must be a JSON object"},
           {"[]", "must be a JSON object"},
           {R"({"retension": "1h"})", "did you mean `retention`?"},
           {R"({"retension": null})", "did you mean `retention`?"},
           {R"({"retention": 3600})", "`retention` must be a time"},
           {R"({"retention": "9999h"})", "`retention` must be a time"},
           {R"({"priority": "yes"})", "`priority` must be true or false"},
           {R"({"max_sites": 1.5})", "`max_sites` must be"},
           {R"({"max_sites": 18446744073709551615})", "`max_sites` must be"},
           {R"({"sources": ["a", "a"]})", "twice"},
           {R"({"sources":)" + std::string(3000, '[') + std::string(3000, ']') + "}", "`sources` must be"},
           {R"({"countries": ["PT"]})", "needs a `country_database`"},
           {R"({"entry_audience": "tv"})", "everybody is admitted"},
           {fmt::format(R"({{"ingest_key_sha256": "{}"}})", Digest::of("").hex()), "an empty key"}}) {
    const http::Response reply = ask(0, kPut, body);
    EXPECT_EQ(reply.status, 400) << cause;
    EXPECT_THAT(json::parse(reply.body.view()).value("error", ""), HasSubstr(cause));
  }
  EXPECT_EQ(ask(0, kPut, "{}" + std::string(9000, ' ')).status, 413);
  EXPECT_EQ(ask(0, kPost, "{}").status, 405);
  EXPECT_EQ(ask(0, kDelete, "", "", "/channels").status, 405);
  EXPECT_EQ(ask(0, kPut, "{}", "", "/channels/a/b").status, 404);
  EXPECT_EQ(ask(0, kPut, "bytes", "", "/ingest/final@main.1/0.ts").status, 401);
  for (const char* key : {"", "ingest"})
    EXPECT_EQ(trio.call(0, Trio::kIngestPort, key, {kDelete, "/channels/final"}).status, 401);
  EXPECT_EQ(read(1), json::parse(R"({"priority": true})"));
}

TEST_F(ChannelApiTest, ChangesAtThreeOriginsAtOnceLoseNothing) {
  const auto race = [&](const std::string& value, const std::string& headers) {
    std::multiset<int> statuses;
    std::vector<Handle> calls;
    for (const char* setting : {"retention", "rewind_window", "lease"}) {
      const Call call{kPatch, "/channels/final", headers + bearer_header("key"),
                      Bytes(json{{setting, value}}.dump())};
      calls.push_back(trio.client.send({trio.host(calls.size()).name(), Trio::kIngestPort}, call,
                                       [&](const auto& reply) { statuses.insert(reply.value().status); }));
    }
    trio.world.run_for(2s);
    return statuses;
  };
  EXPECT_THAT(race("2h", ""), testing::ElementsAre(200, 200, 200));
  EXPECT_EQ(read(0), json::parse(R"({"retention": "2h", "rewind_window": "2h", "lease": "2h"})"));
  EXPECT_THAT(race("3h", fmt::format("If-Match: {}\r\n", ask(0, kGet).header("ETag"))),
              testing::ElementsAre(200, 412, 412));
  const json stored = read(0);
  EXPECT_EQ(std::count(stored.begin(), stored.end(), "3h"), 1);
}

TEST_F(ChannelApiTest, RepeatsKeepTheETagAndDoNotWaitForEachOther) {
  const std::string body = R"({"retention": "4h"})";
  const std::string tag(ask(0, kPut, body).header("ETag"));
  std::multiset<std::string> tags;
  std::vector<Handle> calls;
  for (int nth = 0; nth < 90; ++nth) {
    const Call call{nth % 2 == 0 ? kPut : kPatch, "/channels/final", bearer_header("key"), Bytes(body)};
    calls.push_back(trio.client.send({trio.host(nth % origin::kOrigins).name(), Trio::kIngestPort}, call,
                                     [&](const auto& reply) { tags.emplace(reply.value().header("ETag")); }));
  }
  trio.world.run_for(1s);
  EXPECT_EQ(tags.count(tag), calls.size());
}

TEST_F(ChannelApiTest, ARepeatOnOldDisksOutlastsARestore) {
  cluster.channels.clear();
  ASSERT_EQ(ask(0, kPut, R"({"require_entry": true})").status, 200);
  const std::array old{trio.host(0).disk().image(), trio.host(1).disk().image(), trio.host(2).disk().image()};
  for (const http::Method method : {kPut, kPatch}) {
    ASSERT_EQ(ask(0, kPut, R"({"require_entry": false})").status, 200);
    const std::string backup = journal();
    for (std::size_t at = 0; at < origin::kOrigins; ++at) {
      trio.host(at).kill();
      trio.host(at).disk().restore(old.at(at));
    }
    trio.world.run_for(1min);
    start_all();
    ASSERT_EQ(read(0)["require_entry"], true);
    ASSERT_EQ(ask(0, method, R"({"require_entry": true})").status, 200);

    const origin::JournalHeader header{.cluster_id = trio.fleet.cluster_id, .origin = trio.host(0).name()};
    const auto restored = origin::restored_journal(backup, header, trio.client.wall_time(), 1,
                                                   {origin::log_in(journal(), header).value()});
    EXPECT_EQ(restored.value().ledger.state().stored_settings().channels.at("final").json.view(),
              R"({"require_entry":true})");
  }
}

TEST_F(ChannelApiTest, OtherSettingsAtTheSamePositionOfAnotherHistoryHaveAnotherETag) {
  cluster.channels.clear();
  std::map<std::uint64_t, std::string> outdated;  // By position.
  const auto store = [&](bool is_paid, int nth) {
    return std::string(
        ask(0, kPut, json{{"require_entry", is_paid}, {"max_sites", nth}}.dump()).header("ETag"));
  };
  const auto version = [&] { return trio.origin(0).state().stored_settings().version; };
  for (int nth = 1; nth <= 10; ++nth) {
    const std::string tag = store(false, nth);
    outdated[version()] = tag;
    read(0);
  }
  for (std::size_t at = 0; at < origin::kOrigins; ++at) {
    trio.host(at).kill();
    trio.host(at).disk().restore({});
  }
  start_all();
  for (int nth = 1; nth <= 10 && !outdated.contains(version()); ++nth) store(true, nth);
  EXPECT_EQ(ask(0, kDelete, "", fmt::format("If-Match: {}\r\n", outdated.at(version()))).status, 412);
}

TEST_F(ChannelApiTest, ConfirmsOnlyWhatTwoOriginsHaveStored) {
  trio.host(2).cut_power();
  ASSERT_EQ(ask(0, kPut, R"({"retention": "4h"})").status, 200);
  trio.host(1).cut_power();
  EXPECT_EQ(ask(0, kPatch, R"({"priority": true})").status, 503);
  EXPECT_EQ(ask(0, kGet).status, 503);
  trio.host(0).cut_power();
  start_all();
  EXPECT_EQ(read(2), json::parse(R"({"retention": "4h"})"));
}

TEST_F(ChannelApiTest, TheDescriptionHasEverySettingWithAnExampleThatIsTaken) {
  cluster.channels.clear();
  const json description =
      json::parse(trio.call(0, Trio::kIngestPort, "", {kGet, "/openapi.json"}).body.view());
  json examples;
  for (const auto& [name, property] : description["components"]["schemas"]["Settings"]["properties"].items())
    examples[name] = property["example"];
  EXPECT_EQ(examples.size(), list_settings(config::channel_schema()).size());
  ASSERT_EQ(ask(0, kPut, examples.dump()).status, 200);
  EXPECT_EQ(read(0, "effective"), examples);
}

}  // namespace
}  // namespace tidewave::node
