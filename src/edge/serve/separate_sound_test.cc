// A player fetches its sound over a connection of its own, which may land on another loop than its video's.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using SeparateSound = EdgeFixture;

TEST_F(SeparateSound, OnAnotherLoopIsNoSecondViewer) {
  constexpr timeline::TrackId kVideo = 0;
  constexpr timeline::TrackId kSound = 2;
  constexpr int kRounds = 8;
  shield.commit({timeline::SetMaster{
      {.alternatives = {{kSound, timeline::GroupType::kAudio}}, .variants = {{kVideo, 1'000'000}}}}});
  publish(4);
  const std::string playlist = join();
  for (int round = 0; round < kRounds; ++round) {
    publish();
    world.run_for(2s);
    for (const timeline::TrackId id : {kVideo, kSound}) {
      const timeline::Track& track = *shield.state().channel("match")->newest().tracks[id];
      const auto name = timeline::ObjectName::of(id, track.next - 1, track.at(track.next - 1).object);
      ASSERT_EQ(get(beside(playlist, name.text())).status, 200);
    }
  }
  world.run_for(20s);
  EXPECT_EQ(here().metrics.total("tidewave_edge_viewer_media_seconds_total") / 2, 2 * kRounds);
}

}  // namespace
}  // namespace tidewave::edge
