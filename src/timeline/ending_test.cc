// What an end or a restart does to entries that a playlist has held back, or has listed.
#include <gmock/gmock.h>

#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

using testing::HasSubstr;
using testing::Not;

class ShortLastSegment : public testing::Test {
 protected:
  AddSegment closing() const {
    AddSegment segment = match.next_segment(0, 500ms);
    segment.placement.closing = true;
    return segment;
  }
  AddStandIn gap() const { return {0, match.event().tracks[0]->next, std::nullopt, 2s}; }
  AddSegment after_restart(Number number) const {
    return {.number = number, .object = object_of("next run"), .duration = 2s, .placement = {0, 1}};
  }
  Number listed() const { return playlist_version(match.event(), {0})->next; }

  Broadcast match;
};

TEST_F(ShortLastSegment, TheEndKeepsTheGapsThatWereListedAfterIt) {
  match.commit({closing()});
  for (int count = 0; count < 3; ++count) match.commit({gap()});
  ASSERT_EQ(listed(), 5);
  const std::string before = match.playlist({0});
  match.commit({EndEvent{}});
  EXPECT_EQ(match.playlist({0}), before + "#EXT-X-ENDLIST\n");
}

TEST_F(ShortLastSegment, AListedGapAfterItStaysAGapAtARestart) {
  for (int count = 0; count < 2; ++count) match.commit({gap()});
  match.commit({closing()});
  match.commit({gap()});
  ASSERT_EQ(listed(), 5);
  const std::string before = match.playlist({0});
  match.commit({after_restart(5)});
  EXPECT_THAT(match.playlist({0}), testing::StartsWith(before));
  EXPECT_THAT(match.playlist({.stops_at_gaps = true}), testing::StartsWith(before));
}

TEST_F(ShortLastSegment, AGapThatComesWithTheRestartRepeatsIt) {
  for (int count = 0; count < 2; ++count) match.commit({gap()});
  match.commit({closing()});
  match.commit({gap(), after_restart(5)});
  const std::string text = match.playlist({.stops_at_gaps = true});
  EXPECT_THAT(text.substr(text.find(match.name(0, 3))), Not(HasSubstr("#EXT-X-GAP")));
}

TEST(HeldGaps, AreAllListedThoughTheyOutlastTheWindow) {
  Broadcast match({.live_window = 6s});
  for (Number number = 1; number < 8; ++number) {
    const Number listed = playlist_version(match.event(), {0})->next;
    const Number first = first_listed(match.event(), {0});
    match.commit({AddStandIn{0, number, std::nullopt, 2s}});
    EXPECT_LE(first_listed(match.event(), {0}), listed);
    EXPECT_GE(first_listed(match.event(), {0}), first);
  }
  EXPECT_EQ(first_listed(match.event(), {0}), 5);
}

// A playlist reaches back beyond its window for what was held, and stands still for longer than the
// retention.
class HeldBeforeAPause : public testing::Test {
 protected:
  HeldBeforeAPause() {
    while (match.event().tracks[0]->next < kFirstHeld) match.publish_round();
  }

  void expect_all_to_outlast_expiry() {
    for (TrackId id = 1; id < 3; ++id) {
      while (match.event().tracks[id]->next < match.event().tracks[0]->next)
        match.commit({match.next_segment(id)});
    }
    ASSERT_EQ(first_listed(match.event(), {0}), kFirstHeld);
    const Broadcast before = match;
    match.clock += 1h;
    match.expire();
    EXPECT_GE(match.event().tracks[0]->first, kFirstHeld - kMostRepeats);
    for (const View& view : {View{0}, View{.skips_gaps = true}, View{.stops_at_gaps = true}})
      EXPECT_EQ(match.playlist(view), before.playlist(view));
    for (int round = 0; round < 4; ++round) match.publish_round();
    match.clock += 1h;
    match.expire();
    EXPECT_EQ(match.event().tracks[0]->first, first_listed(match.event(), {0}));
  }

  static constexpr Number kFirstHeld = 10;
  Broadcast match{{.live_window = 6s, .rewind_window = 0s}};
};

TEST_F(HeldBeforeAPause, ClosingSegmentsStayListed) {
  for (int count = 0; count < 3; ++count) {
    AddSegment closing = match.next_segment(0);
    closing.placement.closing = true;
    match.commit({closing});
  }
  match.commit({match.next_segment(0)});
  expect_all_to_outlast_expiry();
}

TEST_F(HeldBeforeAPause, GapsThatCameTogetherStayListed) {
  std::vector<Broadcast::What> changes;
  Number number = kFirstHeld;
  for (; number < kFirstHeld + 10; ++number) changes.emplace_back(AddStandIn{0, number, std::nullopt, 2s});
  changes.emplace_back(AddSegment{.number = number, .object = object_of("back"), .duration = 2s});
  match.commit(changes);
  expect_all_to_outlast_expiry();
}

}  // namespace
}  // namespace tidewave::timeline
