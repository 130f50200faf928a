#include "media/mend.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "support/damaged_segments.h"

namespace tidewave::media {
namespace {

using segments::Clip;
using segments::Codec;
using segments::fmp4_frames;
using segments::frames_of;

class Mending : public testing::Test {
 protected:
  std::optional<std::string> mend(const std::string& segment) {
    return mender.mend(clip.codecs.front() == Codec::kAac ? 1 : 0, segment, read(segments::fmp4_init(clip)));
  }
  Clip from(Duration start) const {
    Clip moved = clip;
    moved.start = start;
    return moved;
  }

  Clip clip{.start = 10s, .payload = "pictures"};
  Mender mender;
};

TEST_F(Mending, GivesWhatThePackagerWouldHaveWrittenWithoutTheHole) {
  for (const Duration hole : {1040ms, 3000ms, 3'000'000ms}) {
    for (const Duration at : {40ms, 1000ms, 1960ms}) {
      EXPECT_EQ(mend(fmp4_frames(clip, {frames_of(2s, hole, at)})), fmp4_frames(clip, {frames_of(2s)}));
    }
  }
}

TEST_F(Mending, MovesAFirstSampleBehindItsHole) {
  EXPECT_EQ(mend(fmp4_frames(clip, {frames_of(2s, 3s)})), fmp4_frames(from(13s), {frames_of(2s)}));
}

TEST_F(Mending, LeavesAFirstPictureBeforeAHoleThatThePlaylistCounts) {
  const Reading init = read(segments::fmp4_init(clip));
  const std::string segment = fmp4_frames(clip, {frames_of(2s, 3s)});
  const std::string mended = fmp4_frames(clip, {frames_of(2s)});
  EXPECT_EQ(mender.mend(0, segment, init, 5s), mended);
  EXPECT_EQ(after_first_hole(segment, mended, init), 1960ms);
  EXPECT_EQ(after_first_hole(segment, mender.mend(0, segment, init, 2s).value_or(""), init), 0s);
}

TEST_F(Mending, IsNotNeededToTellWhereAHoleLies) {
  const Reading init = read(segments::fmp4_init(clip));
  const segments::Frames frames = frames_of(2s, 3s, 1s);
  EXPECT_EQ(describe(read(fmp4_frames(clip, {frames})), &init).lengths.after_hole, 960ms);
  EXPECT_EQ(describe(read(segments::ts_frames(clip, {frames}))).lengths.after_hole, 960ms);
}

TEST_F(Mending, FollowsFfmpegsAudioThroughASegmentOfOneSample) {
  clip.codecs = {Codec::kAac};
  EXPECT_FALSE(mend(fmp4_frames(from(9s), {frames_of(1s)})));
  EXPECT_EQ(mend(fmp4_frames(clip, {{3040ms}})), fmp4_frames(from(13s), {{40ms}}));
  EXPECT_EQ(mend(fmp4_frames(from(13040ms), {frames_of(2s)}, -3s)),
            fmp4_frames(from(13040ms), {frames_of(2s)}));
}

TEST_F(Mending, ClosesEveryHoleAndMovesTheFragmentsAfterIt) {
  const auto chunk = [&](Duration start, Duration hole, Duration at) {
    return fmp4_frames(from(start), {frames_of(1s, hole, at)});
  };
  EXPECT_EQ(mend(chunk(10s, 2s, 500ms) + chunk(13s, 4s, 0s) + chunk(18s, 0s, 0s)),
            chunk(10s, 0s, 0s) + chunk(11s, 0s, 0s) + chunk(12s, 0s, 0s));
}

// ffmpeg's other chunks state one duration for all their samples.
TEST_F(Mending, ClosesAHoleInASampleThatIsAloneInItsChunk) {
  const auto with_hole = [&](Duration hole) {
    return segments::fmp4_even_chunk(10s, 25) + fmp4_frames(from(11s), {{40ms + hole}}) +
           segments::fmp4_even_chunk(11040ms + hole, 24);
  };
  EXPECT_EQ(mend(with_hole(5s)), with_hole(0s));
}

TEST_F(Mending, KeepsReorderedPicturesInOrderWhereverTheHoleLies) {
  constexpr int kGroup = 50;
  const Reading init = read(segments::fmp4_init(clip));
  for (int first_after = kGroup + 1; first_after <= 2 * kGroup + 3; ++first_after) {
    std::vector<Duration> times(std::size_t{4} * kGroup);
    for (int at = 0; at < 4 * kGroup; ++at) times[at] = 10s + at * 40ms + (at < first_after ? 0s : 9s);
    const std::vector<segments::Picture> sent = segments::reordered(times, kGroup);
    for (const int first : {kGroup, 2 * kGroup}) {
      std::vector<Duration> whole(times.size());
      for (int at = 0; at < 4 * kGroup; ++at) whole[at] = times[first] + (at - first) * 40ms;
      const std::string segment = segments::fmp4_pictures(std::span(sent).subspan(first, kGroup + 1));
      const std::string wanted = segments::fmp4_pictures(
          std::span<const segments::Picture>(segments::reordered(whole, kGroup)).subspan(first, kGroup + 1));
      // Shaka Packager states the sum of the durations.
      const Duration stated = sent[first + kGroup].decoded - sent[first].decoded;
      const std::string mended = mender.mend(0, segment, init, stated).value_or(segment);
      ASSERT_TRUE(mended == wanted) << first_after << ' ' << first;
      const bool has_hole = mended != segment;
      EXPECT_EQ(after_first_hole(segment, mended, init),
                has_hole ? std::min(first + kGroup - first_after, kGroup) * 40ms : 0s)
          << first_after << ' ' << first;
    }
  }
}

TEST_F(Mending, LeavesShortHolesAndSlowPictures) {
  EXPECT_FALSE(mend(fmp4_frames(clip, {frames_of(2s, 1s, 1s)})));
  EXPECT_FALSE(mend(fmp4_frames(clip, {{500ms, 500ms, 3s, 500ms}})));
  for (int slide = 0; slide < 3; ++slide) EXPECT_FALSE(mend(fmp4_frames(clip, {{4s}})));
}

TEST_F(Mending, LeavesAHoleThatAnotherTrackPlaysThrough) {
  clip.codecs = {Codec::kH264, Codec::kAac};
  EXPECT_FALSE(mend(fmp4_frames(clip, {frames_of(2s, 3s, 1s), frames_of(5s)})));
  EXPECT_FALSE(mend(fmp4_frames(clip, {frames_of(5s), frames_of(2s, 3s, 1s)})));
  EXPECT_EQ(mend(fmp4_frames(clip, {frames_of(2s, 3s, 1s), frames_of(2s, 3s, 900ms)})),
            fmp4_frames(clip, {frames_of(2s), frames_of(2s)}));
}

TEST_F(Mending, LeavesAPictureThatStandsStillWhileAnotherRenditionHasSound) {
  const auto video_after_sound_until = [&](Duration end) {
    clip.codecs = {Codec::kAac};
    for (Duration start = 9s; start < end; start += 2s)
      EXPECT_FALSE(mend(fmp4_frames(from(start), {frames_of(2s)})));
    clip.codecs = {Codec::kH264};
    return mend(fmp4_frames(clip, {frames_of(2s, 4s, 1s)}));
  };
  EXPECT_TRUE(video_after_sound_until(11s));
  EXPECT_FALSE(video_after_sound_until(15s));
}

TEST_F(Mending, TreatsVariantsAlikeThoughSoundHasComeBetweenThem) {
  const Reading init = read(segments::fmp4_init(clip));
  const std::string pictures = fmp4_frames(clip, {frames_of(2s, 4s, 1s)});
  clip.codecs = {Codec::kAac};
  EXPECT_FALSE(mend(fmp4_frames(clip, {frames_of(2s)})));
  EXPECT_EQ(mender.wait_for_sound(0, pictures, init, 6s), 1s);
  EXPECT_TRUE(mender.mend(0, pictures, init, 6s));
  EXPECT_EQ(mender.wait_for_sound(2, pictures, init, 6s), 0s);
  EXPECT_FALSE(mend(fmp4_frames(from(12s), {frames_of(4s)})));
  EXPECT_TRUE(mender.mend(2, pictures, init, 6s));
}

RC_GTEST_FIXTURE_PROP(Mending, KeepsTheSizeAndTheMediaOfAnyBytes, ()) {
  std::string segment = fmp4_frames(clip, {frames_of(200ms, 3s, 100ms)});
  const std::size_t headers = segment.size() - clip.payload.size();
  for (int left = *rc::gen::inRange(0, 4); left > 0; --left)
    segment[*rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, headers))] = *rc::gen::arbitrary<char>();
  const std::string result = mend(segment).value_or(segment);
  RC_ASSERT(result.size() == segment.size());
  RC_ASSERT(result.ends_with(clip.payload));
}

TEST(Lengths, LeaveOutTheHoleInASample) {
  const Clip clip{.codecs = {Codec::kH264, Codec::kAac}};
  const Reading init = read(segments::fmp4_init(clip));
  for (const Duration at : {0ms, 1000ms, 1920ms}) {
    const std::vector tracks{frames_of(2s, 60s, at), frames_of(62s)};
    for (const Description& each : {describe(read(fmp4_frames(clip, tracks)), &init),
                                    describe(read(segments::ts_frames(clip, tracks)))}) {
      EXPECT_NEAR(to_seconds(each.lengths.lead), 2, 0.001);
      EXPECT_NEAR(to_seconds(each.lengths.longest), 62, 0.02);
    }
  }
}

}  // namespace
}  // namespace tidewave::media
