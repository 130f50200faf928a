#include "push/sound_lag.h"

#include <gtest/gtest.h>

#include "support/segments.h"

namespace tidewave::push {
namespace {

// The timestamp of the segment that comes at a time, if one does.
using Stream = std::function<std::optional<Duration>(Duration)>;

std::optional<Duration> steady(Duration time) {
  return time;
}

// It lacks `hole` after 10 s. Its timestamps keep that hole, or close it.
Stream lacking(Duration hole, bool is_closed) {
  return [=](Duration time) -> std::optional<Duration> {
    if (time >= 10s && time < 10s + hole) return std::nullopt;
    return time >= 10s && is_closed ? time - hole : time;
  };
}

// When the two are found to have parted, within five minutes.
std::optional<Duration> parted_at(const Stream& pictures, const Stream& sound, Duration base = 0s) {
  SoundLag lag;
  for (Duration time = 0s; time < 5min; time += 2s) {
    for (const bool is_sound : {false, true}) {
      const std::optional<Duration> start = (is_sound ? sound : pictures)(time);
      if (!start) continue;
      const segments::Clip clip{.codecs = {is_sound ? segments::Codec::kAac : segments::Codec::kH264},
                                .start = base + *start};
      lag.note(is_sound ? 1 : 0, media::read(segments::ts_segment(clip)), nullptr, 2s, Instant() + time);
    }
    if (lag.parted_at()) return time;
  }
  return std::nullopt;
}

TEST(SoundLag, ShowsAHoleThatWasClosedInOneStreamTenSecondsAfterIt) {
  for (const Duration hole : {12s, 62s}) {
    EXPECT_EQ(parted_at(steady, lacking(hole, true)), hole + 20s);
    EXPECT_EQ(parted_at(lacking(hole, true), steady), hole + 20s);
  }
}

// ffmpeg cuts at pictures, so one segment that has both gets all the sound of their hole.
TEST(SoundLag, ShowsAfterOneSegmentWithAllTheSoundOfAHoleInThePictures) {
  SoundLag lag;
  const auto note = [&](segments::Codec codec, Duration start, Duration length, Duration time) {
    lag.note(codec == segments::Codec::kAac ? 1 : 0,
             media::read(segments::ts_segment({.codecs = {codec}, .start = start, .length = length})),
             nullptr, 2s, Instant() + time);
  };
  Duration time = 0s;
  for (Duration start = 0s; start < 14s; start += 2s) {
    const Duration length = start == 2s ? 62s : 2s;
    note(segments::Codec::kH264, start, 2s, time + length);
    note(segments::Codec::kAac, time, length, time + length);
    time += length;
  }
  EXPECT_TRUE(lag.parted_at());
}

TEST(SoundLag, IsNoneWhileSlidesComeSecondsApartAndTheEncoderHoldsSomeBack) {
  for (const Duration held : {0s, 16s}) {
    SoundLag lag;
    for (Duration time = 0s; time < 5min;) {
      const bool is_slide = time >= 20s;
      const Duration listed = is_slide ? 8s : 2s;
      const segments::Clip pictures{.codecs = {segments::Codec::kH264},
                                    .start = is_slide ? time - held : time,
                                    .length = is_slide ? 200ms : listed};
      const segments::Clip sound{.codecs = {segments::Codec::kAac}, .start = time, .length = listed};
      time += listed;
      lag.note(0, media::read(segments::ts_segment(pictures)), nullptr, listed, Instant() + time);
      lag.note(1, media::read(segments::ts_segment(sound)), nullptr, listed, Instant() + time);
    }
    EXPECT_FALSE(lag.parted_at());
  }
}

TEST(SoundLag, IsNoneAfterAHoleThatWasKeptOrClosedInBoth) {
  EXPECT_FALSE(parted_at(steady, lacking(62s, false)));
  EXPECT_FALSE(parted_at(lacking(62s, false), steady));
  EXPECT_FALSE(parted_at(lacking(62s, true), lacking(62s, true)));
}

TEST(SoundLag, IsNoneAtTheWrapOfTimestamps) {
  const Stream late = [](Duration time) { return time - 3s; };
  EXPECT_FALSE(parted_at(steady, late, 95'400s));
}

TEST(SoundLag, IsNoFaultThatARestartWouldCureIfItWasAlwaysThereOrGrowsSlowly) {
  EXPECT_FALSE(parted_at(steady, [](Duration time) { return time + 1h; }));
  EXPECT_FALSE(parted_at([](Duration time) { return std::max(time / 2, time - 40s); }, steady));
}

TEST(SoundLag, IsNoFaultWhileWhatWasHeldUpCatchesUp) {
  const Stream held = [](Duration time) -> std::optional<Duration> {
    if (time >= 10s && time < 50s) return std::nullopt;
    return time < 10s ? time : std::min(time, 10s + (time - 50s) * 3 / 2);
  };
  EXPECT_FALSE(parted_at(held, steady));
}

}  // namespace
}  // namespace tidewave::push
