#include "push/sound_lag.h"

#include <algorithm>

namespace tidewave::push {
namespace {

// Beyond the shorter segment's length. ffmpeg closes no hole of under 10 s.
constexpr Duration kMostLagInStep = 5s;
// What was only held up comes faster than it plays, so its lag does not stay for so long.
constexpr Duration kPartedTime = 10s;
constexpr Duration kSteadyLag = 2s;
// An encoder holds a few frames back, so slower pictures than these come late though their clock is right.
constexpr Duration kLongestFrame = 1s;
// Of MPEG-TS timestamps.
constexpr Duration kWrap = std::chrono::microseconds((std::int64_t{1} << 33) * 100 / 9);

}  // namespace

void SoundLag::note(std::size_t rendition, const media::Reading& segment, const media::Reading* init,
                    Duration listed, Instant came) {
  const std::vector<media::Track>& tracks =
      segment.tracks.empty() && init != nullptr ? init->tracks : segment.tracks;
  for (const media::Kind kind : {media::Kind::kVideo, media::Kind::kAudio}) {
    for (const media::Track& track : tracks) {
      const auto samples = std::ranges::find(segment.samples, track.id, &media::Samples::track);
      if (track.stream.kind != kind || samples == segment.samples.end()) continue;
      const media::Timing timing = media::timing_of(track, *samples);
      if (!timing.is_known()) continue;
      // A picture stays until the next, which its own segment does not show.
      const Duration length = std::max(timing.duration(), kind == media::Kind::kVideo ? listed : Duration());
      const Mark mark{timing.start_time() + length, length, came};
      const std::pair key(rendition, track.id);
      if (kind == media::Kind::kAudio) {
        compare(sounds_[key], mark);
      } else if (lead_.value_or(key) == key) {
        lead_ = key;
        const bool are_slides = length > kLongestFrame * static_cast<std::int64_t>(samples->count);
        pictures_ = are_slides ? std::nullopt : std::optional(mark);
      }
    }
  }
}

void SoundLag::compare(Sound& sound, const Mark& own) {
  if (!pictures_ || own.came > pictures_->came + pictures_->length + kSteadyLag) return;
  Duration lag = (pictures_->end - own.end + (own.came - pictures_->came)) % kWrap;
  if (std::chrono::abs(lag) > kWrap / 2) lag -= lag > 0s ? kWrap : -kWrap;
  if (std::chrono::abs(lag) <= kMostLagInStep + std::min(own.length, pictures_->length)) {
    sound = {lag};
    return;
  }
  if (!sound.lag) return;
  // A slow encoder falls behind bit by bit, and stays in step.
  if (std::chrono::abs(lag - *sound.lag) > (sound.since ? kSteadyLag : kMostLagInStep)) {
    sound = {lag, own.came, own.end};
  } else if (!sound.since) {
    sound.lag = lag;
  }
  if (!parted_at_ && sound.since && own.came >= *sound.since + kPartedTime) parted_at_ = sound.since_stamp;
}

}  // namespace tidewave::push
