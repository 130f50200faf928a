#include "timeline/live_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "timeline/archive_fixture.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

void publish_at_once(Broadcast& match, int rounds) {
  for (; rounds > 0; --rounds) {
    for (TrackId id = 0; id < 3; ++id) match.commit({match.next_segment(id)});
  }
}

void seal_due_pages(Broadcast& match, TestArchive& archive) {
  while (const auto due = archive.next_seal(match.state, match.event())) match.commit({*due});
}

TEST(LiveWindow, ListsABacklogWholeForTwoTargetDurations) {
  Broadcast match;
  match.clock += 100s;
  publish_at_once(match, 50);
  EXPECT_EQ(first_listed(match.event(), {0}), 1);
  match.publish_round();
  EXPECT_EQ(first_listed(match.event(), {0}), 1);
  match.publish_round();
  EXPECT_EQ(first_listed(match.event(), {0}), 53 - 15);
}

TEST(LiveWindow, IsBoundedWithTheStateIfUploadsNeverPause) {
  Broadcast match;
  TestArchive archive;
  publish_at_once(match, 1000);
  seal_due_pages(match, archive);
  const Track& track = *match.event().tracks[0];
  EXPECT_EQ(track.next - first_listed(match.event(), {0}), kMostFresh);
  EXPECT_LE(track.next - track.first, kMostFresh + kPlaylistContext + Track::kBlockSize);
}

TEST(LiveWindow, ABacklogStaysAfterItHasLeftThePlaylist) {
  for (const bool seals : {false, true}) {
    Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
    TestArchive archive;
    archive.rule = {.margin = 0s, .slots = 4};
    match.clock += 10s;
    publish_at_once(match, 100);
    match.clock += 60s;
    for (int round = 0; round < 4; ++round) {
      match.publish_round();
      if (seals) seal_due_pages(match, archive);
      match.expire();
    }
    EXPECT_LE(match.event().oldest_number(0), 1) << seals;
  }
}

RC_GTEST_PROP(LiveWindow, NeverStepsBackAndIsTheSameWithoutOldSlots, (bool seals)) {
  const Policy policy{.live_window = 6s, .rewind_window = 0s, .retention = 0s};
  Broadcast whole(policy);
  Broadcast trimmed(policy);
  TestArchive archive;
  archive.rule = {.margin = 0s, .slots = 4};
  Number first = 0;
  for (int step = 0; step < 20; ++step) {
    trimmed.clock = whole.clock += *rc::gen::element(0s, 1s, 2s, 2s, 4s, 40s);
    const int rounds = *rc::gen::element(0, 1, 1, 1, 5, 30);
    const Number next = whole.event().tracks[0]->next;
    for (Broadcast* each : {&whole, &trimmed}) publish_at_once(*each, rounds);
    if (seals) seal_due_pages(trimmed, archive);
    trimmed.expire();
    const Number before = std::exchange(first, first_listed(whole.event(), {0}));
    RC_ASSERT(before <= first && first <= next);
    RC_ASSERT(first_listed(trimmed.event(), {0}) == first);
  }
}

}  // namespace
}  // namespace tidewave::timeline
