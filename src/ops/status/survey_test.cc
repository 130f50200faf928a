#include "ops/status/survey.h"

#include <set>

#include "ops/cluster_fixture.h"

namespace tidewave::ops {
namespace {

// Nodes that answer unless they hang. A machine's survey also claims to speak for origin-0.
class FakeFleet final : public AdminClient {
 public:
  explicit FakeFleet(const config::Cluster& cluster) : cluster_(cluster) {}

  std::set<std::string> hanging;
  std::size_t calls = 0;
  std::size_t most_in_time = SIZE_MAX;  // If more are asked at once, none answers.

  Replies get(Nodes nodes, const std::string& path, Duration /*timeout*/) override {
    Replies replies;
    calls += nodes.size();
    for (const config::NodeConfig* node : nodes) {
      if (hanging.contains(node->name) || nodes.size() > most_in_time)
        replies.emplace_back(fail("hangs"));
      else
        replies.emplace_back(path == kStatusPath ? report_of(node->name) : machine_of(*node));
    }
    return replies;
  }
  Replies order(Nodes /*nodes*/, const Command& /*command*/, Duration /*timeout*/) override { return {}; }

 private:
  std::string report_of(const std::string& name) const { return encode_report({name, cluster_.id}); }

  std::string machine_of(const config::NodeConfig& gatherer) const {
    std::string json = "[" + report_of("origin-0");
    for (const config::NodeConfig& node : cluster_.nodes) {
      if (node.host == gatherer.host && !hanging.contains(node.name)) json += "," + report_of(node.name);
    }
    return json + "]";
  }

  const config::Cluster& cluster_;
};

using Survey = ClusterFixture;

TEST_F(Survey, AsksEachMachineTwiceAndStillFindsExactlyThoseThatHang) {
  const auto cluster = must(from_hosts(R"(hosts = [{names = "core{1..3}", origins = 1, shields = 1},
                                                   {names = "rack{1..8}", edges = 50}])"));
  FakeFleet fleet(cluster);
  // Both that speak for rack1 hang, and one of rack2.
  fleet.hanging = {"origin-0", "edge-0", "edge-49", "edge-50", "edge-333"};

  const auto reports = ask_reports(fleet, cluster, cluster.all(), kSurveyTimeout);

  for (std::size_t i = 0; i < reports.size(); ++i) {
    EXPECT_EQ(!reports[i], fleet.hanging.contains(cluster.nodes[i].name)) << cluster.nodes[i].name;
  }
  EXPECT_EQ(fleet.calls, 6 + 8 * 2 + 50 + 2 + 1);
}

TEST_F(Survey, SilentEdgesDoNotUseUpTheTimeOfOriginsAndShields) {
  const auto cluster = must(from_hosts(R"(hosts = [{names = "core{1..3}", origins = 1, shields = 1},
                                                   {names = "rack{1..8}", edges = 50}])"));
  FakeFleet fleet(cluster);
  fleet.most_in_time = 100;
  for (const config::NodeConfig* edge : cluster.with_role(config::Role::kEdge))
    fleet.hanging.insert(edge->name);

  const auto reports = ask_reports(fleet, cluster, cluster.all(), kSurveyTimeout);

  EXPECT_EQ(std::ranges::count_if(reports, [](const auto& report) { return report.has_value(); }), 6);
}

}  // namespace
}  // namespace tidewave::ops
