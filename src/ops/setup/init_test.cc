#include <regex>
#include <set>

#include "config/check.h"
#include "config/edit.h"
#include "config/node_keys.h"
#include "ops/cluster_fixture.h"
#include "ops/control/membership.h"
#include "ops/process/supervisor.h"
#include "ops/setup/free_ports.h"
#include "ops/setup/hosts_file.h"
#include "ops/setup/provision.h"

namespace tidewave::ops {
namespace {

namespace fs = std::filesystem;
using config::Role;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kHosts = R"(
[[hosts]]
names = "core{1..3}"
origins = 1
[[hosts]]
names = ["core1", "mid"]
shields = 1
[[hosts]]
names = "rack{09..10}"
edges = 3
sites = ["north", "south"]
)";

std::set<std::string> files_in(const fs::path& folder) {
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator(folder)) names.insert(entry.path().filename());
  return names;
}

using Init = ClusterFixture;

TEST_F(Init, KeepsSecretsOutOfTheConfigurationAndFromOtherUsers) {
  const auto cluster = on_one_machine({.tls = true});
  const std::string text = must(config::read_file(cluster.file));
  for (const auto& entry : fs::directory_iterator(dir() / "secrets")) {
    if (entry.path().extension() == ".pem") continue;
    EXPECT_THAT(text, Not(HasSubstr(must(config::read_file(entry.path())).substr(0, 40))));
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
  }
  EXPECT_EQ(error_of(check_secrets(cluster)), "no error");
}

std::vector<std::string> regions_of(const std::vector<Member>& members) {
  std::vector<std::string> regions;
  std::ranges::transform(members, std::back_inserter(regions), &Member::region);
  return regions;
}

TEST_F(Init, DealsNodesAndSitesToRegions) {
  const auto cluster = on_one_machine({.shields = 3, .edges = 4, .routers = 2, .sites = 2, .regions = 2});
  const Fleet fleet = cluster.fleet();
  EXPECT_THAT(regions_of(fleet.origins), ElementsAre("region-0", "region-1", "region-0"));
  EXPECT_THAT(regions_of(fleet.shields), ElementsAre("region-0", "region-1", "region-0"));
  EXPECT_THAT(regions_of(fleet.edges), ElementsAre("region-0", "region-0", "region-1", "region-1"));
  EXPECT_EQ(cluster.region_of(*must(cluster.find("router-1"))), "region-1");
  EXPECT_EQ(cluster.directory().at("site-1").settings.region, "region-1");
  EXPECT_THAT(error_of(add_nodes(cluster, Role::kShield, 1, {})), HasSubstr("say which with --region"));
}

TEST_F(Init, GivesTheRegionOfHostsToTheirSites) {
  const auto read = [&](std::string_view second_site) {
    fs::create_directories(dir());
    EXPECT_TRUE(config::write_file(dir() / "hosts.toml", fmt::format(R"(
hosts = [{{names = "a{{1..3}}", region = "east", origins = 1, shields = 1, edges = 1, sites = "one"}},
         {{names = "b", region = "west", shields = 1, edges = 1, sites = "{}"}}])",
                                                                     second_site)));
    return read_hosts_file(dir() / "hosts.toml");
  };
  const Fleet fleet = must(read("two")).fleet();
  EXPECT_THAT(regions_of(fleet.shields), ElementsAre("east", "east", "east", "west"));
  EXPECT_THAT(regions_of(fleet.edges), ElementsAre("east", "east", "east", "west"));
  EXPECT_THAT(error_of(read("one")), HasSubstr("site one is in regions east and west"));
}

TEST(FreePorts, RunsThatAreNotYetInUseDoNotOverlap) {
  std::set<int> ports;
  for (int run = 0; run < 60; ++run) {
    const int first = must(find_free_ports(20));
    for (int port = first; port < first + 20; ++port) EXPECT_TRUE(ports.insert(port).second) << port;
  }
}

TEST_F(Init, RefusesAFolderThatIsInUse) {
  const auto first = on_one_machine();
  const fs::path previous = fs::current_path();
  fs::current_path(dir());
  for (const fs::path& spelling : {dir(), fs::path(), fs::path("missing/..")})
    EXPECT_THAT(error_of(init({.dir = spelling})), HasSubstr("is not an empty folder")) << spelling;
  fs::current_path(previous);
  EXPECT_EQ(must(config::load(first.file)).id, first.id);
}

TEST_F(Init, LeavesNothingAfterAFailure) {
  EXPECT_THAT(error_of(init({.dir = dir(), .edges = 50, .base_port = 65500})), HasSubstr("above 65535"));
  EXPECT_THAT(error_of(init({.dir = dir(), .channel_defaults = {{"nonsense", true}}})),
              HasSubstr("`nonsense`"));
  EXPECT_TRUE(fs::is_empty(dir()));
}

TEST_F(Init, GivesEachHostOnlyTheSecretsOfItsRoles) {
  ASSERT_TRUE(must(from_hosts(kHosts)).mutual_tls);
  EXPECT_THAT(
      files_in(dir() / "hosts/core2/secrets"),
      ElementsAre("authority.pem", "https.key", "https.pem", "machine.key", "machine.pem", "node.keys"));
  EXPECT_THAT(
      files_in(dir() / "hosts/core1/secrets"),
      ElementsAre("authority.pem", "https.key", "https.pem", "machine.key", "machine.pem", "node.keys"));
  EXPECT_THAT(
      files_in(dir() / "hosts/rack09/secrets"),
      ElementsAre("authority.pem", "entry.keys", "machine.key", "machine.pem", "node.keys", "session.keys"));
  const auto keys = must(config::NodeKeys::read(must(config::load(dir() / "hosts/rack09/cluster.toml"))));
  const auto cluster = must(config::load(dir() / "cluster.toml"));
  for (const auto& node : cluster.nodes)
    EXPECT_EQ(keys.secret_of(cluster, node).has_value(), node.host == "rack09") << node.name;
}

TEST_F(Init, AHostsFolderWorksWhereverItIsMoved) {
  const auto operators = must(from_hosts(kHosts));
  fs::rename(dir() / "hosts/rack10", dir().parent_path() / "moved");
  const auto moved = must(config::load(dir().parent_path() / "moved/cluster.toml"));
  EXPECT_EQ(moved.revision, operators.revision);
  EXPECT_EQ(error_of(check_secrets(moved)), "no error");
  EXPECT_EQ(must(local_host(moved)), "rack10");
  EXPECT_THAT(error_of(local_host(operators)), HasSubstr("spans machines"));
  EXPECT_THAT(error_of(Orders::open(moved)), HasSubstr("needs the admin credential"));
}

TEST_F(Init, DealsEdgesToSitesInTurn) {
  std::vector<std::string> placed;
  const auto cluster = must(from_hosts(kHosts));
  for (const auto* edge : cluster.with_role(Role::kEdge)) placed.push_back(edge->host + " " + edge->site);
  EXPECT_THAT(placed, ElementsAre("rack09 north", "rack09 south", "rack09 north", "rack10 south",
                                  "rack10 north", "rack10 south"));
}

TEST_F(Init, ANewHostGetsAFolderAndOthersKeepTheirCertificates) {
  const auto cluster = must(from_hosts(kHosts));
  const std::string certificate = must(config::read_file(dir() / "hosts/mid/secrets/machine.pem"));
  EXPECT_THAT(error_of(add_nodes(cluster, Role::kEdge, 1, {.host = "new"})), HasSubstr("--site"));
  ASSERT_EQ(error_of(add_nodes(cluster, Role::kShield, 2, {.host = "new"})), "no error");

  const auto copy = must(config::load(dir() / "hosts/new/cluster.toml"));
  EXPECT_EQ(must(copy.find("shield-3"))->host, "new");
  EXPECT_EQ(error_of(check_secrets(copy)), "no error");
  EXPECT_EQ(must(config::read_file(dir() / "hosts/mid/secrets/machine.pem")), certificate);
}

TEST_F(Init, AnAddedEdgeTakesEveryCoreOnlyIfItIsAloneOnItsHost) {
  auto cluster = must(from_hosts(kHosts));
  const auto gets_one_loop = [&](int count, const std::string& host) {
    EXPECT_EQ(error_of(add_nodes(cluster, Role::kEdge, count, {.host = host, .site = "north"})), "no error");
    cluster = must(config::load(cluster.file));
    return cluster.nodes.back().settings.contains("loops");
  };
  EXPECT_FALSE(gets_one_loop(1, "lone"));
  EXPECT_TRUE(gets_one_loop(2, "pair"));
  EXPECT_TRUE(gets_one_loop(1, "rack09"));
}

TEST_F(Init, ANodeAddedOnALoopbackHostListensOnlyThere) {
  ASSERT_EQ(error_of(add_nodes(must(from_hosts(kHosts)), Role::kShield, 1, {.host = "127.0.0.9"})),
            "no error");
  EXPECT_EQ(must(config::load(dir() / "cluster.toml")).nodes.back().settings.at("listen"),
            config::Value("127.0.0.9"));
}

TEST_F(Init, NamesMistakesInAHostsFile) {
  const auto error_with = [&](std::string_view more) {
    return error_of(from_hosts(std::string(kHosts) + std::string(more)));
  };
  EXPECT_THAT(error_with("origins = 1"), HasSubstr("`origins` must add up to 3 over all hosts, not 5"));
  EXPECT_THAT(error_with("shield = 1"),
              HasSubstr("hosts.toml:12: `shield` is not a setting of this table; did you mean `shields`?"));
  EXPECT_THAT(error_with("[[hosts]]\nnames = '../x'"), HasSubstr("must have only letters"));
  EXPECT_THAT(error_with("[[hosts]]\nnames = 'a{3..1}'"), HasSubstr("must hold a rising range"));
  EXPECT_THAT(error_with("[[hosts]]\nedges = 1"), HasSubstr("`names` is missing"));
  EXPECT_THAT(error_with("[[hosts]]\nnames = 'a{1..60000}'\nedges = 9"), HasSubstr("at most 50,000 nodes"));
}

TEST_F(Init, ABadKeyInTheOperatorsFolderReachesNoHost) {
  const auto cluster = must(from_hosts(kHosts));
  EXPECT_EQ(error_of(check_secrets(cluster)), "no error");
  const std::string keys = must(config::read_file(dir() / "secrets/session.keys"));
  ASSERT_TRUE(config::write_file(dir() / "secrets/session.keys", "short\n"));
  EXPECT_THAT(error_of(check_secrets(cluster)), HasSubstr("session.keys: needs a key"));
  EXPECT_THAT(error_of(write_host_folders(cluster)), HasSubstr("session.keys: needs a key"));
  EXPECT_EQ(must(config::read_file(dir() / "hosts/rack09/secrets/session.keys")), keys);
}

TEST_F(Init, TheCheckFindsKeysOfAnotherCluster) {
  const auto cluster = on_one_machine();
  config::NodeKeys others;
  others.add();
  ASSERT_TRUE(others.write(cluster));
  EXPECT_THAT(error_of(check_secrets(cluster)), HasSubstr("node.keys lacks the private key of origin-0"));
}

TEST_F(Init, AnExportGivesANodeThatWasAddedByHandItsKey) {
  auto cluster = must(from_hosts(kHosts));
  cluster = must(
      edit(cluster, {.put = {{.name = "new", .host = "new", .site = "north", .port = 1, .admin_port = 2}}}));
  EXPECT_THAT(error_of(check_secrets(cluster)), HasSubstr("new has no `public_key`; `tidewave export`"));
  ASSERT_EQ(error_of(export_folder(cluster)), "no error");
  EXPECT_EQ(error_of(check_secrets(must(config::load(dir() / "hosts/new/cluster.toml")))), "no error");
}

TEST_F(Init, AHostThatComesBackHasANewCertificate) {
  auto cluster = must(from_hosts(kHosts));
  const fs::path stolen = dir().parent_path() / "stolen";
  fs::copy(dir() / "hosts/rack09", stolen, fs::copy_options::recursive);
  config::ClusterChanges by_hand;
  for (const auto* node : must(select_nodes(cluster, {"rack09"}))) by_hand.remove.push_back(node->name);
  ASSERT_EQ(error_of(export_folder(must(edit(cluster, by_hand)))), "no error");
  cluster = must(config::load(cluster.file));
  ASSERT_EQ(error_of(add_nodes(cluster, Role::kEdge, 1, {.host = "rack09", .site = "north"})), "no error");

  EXPECT_EQ(error_of(check_secrets(must(config::load(dir() / "hosts/rack09/cluster.toml")))), "no error");
  fs::copy(cluster.file, stolen, fs::copy_options::overwrite_existing);
  EXPECT_THAT(error_of(check_secrets(must(config::load(stolen / "cluster.toml")))), HasSubstr("is revoked"));
}

using NewSecrets = ClusterFixture;

TEST_F(NewSecrets, AreNotWrittenIfTheFileCannotTakeThem) {
  const auto file = on_one_machine({.base_port = 9000}).file;
  // Valid TOML, which an edit by lines does not keep valid.
  std::string text = must(config::read_file(file));
  const std::size_t first_node = text.find("\n[[node]]\n");
  std::string nodes = text.substr(first_node + 1);
  text.erase(first_node);
  nodes = std::regex_replace(nodes, std::regex(R"(\[\[node\]\]\n)"), "{");
  nodes = std::regex_replace(nodes, std::regex(R"(\n+(\{|$))"), "},$1");
  std::ranges::replace(nodes, '\n', ',');
  text.insert(text.find("\nadmin_public_key"), "\nnode = [" + nodes + "]");
  ASSERT_TRUE(config::write_file(file, text));
  const auto cluster = must(config::load(file));

  EXPECT_THAT(error_of(replace_secrets(cluster)), HasSubstr("nothing was changed"));
  EXPECT_EQ(error_of(config::check_secrets(cluster)), "no error");
}

}  // namespace
}  // namespace tidewave::ops
