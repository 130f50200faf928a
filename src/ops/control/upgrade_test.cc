// A fleet that an earlier release wrote, or still runs in part.
#include "base/program.h"
#include "config/check.h"
#include "config/host_settings.h"
#include "config/settings.h"
#include "ops/cluster_fixture.h"
#include "ops/control/membership.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using config::Role;
using testing::HasSubstr;

constexpr std::string_view kEarlierHosts = R"(
[[hosts]]
names = "core{1..3}"
origins = 1
shields = 1
edges = 1
[sites.site-0]
url = "http://live.example.net"
[router]
trusted_proxies = "192.0.2.0/24"
)";

class Upgrade : public ClusterFixture {
 protected:
  config::Cluster with_router(const config::Cluster& cluster) {
    EXPECT_EQ(error_of(add_nodes(cluster, Role::kRouter, 1, {.host = "door"})), "no error");
    return must(config::load(cluster.file));
  }
  static std::string listen_address(const config::Cluster& cluster) {
    return config::settings_of<config::HostSettings>(cluster, *must(cluster.find("router-0"))).listen;
  }
};

TEST_F(Upgrade, AFleetsFirstRouterHasTheSettingsOfTheHostsFile) {
  const auto cluster = with_router(must(from_hosts(kEarlierHosts)));
  EXPECT_EQ(listen_address(cluster), "::");
  EXPECT_TRUE(cluster.settings.at(Role::kRouter).contains("trusted_proxies"));
}

TEST_F(Upgrade, WithNoRouterTableTheFirstRouterListensAsTheEdgesDo) {
  auto cluster = must(from_hosts(kEarlierHosts));
  cluster.settings[Role::kRouter].clear();
  ASSERT_TRUE(save(cluster));
  cluster = with_router(must(config::load(cluster.file)));
  EXPECT_EQ(listen_address(cluster), "::");

  cluster.nodes.back().settings.clear();
  EXPECT_THAT(error_of(check_listen_addresses(cluster, cluster.all())),
              HasSubstr("router-0 is called at door but listens on"));
}

TEST_F(Upgrade, StatusNamesAnOldNode) {
  const auto cluster = on_one_machine({.base_port = 9000});
  std::vector<Result<NodeReport>> reports(cluster.nodes.size(),
                                          NodeReport{.version = kVersion, .revision = cluster.revision});
  reports[1]->version = "0.1.0";
  const std::string text = status_text(summarize(cluster, reports));
  EXPECT_THAT(text, HasSubstr("origin-1: runs version 0.1.0"));
}

TEST_F(Upgrade, StatusAdvisesARestartOnlyWhileThisProgramSpeaksTheLevel) {
  const auto cluster = on_one_machine({.base_port = 9000});
  const auto text_with = [&](Level level, Level newest_level) {
    const NodeReport other{
        .version = "9.0.0", .revision = cluster.revision, .level = level, .newest_level = newest_level};
    std::vector<Result<NodeReport>> reports(cluster.nodes.size(), other);
    return status_text(summarize(cluster, reports));
  };
  EXPECT_THAT(text_with(2, 3),
              HasSubstr(fmt::format("Level 2. Programs: 9.0.0 on {} nodes.", cluster.nodes.size())));
  EXPECT_THAT(text_with(2, 3), HasSubstr("run `tidewave restart`"));
  EXPECT_THAT(text_with(2, 3), HasSubstr("`tidewave upgrade --finish` ends the upgrade"));
  EXPECT_THAT(text_with(2, 2), HasSubstr("run `tidewave restart`"));
  EXPECT_THAT(text_with(2, 2), testing::Not(HasSubstr("--finish")));
  EXPECT_THAT(text_with(3, 2), HasSubstr("its program does not speak level 3"));
  EXPECT_THAT(text_with(4, 4), HasSubstr("stop every node"));
  EXPECT_THAT(text_with(0, 0), HasSubstr("stop every node"));
}

}  // namespace
}  // namespace tidewave::ops
