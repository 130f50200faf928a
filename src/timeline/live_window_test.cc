#include "timeline/live_window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/known_issue.h"
#include "timeline/archive_fixture.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::timeline {
namespace {

void publish_now(Broadcast& match, TrackId id) {
  AddSegment segment = match.next_segment(id);
  segment.behind = behind_real_time(*match.event().tracks[id], segment.duration, match.clock, {});
  match.commit({segment});
}

void publish_at_once(Broadcast& match, int rounds) {
  for (; rounds > 0; --rounds) {
    for (TrackId id = 0; id < 3; ++id) publish_now(match, id);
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

// The uplink fails between two variants' uploads of number 1. A lowered playlist lists that only after the
// outage.
TEST(LiveWindow, ListsABacklogWholeAtALoweredSite) {
  Broadcast match;
  match.commit({SetCeiling{"north", 2'500'000}});
  match.clock += 2s;
  publish_now(match, 2);
  ASSERT_EQ(match.playlist({2, match.state.site("north")}).find(match.name(2, 1)), std::string::npos);
  match.clock += 100s;
  publish_now(match, 0);
  publish_now(match, 1);
  publish_at_once(match, 50);
  EXPECT_EQ(first_listed(match.event(), {1}), 1);
  EXPECT_KNOWN_ISSUE("lowered-backlog-skips-one", first_listed(match.event(), {2, match.state.site("north")}),
                     1, 2);
}

TEST(LiveWindow, KeepsNoBurstThatIsAheadOfRealTime) {
  for (const Duration pause : {0s, 20s, 100s}) {
    Broadcast match;
    TestArchive archive;
    match.clock += pause;
    publish_at_once(match, 200);
    seal_due_pages(match, archive);
    EXPECT_EQ(first_listed(match.event(), {0}), 201 - 15);
    EXPECT_GE(match.event().tracks[0]->first, 128);
  }
}

TEST(LiveWindow, CountsAnOutageOfTheOriginsAndForgetsTimeThatWasLost) {
  Broadcast match;
  const State published =
      match.state
          .apply(match.state.next_entry(match.clock, WallTime(1000s), {{"match", match.next_segment(0)}}))
          .value();
  const Track& track = *published.channel("match")->newest().tracks[0];
  EXPECT_NEAR(to_seconds(behind_real_time(track, 2s, match.clock, WallTime(1062s))), 60, 0.1);
  match.clock += 10s;
  for (int round = 0; round < 251; ++round) {
    match.clock += 2s;
    publish_at_once(match, 1);
  }
  EXPECT_EQ(match.event().tracks[0]->newest().behind, 0s);
}

TEST(LiveWindow, IsBoundedWithTheStateAfterAnyOutage) {
  Broadcast match;
  TestArchive archive;
  match.clock += 2000s;
  publish_at_once(match, 1000);
  seal_due_pages(match, archive);
  const Track& track = *match.event().tracks[0];
  EXPECT_EQ(track.next - first_listed(match.event(), {0}), kLongestBacklog);
  EXPECT_LE(track.next - track.first, kLongestBacklog + kPlaylistContext + Track::kBlockSize);
}

TEST(LiveWindow, ABacklogStaysAfterItHasLeftThePlaylist) {
  for (const bool seals : {false, true}) {
    Broadcast match({.live_window = 6s, .rewind_window = 0s, .retention = 0s});
    TestArchive archive;
    archive.rule = {.margin = 0s, .slots = 4};
    match.clock += 200s;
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
    RC_ASSERT(before <= first);
    const bool only_catches_up = rounds > 0 && whole.event().tracks[0]->newest().behind > 0s;
    RC_ASSERT(!only_catches_up || first <= next);
    RC_ASSERT(first_listed(trimmed.event(), {0}) == first);
  }
}

}  // namespace
}  // namespace tidewave::timeline
