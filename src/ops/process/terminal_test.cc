// A node's words, which may quote a stranger, must not drive the operator's terminal.
#include "ops/cluster_fixture.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using testing::HasSubstr;
using testing::Not;
using Terminal = ClusterFixture;

TEST_F(Terminal, GetsNoControlCharacterFromStatus) {
  const config::Cluster cluster = on_one_machine();
  std::vector<Result<NodeReport>> reports;
  reports.reserve(cluster.nodes.size());
  for (const auto& node : cluster.nodes)
    reports.emplace_back(NodeReport{.name = node.name, .revision = cluster.revision});
  reports.front()->status.problems.push_back({.text = "refused caf\u00e9 \u011b \u009b31m \x1b[0m"});
  const FleetStatus status = summarize(cluster, reports);
  EXPECT_THAT(status_text(status), HasSubstr("caf\u00e9 \u011b ?31m ?[0m"));
  EXPECT_THAT(status_json(status), Not(HasSubstr("\u009b")));
}

}  // namespace
}  // namespace tidewave::ops
