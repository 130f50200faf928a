#include "origin/consensus/upload_clock.h"

#include <gtest/gtest.h>

#include "ingest/ledger/decide.h"

namespace tidewave::origin {
namespace {

// Origin 0 made the last entry at 100 s on the upload clock. The wall clock of origin 1 is a day ahead.
class UploadClockTest : public testing::Test {
 protected:
  void SetUp() override {
    UploadClock leader(ledger, 0, start, wall);
    leader.hear(1, {100s, wall + 24h, true}, 0s, start, wall);
    ingest::Record record = ingest::empty_record(ledger, 90s, wall);
    record.clocks = leader.note(90s, start, wall);
    ASSERT_TRUE(ledger.apply(record));
    ledger = ingest::Ledger::from_snapshot(ledger.snapshot()).value();
  }

  const Instant start{1h};
  const WallTime wall{1000h};
  ingest::Ledger ledger;
};

TEST_F(UploadClockTest, CountsAnOutageOfAllOriginsOnEachOnesOwnWallClock) {
  EXPECT_EQ(UploadClock(ledger, 0, start, wall + 7s).read(start, wall).time, 107s);
  EXPECT_EQ(UploadClock(ledger, 1, start, wall + 24h + 7s).read(start, wall).time, 107s);
}

TEST_F(UploadClockTest, NeverGoesBackWithTheWallClock) {
  EXPECT_EQ(UploadClock(ledger, 0, start, wall - 1h).read(start + 1s, wall).time, 101s);
}

TEST_F(UploadClockTest, APeerThatStayedUpOverrulesTheWallClock) {
  UploadClock clock(ledger, 0, start, wall + 1h);
  clock.hear(1, {105s, wall, true}, 0s, start, wall);
  clock.in_touch(start);
  clock.hear(2, {2h, wall, false}, 0s, start, wall);
  EXPECT_EQ(clock.read(start, wall).time, 105s);
}

TEST_F(UploadClockTest, OneWrongWallClockIsOutvotedWhenAllHaveBeenDown) {
  for (const Duration error : {9h, -9h}) {
    for (int wrong = 0; wrong < 3; ++wrong) {
      const auto off = [&](int origin) { return origin == wrong ? error : 0s; };
      UploadClock clock(ledger, 0, start, wall + 7s + off(0));
      for (const ingest::OriginIndex peer : {1, 2})
        clock.hear(peer, {std::max<Duration>(107s + off(peer), 100s), wall, false}, 0s, start, wall);
      clock.in_touch(start);
      EXPECT_EQ(clock.read(start, wall).time, 107s) << wrong;
    }
  }
}

TEST_F(UploadClockTest, OfTwoThatAreUnsureTheLowerCounts) {
  UploadClock clock(ledger, 0, start, wall + 7s);
  clock.hear(1, {9h, wall, false}, 0s, start, wall);
  clock.in_touch(start);
  EXPECT_EQ(clock.read(start, wall).time, 107s);
}

TEST_F(UploadClockTest, APeerThatStayedUpOverrulesBothThatDidNot) {
  UploadClock clock(ledger, 0, start, wall + 1h);
  clock.hear(1, {105s, wall, true}, 0s, start, wall);
  clock.hear(2, {2h, wall, false}, 0s, start, wall);
  clock.in_touch(start);
  EXPECT_EQ(clock.read(start, wall).time, 105s);
}

TEST_F(UploadClockTest, AStaleReadingDoesNotOverruleAWallClockThatItAllows) {
  for (const bool is_sure : {true, false}) {
    UploadClock clock(ledger, 0, start, wall + 7s);
    clock.hear(1, {106200ms, wall, is_sure}, 900ms, start, wall + 7s);
    clock.in_touch(start);
    EXPECT_EQ(clock.at(start), 107s) << is_sure;
  }
}

TEST_F(UploadClockTest, WithAWrongWallClockNothingIsDatedByAStaleReadingIfAFreshOneFollows) {
  UploadClock clock(ledger, 0, start, wall + 1h);
  clock.hear(1, {106200ms, wall, true}, 900ms, start, wall + 1h);
  clock.in_touch(start);
  EXPECT_EQ(clock.at(start), std::nullopt);
  clock.hear(2, {107100ms, wall, true}, 2ms, start + 100ms, wall + 1h);
  clock.hear(1, {106300ms, wall, true}, 900ms, start + 100ms, wall + 1h);
  clock.in_touch(start + 100ms);
  EXPECT_EQ(clock.at(start), 107s);
}

TEST_F(UploadClockTest, DoesNotWaitForEverForAFreshReading) {
  UploadClock clock(ledger, 0, start, wall + 1h);
  for (const Duration after : {0ms, 400ms}) {
    clock.hear(1, {107s + after, wall, true}, 200ms, start + after, wall + 1h);
    clock.in_touch(start + after);
  }
  EXPECT_EQ(clock.at(start), 107s);
}

TEST_F(UploadClockTest, DatesWhatCameDuringAnOutageByRealTime) {
  UploadClock clock(ledger, 0, start, wall);
  clock.in_touch(start);
  EXPECT_EQ(clock.at(start + 3s), std::nullopt);
  clock.in_touch(start + 8s);
  EXPECT_EQ(clock.at(start + 3s), 103s);
  EXPECT_EQ(clock.at(start - 2s), 98s);
  const ingest::ClockNote note = clock.note(90500ms, start + 8s, wall);
  EXPECT_EQ(note.on_stream_clock(103s), 90500ms);
  EXPECT_EQ(note.on_stream_clock(109s), 91500ms);
}

}  // namespace
}  // namespace tidewave::origin
