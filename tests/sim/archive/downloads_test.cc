// What one session's download costs those who play the past beside it.
#include "sim/archive/rig.h"

namespace tidewave::sim {
namespace {

class Downloads : public ArchiveRig {};

TEST_F(Downloads, HeadsForColdSegmentsDoNotStandBeforeAPlayersNextOne) {
  segment_size = 100'000;
  start();
  publish(220);
  const std::vector<std::string> downloaded = paths(join("rewind.m3u8"));
  const std::vector<std::string> played = paths(join("rewind.m3u8"));
  const auto uplink = std::make_shared<Pipe>(Pipe{1e6});
  for (const std::string& shield : tree.shields()) {
    for (const std::string& edge : tree.edges()) world.link(tree.host(shield), tree.host(edge)).pipe = uplink;
  }
  int answered = 0;
  std::vector<Handle> calls(200);
  for (std::size_t nth = 0; nth < calls.size(); ++nth) {
    calls[nth] = client.send(
        {"edge-0", kViewerPort}, {.method = http::Method::kHead, .target = downloaded[nth], .timeout = 1min},
        [&](const Result<http::Response>& reply) { answered += reply && reply->status == 200 ? 1 : 0; });
  }
  world.run_for(3s);
  const Duration asked = world.elapsed();
  for (int number = 200; number < 204; ++number) EXPECT_EQ(get("edge-0", played[number]).status, 200);
  EXPECT_LT((world.elapsed() - asked) / 1ms, 4000);
  world.run_for(1min);
  EXPECT_EQ(answered, 200);
}

}  // namespace
}  // namespace tidewave::sim
