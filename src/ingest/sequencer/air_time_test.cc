// The times of day that the sequencer gives to media without dates.
#include <gmock/gmock.h>

#include "hls/date.h"
#include "ingest/paths.h"
#include "support/scripted_runs.h"
#include "timeline/clip.h"

namespace tidewave::ingest {
namespace {

class AirTimes : public testing::Test, public ScriptedRuns {
 protected:
  AirTimes() { has_dates = false; }

  double second_of(timeline::TrackId track, Number number) const {
    return to_seconds(event().tracks[track]->at(number).time().value_or(WallTime()) - began_);
  }
  void expect_counted_on() const {
    for (const auto& track : event().tracks) {
      for (Number number = track->first; number < track->next; ++number) {
        const timeline::Slot& slot = track->at(number);
        EXPECT_NEAR(to_seconds(slot.time().value_or(WallTime()) - began_), to_seconds(slot.placement.start),
                    0.1)
            << number;
      }
    }
  }
  void push_at(Duration time, const Encoder& encoder, int number) {
    wait(began_ + time - host.wall_time());
    ASSERT_EQ(encoder.push(number), 200);
  }

 private:
  const WallTime began_ = host.wall_time();
};

TEST_F(AirTimes, ABacklogKeepsItsTimesInEveryTrack) {
  play(
      "main.1", 0,
      {{.name = "a", .lengths = "3*20", .held = {9, 41}}, {.name = "v", .lengths = "2*30", .held = {9, 40}}});
  finish();
  ASSERT_EQ(entries("v").size(), 30);
  expect_counted_on();
}

TEST_F(AirTimes, ABacklogKeepsThemAcrossAnAdBreaksTag) {
  has_media = true;
  play("main.1", 0, {{.name = "v", .lengths = "2*8 |2*22", .held = {9, 40}}});
  finish();
  ASSERT_EQ(entries("v").back().period, 1);
  expect_counted_on();
}

TEST_F(AirTimes, ALateSegmentLeavesNoTimeWithoutAClip) {
  play("main.1", 0, {{.name = "v", .lengths = "2*15", .held = {9.5, 13}}});
  finish();
  ASSERT_EQ(entries("v").size(), 15);
  expect_counted_on();
}

TEST_F(AirTimes, ALeapDoesNotMoveTheEventsStart) {
  const Encoder encoder{.rig = this};
  push_at(2s, encoder, 0);
  const WallTime start = times_of(event()).start;
  wait(2s);
  put("v1.ts", "v1");
  put("v.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:50\n#EXTINF:2,\nv0.ts\n#EXTINF:50,\nv1.ts\n");
  ASSERT_EQ(listed(0), "v0 v1");
  EXPECT_EQ(times_of(event()).start, start);
}

TEST_F(AirTimes, ARunThatBeginsInABacklogGoesByItsSendersAge) {
  wait(40s);
  put("v0.ts", "v0");
  await(Rig::send(http::Method::kPut, "/ingest/match@main.1/v.m3u8", Encoder{.rig = this}.playlist(0), 0,
                  {{kAgeHeader, "30000"}}));
  wait(3s);
  EXPECT_NEAR(second_of(0, 0), 8, 0.1);
}

TEST_F(AirTimes, MoveOnAfterAPauseInTheInput) {
  const Encoder encoder{.rig = this};
  for (int number = 0; number < 12; ++number)
    push_at((number + 1) * 2s + (number < 5 ? 0s : 15s), encoder, number);
  EXPECT_NEAR(second_of(0, 4), 8, 0.1);
  for (Number number = 6; number < 12; ++number) EXPECT_NEAR(second_of(0, number), 15 + 2.0 * number, 0.1);
}

// So ffmpeg writes a leap of 31 s, and later a leap of minutes within a hole of 8 s.
TEST_F(AirTimes, MoveOnAfterAPauseThatRefutedDatesLeaveOut) {
  for (const Duration delay : {0s, 20s}) {
    channel = fmt::format("match{}", delay / 1s);
    const WallTime first = host.wall_time() - delay;
    Encoder encoder{.rig = this, .label = "@main.1"};
    for (int number = 0; number < 20; ++number) {
      encoder.tags[number] =
          fmt::format("{}#EXT-X-PROGRAM-DATE-TIME:{}\n", number == 5 ? "#EXT-X-DISCONTINUITY\n" : "",
                      hls::date_text(first + number * 2s + (number < 5 ? 0s : 31s + 2 * delay)));
      wait(number == 12 ? 10s : 2s);
      ASSERT_EQ(encoder.push(number), 200);
    }
    const auto time_of = [&](Number number) {
      return to_seconds(*event().tracks[0]->at(number).time() - first);
    };
    EXPECT_NEAR(time_of(11), 22, 0.5);
    for (Number number = 13; number < 20; ++number) EXPECT_NEAR(time_of(number), 8 + 2.0 * number, 0.5);
  }
}

TEST_F(AirTimes, ComeBackToTheClockAfterABurstAndNeverGoBack) {
  const Encoder encoder{.rig = this};
  for (int number = 0; number < 30; ++number)
    push_at(std::max(2s, (number - 4) * 2s) + number * 20ms, encoder, number);
  for (Number number = 1; number < 30; ++number)
    EXPECT_GE(second_of(0, number) - second_of(0, number - 1), 0.999);
  EXPECT_NEAR(second_of(0, 29), 48.6, 1.1);
}

}  // namespace
}  // namespace tidewave::ingest
