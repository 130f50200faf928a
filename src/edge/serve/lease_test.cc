// What an edge serves while no fresh timeline comes.
#include "edge/edge_fixture.h"
#include "edge/serve/route.h"
#include "support/known_issue.h"

namespace tidewave::edge {
namespace {

using testing::HasSubstr;

// An event of 20 s that may be rewound, and begins at second 1,000,000,000.
class Lease : public EdgeFixture {
 protected:
  static constexpr std::string_view kRange = "/live/match/master.m3u8?start=1000000002&end=1000000008";

  Lease() {
    timeline::OpenEvent open;
    open.policy.rewind_window = open.policy.retention = 10min;
    shield.commit({timeline::EndEvent{}});
    shield.commit({open, timeline::AddTrack{0}});
    for (timeline::Number number = 0; number < 10; ++number) {
      const std::string bytes = StandInShield::content(0, number);
      const timeline::Object object{Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())};
      shield.commit({timeline::AddSegment{0, number, object, 2s,
                                          WallTime(1'000'000'000s + 2s * static_cast<int>(number))}});
    }
    timeline::Master master;
    master.variants.push_back({0, 1'000'000});
    shield.commit({timeline::SetMaster{master}});
    world.run_for(1s);
  }

  void lose_quorum() {
    shield.age = [this, since = world.elapsed()] { return world.elapsed() - since; };
    world.run_for(1s);
  }

  void cut_off() {
    shield_host.kill();
    world.run_for(3s);
  }

  bool is_held(std::string_view target) { return get(target).status == 0; }
};

TEST_F(Lease, AnEndedEventPlaysUntilTheLeaseEnds) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.lease = 1min; });
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  lose_quorum();
  const std::string playlist = join("/live/match/previous.m3u8");
  EXPECT_THAT(get(playlist).body.view(), HasSubstr("#EXT-X-ENDLIST"));
  const std::string segment = newest_segment(playlist);
  world.run_for(50s);
  EXPECT_EQ(get(segment).body.view(), StandInShield::content(0, 9));
  world.run_for(10s);
  for (const std::string_view target : {kMaster, std::string_view(playlist), std::string_view(segment)})
    EXPECT_TRUE(is_held(target)) << target;
}

TEST_F(Lease, ARangeIsSavedOnlyIfItWasOverBeforeTheCut) {
  shield.commit({timeline::EndEvent{}});
  here().host.wall_offset += WallTime(1'000'000'100s) - here().host.wall_time();
  world.run_for(5s);
  cut_off();
  world.run_for(1min);
  EXPECT_EQ(get("/live/match/master.m3u8?start=1000000000&end=1000000100&all_variants=1").status, 200);
  const std::string into_the_cut = "/live/match/master.m3u8?start=1000000000&end=1000000130";
  EXPECT_EQ(get(into_the_cut).status, 200);
  EXPECT_TRUE(is_held(into_the_cut + "&all_variants=1"));
}

TEST_F(Lease, ASessionThatBeginsInACutHasItsWholeLifetime) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.session_lifetime = 20s; });
  shield.commit({timeline::EndEvent{}});
  world.run_for(1s);
  lose_quorum();
  world.run_for(25s);
  const std::string segment = newest_segment(join("/live/match/previous.m3u8"));
  world.run_for(15s);
  EXPECT_EQ(get(segment).status, 200);
  world.run_for(7s);
  EXPECT_TRUE(is_held(segment));
}

TEST_F(Lease, NoStepOfTheCalendarShortensOrLengthensIt) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.lease = 1min; });
  const std::string finished = join(kRange);
  lose_quorum();
  for (const Duration step : std::initializer_list<Duration>{200ms, 1h, 48h, -100h}) {
    here().host.wall_offset += step;
    world.run_for(14s);
    EXPECT_EQ(get(finished).status, 200) << step / 1ms;
    EXPECT_EQ(get(kRange).status, 200) << step / 1ms;
  }
  world.run_for(3s);
  EXPECT_TRUE(is_held(finished));
}

// Its monotonic clock has stood still for an hour, so by that the lease has hardly begun.
TEST_F(Lease, AThawedEdgeAsksItsParentsBeforeItServes) {
  const std::string finished = join(kRange);
  world.link(shield_host, here().host).delay = 100ms;
  shield.commit({timeline::TakeDown{}});
  here().host.wall_offset += 1h;
  EXPECT_EQ(get(finished).status, 404);
}

TEST_F(Lease, AFreezeCountsTowardsItOnAnEdgeThatIsCutOff) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.lease = 1min; });
  const std::string finished = join(kRange);
  cut_off();
  here().host.wall_offset += 40s;
  EXPECT_EQ(get(finished).status, 200);
  world.run_for(kTick);  // Each loop looks at the clocks for itself.
  here().host.wall_offset -= 1h;
  world.run_for(1s - kTick);
  here().host.wall_offset += 20s;
  for (const std::string_view target : {std::string_view(finished), kRange})
    EXPECT_TRUE(is_held(target)) << target;
}

TEST_F(Lease, AStaleParentTellsAThawedEdgeHowMuchOfItIsLeft) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.lease = 5min; });
  const std::string finished = join(kRange);
  lose_quorum();
  shield.age = [before = shield.age] { return before() + 4min; };
  for (const auto& edge : edges) edge->host.wall_offset += 1h;
  world.run_for(55s);
  EXPECT_EQ(get(finished).status, 200);
  world.run_for(5s);
  EXPECT_TRUE(is_held(finished));
}

TEST_F(Lease, AThawedEdgeHoldsARangeThatMayHaveExpiredMeanwhile) {
  const std::string finished = join(kRange);
  cut_off();
  here().host.wall_offset += 11min;
  EXPECT_TRUE(is_held(finished));
}

TEST_F(Lease, AStepOfTheCalendarStopsNoReplayOnAnEdgeThatIsCutOff) {
  const std::string finished = join(kRange);
  const std::string segment = newest_segment(finished);
  ASSERT_EQ(get(segment).status, 200);
  lose_quorum();
  cut_off();
  here().host.wall_offset += 1h;
  EXPECT_EQ(get(segment).status, 200);
  EXPECT_KNOWN_ISSUE("clock-step-in-a-cut", get(finished).status, /*wanted=*/200, /*today=*/0);
  shield_host.start();
  shield_host.serve(80, shield);
  EXPECT_EQ(get(finished).status, 200);
}

// To the edge, this is the same as the test above.
TEST_F(Lease, AThawedEdgeThatIsCutOffServesNoSegmentBeyondIt) {
  const std::string segment = newest_segment(join(kRange));
  ASSERT_EQ(get(segment).status, 200);
  cut_off();
  here().host.wall_offset += 1h;
  EXPECT_KNOWN_ISSUE("revocation-is-outlived", get(segment).status, /*wanted=*/0, /*today=*/200);
}

TEST_F(Lease, OldSegmentsThatCannotComeTurnNoNewcomerAway) {
  for (timeline::Number number = 10; number < 20; ++number) {
    const std::string bytes = StandInShield::content(0, number);
    shield.commit({timeline::AddSegment{0,
                                        number,
                                        {Digest::of(bytes), static_cast<std::uint32_t>(bytes.size())},
                                        2s,
                                        WallTime(1'000'000'000s + 2s * static_cast<int>(number))}});
  }
  world.run_for(1s);
  const std::string playlist = join("/live/match/master.m3u8?start=0&end=1000000010");
  const std::vector<std::string> segments = uris(get(playlist));
  shield.gives_segments = false;
  lose_quorum();
  std::vector<std::shared_ptr<Answer>> waiting;
  waiting.reserve(segments.size());
  for (const std::string& segment : segments) waiting.push_back(ask(beside(playlist, segment)));
  world.run_for(3s);
  EXPECT_EQ(get(kRange).status, 200);
}

TEST_F(Lease, OfALiveEventOnlyAFinishedRangePlays) {
  const std::string live = join();
  const std::string growing = join("/live/match/master.m3u8?start=1000000002&end=1000000030");
  const std::string finished = join(kRange);
  const std::string before(get(finished).body.view());
  lose_quorum();
  EXPECT_EQ(get(finished).body.view(), before);
  EXPECT_EQ(get(join(kRange)).body.view(), before);
  for (const std::string_view target : {kMaster, std::string_view(live), std::string_view(growing)})
    EXPECT_TRUE(is_held(target)) << target;
}

TEST_F(Lease, APlaylistThatLagsBehindItsRangeIsWaitedFor) {
  const auto add = [&](timeline::Number number) {
    shield.commit({timeline::AddSegment{1, number, {Digest::of(std::to_string(number)), 1}, 2s}});
  };
  shield.commit({timeline::AddTrack{1, 8}});
  add(8);
  shield.commit({timeline::SetMaster{{.alternatives = {{.track = 1}}, .variants = {{0, 1'000'000}}}}});
  world.run_for(1s);
  std::string playlist = join("/live/match/master.m3u8?start=1000000018&end=1000000020");
  playlist[playlist.rfind('/') + 1] = '1';
  constexpr int kStillHeld = 0;
  EXPECT_KNOWN_ISSUE("playlist-refused", get(playlist).status, /*wanted=*/kStillHeld, /*today=*/503);
  add(9);
  EXPECT_THAT(get(playlist).body.view(), HasSubstr("#EXT-X-ENDLIST"));
}

TEST_F(Lease, ARangeLastsForARetentionThatWasRaised) {
  const timeline::EventId event = parse_route(join(kRange)).event;
  shield.commit({timeline::GrowRetention{event, 1h}});
  shield.clock = 20min;
  shield.commit({timeline::SetCeiling{"south", 1}});
  world.run_for(1s);
  lose_quorum();
  EXPECT_EQ(get(join(kRange)).status, 200);
}

TEST_F(Lease, ARangeIsHeldOnceOtherEdgesMayListItShorter) {
  reconfigure([](Configuration& configuration) { configuration.channel_defaults.lease = 1h; });
  shield.clock = 9min;
  shield.commit({timeline::SetCeiling{"south", 1}});
  world.run_for(1s);
  const std::string finished = join(kRange);
  lose_quorum();
  EXPECT_EQ(get(finished).status, 200);
  world.run_for(1min);
  EXPECT_TRUE(is_held(finished));
}

TEST_F(Lease, DoesNotOutliveATakeDown) {
  const std::string finished = join(kRange);
  shield_host.pause();
  shield.commit({timeline::TakeDown{}});
  world.run_for(1min);
  EXPECT_KNOWN_ISSUE("revocation-is-outlived", get(finished).status, /*wanted=*/testing::Ne(200),
                     /*today=*/200);
}

}  // namespace
}  // namespace tidewave::edge
