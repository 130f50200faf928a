// A video segment from 8 to 10 s of run time straddles a hole, at which the sound has its discontinuity.
#include <gmock/gmock.h>

#include "manifest/mpd_fixture.h"
#include "support/known_issue.h"
#include "timeline/clip.h"

namespace tidewave::timeline {
namespace {

class StraddledHole : public Fmp4Broadcast {
 public:
  static constexpr Duration kHole = 10s;
  static constexpr WallTime kBegan{998s};

  StraddledHole() : Fmp4Broadcast({}, /*is_dated=*/false) {
    publish(3, [](AddSegment& each) { each.aired = kBegan + each.placement.start; });
  }

  // `holes` have come before it.
  void add(bool is_video, int holes, Duration start, Duration end, Duration after_hole = 0s) {
    for (TrackId track = is_video ? 0 : kEnglish; track < (is_video ? kEnglish : kTracks); ++track) {
      AddSegment segment = next_segment(track);
      const auto ticks = [&](Duration time) { return time * segment.timing.timescale / 1s; };
      segment.duration = end - start;
      segment.aired = kBegan + start + holes * kHole;
      segment.after_hole = after_hole;
      segment.placement = {
          .family = is_video ? 0U : 1U, .discontinuity_sequence = static_cast<Number>(holes), .start = start};
      segment.timing.start = ticks(start + holes * kHole);
      segment.timing.length = static_cast<std::uint32_t>(ticks(end - start));
      commit({segment});
    }
  }

  void play(Duration hole_at) {
    add(false, 0, 8s, hole_at);
    add(true, 0, 8s, 10s, 10s - hole_at);
    // ffmpeg resumes with segments of one frame.
    if (hole_at < 10s) add(false, 1, hole_at, hole_at + 20ms);
    if (hole_at < 10s) add(false, 1, hole_at + 20ms, 10s);
    for (Duration start = 10s; start < 20s; start += 2s) {
      clock += 2s;
      const bool holds_another = has_later_hole && start == 10s;
      const int holes = has_later_hole && start > 10s ? 2 : 1;
      for (const bool is_video : {true, false})
        add(is_video, holes, start, start + 2s, holds_another ? 1s : 0s);
    }
  }

  Number first_of_clip(Duration start, Duration length = 6s) const {
    const auto clip = unsealed_clip_of(event(), {kBegan + start, kBegan + start + length});
    return clip ? clip->tracks[0].first : kNoEnd;
  }

  bool has_later_hole = false;  // In the video segment after the first hole's.
};

TEST(StraddledHoles, CostDashNoVideoSegment) {
  for (Duration at = 8020ms; at < 10s; at += 70ms) {
    StraddledHole match;
    match.play(at);
    std::vector<Duration> listed;
    for (const DashPeriod& period : match.live().periods) {
      for (const Interval& interval : period.intervals) listed.push_back(interval.lead->placement.start);
    }
    EXPECT_THAT(listed, testing::IsSupersetOf({6s, 8s, 10s})) << to_seconds(at);
  }
}

TEST(StraddledHoles, AreInAClipThatBeginsBeforeTheNextKeyFrame) {
  StraddledHole match;
  match.play(8500ms);
  EXPECT_EQ(match.first_of_clip(19s), 4);
  EXPECT_EQ(match.first_of_clip(20s), 5);
}

TEST(StraddledHoles, AreAllOfAClipThatEndsBeforeThatKeyFrame) {
  StraddledHole match;
  match.play(8500ms);
  EXPECT_EQ(match.first_of_clip(15s, 4s), 4);
  EXPECT_EQ(match.first_of_clip(15s, 3s), kNoEnd);
}

TEST(StraddledHoles, AreNotInAClipThatBeginsInALaterHole) {
  StraddledHole match;
  match.has_later_hole = true;
  match.play(8500ms);
  EXPECT_EQ(match.first_of_clip(26s), 5);
}

TEST(StraddledHoles, AreNotAssumedWhereAllTracksResumeTogether) {
  StraddledHole match;
  match.play(10s);
  EXPECT_EQ(match.first_of_clip(19s), 5);
}

// A locked backup takes over with number 3. The sound is cut 1.3 s after the pictures, and each encoder's
// init segment has the time at which it began. Gives the number of the first sound in the backup's period.
Number first_sound_after_takeover(std::uint8_t backups_channels, bool is_encrypted) {
  Fmp4Broadcast match;
  match.publish(5, [&](AddSegment& each) {
    const bool is_backups = each.number >= 3;
    each.placement.discontinuity_sequence = is_backups ? 1 : 0;
    if (is_backups) each.decoding.init = object_of(fmt::format("backup {}", each.track), Format::kInit);
    if (each.track < Fmp4Broadcast::kEnglish) return;
    each.decoding.movie_track = {.id = 1, .timescale = 48'000, .is_protected = is_encrypted};
    if (is_backups) each.decoding.streams.front().channels = backups_channels;
    if (each.number == 1) {
      each.timing.length += 62'400;
    } else {
      each.timing.start += 62'400;
    }
  });
  const std::vector<DashPeriod> periods = match.live().periods;
  EXPECT_EQ(periods.back().start.media_time, 6s);
  return periods.back().intervals.front().members.back().first;
}

TEST(StraddledTakeovers, LeaveDashNoSoundToLose) {
  EXPECT_EQ(first_sound_after_takeover(2, false), 2U);
  EXPECT_KNOWN_ISSUE("encrypted-sound-at-a-takeover", first_sound_after_takeover(2, true), 2U, 3U);
}

TEST(StraddledTakeovers, GiveNoSoundAnInitSegmentOfAnotherLayout) {
  EXPECT_EQ(first_sound_after_takeover(1, false), 3U);
}

}  // namespace
}  // namespace tidewave::timeline
