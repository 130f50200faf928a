#include "timeline/splicing.h"

#include <gmock/gmock.h>

#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

class Splicing : public testing::Test, public Broadcast {
 protected:
  // A segment of each track, with these signatures.
  void publish(std::array<std::uint32_t, 3> signatures, std::array<std::uint32_t, 3> families = {}) {
    for (TrackId id = 0; id < 3; ++id) {
      AddSegment segment = next_segment(id);
      segment.object.signature = signatures[id];
      segment.placement.family = families[id];
      commit({segment});
    }
  }

  // Whose segment the top variant's lowered playlist lists at each number.
  std::string sources() const {
    const View view{2, state.site("north")};
    std::string all;
    for (Number number = 0; number < playlist_version(event(), view).value_or(PlaylistVersion()).next;
         ++number) {
      all += std::to_string(listed_slot(event(), view, number).source);
    }
    return all;
  }
};

TEST_F(Splicing, LowersToTheLowestVariantWithTheSameSignature) {
  publish({7, 9, 9});
  commit({SetCeiling{"north", 1}});
  publish({7, 9, 9});
  EXPECT_EQ(sources(), "221");
  EXPECT_EQ(lowered_variant(event(), event().master->variants[1], 1).track, 1);
}

TEST_F(Splicing, PassesOverAVariantThatLagsUntilItHasCaughtUp) {
  const auto publish_with = [&](int lowest) {
    clock += 2s;
    commit({next_segment(1), next_segment(2)});
    for (int count = 0; count < lowest; ++count) commit({next_segment(0)});
  };
  for (const int lowest : {0, 0, 0, 1, 1}) publish_with(lowest);
  commit({SetCeiling{"north", 1}});
  for (const char* listed : {"2222221", "22222211"}) {
    publish_with(1);
    EXPECT_EQ(sources(), listed);
  }
  publish_with(4);
  publish_with(1);
  EXPECT_EQ(sources(), "2222221110");
}

TEST_F(Splicing, LeavesAVariantThatFallsBehindWhileItIsListed) {
  commit({SetCeiling{"north", 1}});
  for (int second = 1; second <= 60; ++second) {
    clock += 1s;
    if (second % 2 == 0) commit({next_segment(1), next_segment(2)});
    if (second % 3 == 0) commit({next_segment(0)});
    ASSERT_GE(std::ssize(sources()) + 3, event().tracks[2]->next) << second;
  }
  EXPECT_THAT(sources(), testing::MatchesRegex("20+1+"));
}

TEST_F(Splicing, DoesNotWaitForAVariantThatPausesAndGoesOnLate) {
  commit({SetCeiling{"north", 1}});
  for (Number number = 1; number < 10; ++number) {
    clock += 2s;
    commit({next_segment(1), next_segment(2)});
    if (number < 5) commit({AddStandIn{0, number, 1, 2s}});
    EXPECT_EQ(sources().size(), number + 1);
  }
}

TEST_F(Splicing, BytesThatAreNotMediaMatchAnything) {
  publish({0, 7, 9});
  commit({SetCeiling{"north", 1}});
  publish({0, 7, 9});
  EXPECT_EQ(sources(), "220");
}

TEST_F(Splicing, FollowsAChangeOfTheEncodersSettingsWhileLowered) {
  commit({SetCeiling{"north", 1}});
  publish({9, 9, 9});
  publish({7, 7, 7});
  publish({7, 5, 5});
  publish({7, 5, 5});
  publish({7, 5, 3});
  EXPECT_EQ(sources(), "202212");
}

TEST_F(Splicing, NeverLowersToAVariantThatIsCutAtOtherTimes) {
  commit({SetCeiling{"north", 1}});
  publish({}, {1, 0, 0});
  EXPECT_EQ(sources(), "21");
}

TEST_F(Splicing, LowersAcrossAudioGroupsButNotAcrossCodecs) {
  commit({SetMaster{
              {.variants = {{.track = 0, .bandwidth = 1'000'000, .family = "hvc1/low", .ladder = "hvc1"},
                            {.track = 1, .bandwidth = 2'000'000, .family = "avc1/low", .ladder = "avc1"},
                            {.track = 2, .bandwidth = 3'000'000, .family = "avc1/high", .ladder = "avc1"}}}},
          SetCeiling{"north", 1}});
  publish({});
  EXPECT_EQ(sources(), "21");
}

TEST_F(Splicing, AStandInMustMatchWhatTheTrackHadLast) {
  publish({7, 9, 9});
  for (const auto& [id, signature] : {std::pair<TrackId, int>(0, 7), {1, 9}}) {
    AddSegment segment = next_segment(id);
    segment.object.signature = signature;
    commit({segment});
  }
  EXPECT_FALSE(can_stand_in(event(), 2, 0, 2));
  EXPECT_TRUE(can_stand_in(event(), 2, 1, 2));
}

}  // namespace
}  // namespace tidewave::timeline
