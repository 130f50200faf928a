// What one client's download costs those who play the past beside it.
#include "sim/archive/rig.h"
#include "support/known_issue.h"

namespace tidewave::sim {
namespace {

class Downloads : public ArchiveRig {
 protected:
  // How many milliseconds four segments take a player.
  std::int64_t play_beside(http::Method method, std::size_t sessions) {
    segment_size = 100'000;
    start();
    publish(220);
    std::vector<std::vector<std::string>> downloaded(sessions);
    for (std::vector<std::string>& session : downloaded) session = paths(join("rewind.m3u8"));
    const std::vector<std::string> played = paths(join("rewind.m3u8"));
    const auto uplink = std::make_shared<Pipe>(Pipe{1e6});
    for (const std::string& shield : tree.shields()) {
      for (const std::string& edge : tree.edges())
        world.link(tree.host(shield), tree.host(edge)).pipe = uplink;
    }
    Host& greedy = world.add_host("greedy");
    int answered = 0;
    std::vector<Handle> calls(200);
    for (std::size_t nth = 0; nth < calls.size(); ++nth) {
      calls[nth] = greedy.send(
          {"edge-0", kViewerPort},
          {.method = method, .target = downloaded[nth % sessions][nth], .timeout = 1min},
          [&](const Result<http::Response>& reply) { answered += reply && reply->status == 200 ? 1 : 0; });
    }
    world.run_for(3s);
    const Duration asked = world.elapsed();
    for (int number = 200; number < 204; ++number) EXPECT_EQ(get("edge-0", played[number]).status, 200);
    const Duration taken = world.elapsed() - asked;
    world.run_for(1min);
    EXPECT_EQ(answered, 200);
    return taken / 1ms;
  }
};

TEST_F(Downloads, HeadsForColdSegmentsDoNotStandBeforeAPlayersNextOne) {
  EXPECT_LT(play_beside(http::Method::kHead, 1), 4000);
}

TEST_F(Downloads, NorDoThoseOfManySessions) {
  EXPECT_LT(play_beside(http::Method::kHead, 50), 4000);
}

TEST_F(Downloads, NorDoGetsThatEachKeepWithinTheirSessionsShare) {
  EXPECT_KNOWN_ISSUE("many-sessions-fill-the-uplink", play_beside(http::Method::kGet, 50),
                     /*wanted=*/testing::Lt(4000), /*today=*/testing::Le(20'000));
}

}  // namespace
}  // namespace tidewave::sim
