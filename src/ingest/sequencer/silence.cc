#include "ingest/sequencer/silence.h"

#include "media/silence.h"
#include "timeline/gaps.h"

namespace tidewave::ingest::sequencer {
namespace {

// It bounds the number of frames, whatever an init segment claims.
constexpr std::uint32_t kHighestSampleRate = 96'000;

// Counts run time in whole frames from one origin, so that rounding does not add up along a silence.
struct FrameGrid {
  std::uint32_t sample_rate = 0;
  std::uint32_t timescale = 0;
  std::uint32_t frame_samples = 0;

  std::int64_t ticks_between(Duration from, Duration to) const { return ticks_at(to) - ticks_at(from); }

  std::int64_t ticks_at(Duration time) const {
    const std::int64_t samples = media::rescale(time.count(), Duration::period::den, sample_rate);
    const std::int64_t frames = media::rescale(samples, frame_samples, 1);
    return media::rescale(frames * frame_samples, sample_rate, timescale);
  }
};

// The track's newest slot of the period that has timestamps.
const Slot* newest_timed(const timeline::Track& track, const Period& period) {
  for (Number number = track.next - 1; track.has(number); --number) {
    const Slot& slot = track.at(number);
    if (slot.placement.discontinuity_sequence < period.id) break;
    if (slot.placement.discontinuity_sequence == period.id && slot.timing.is_known()) return &slot;
  }
  return nullptr;
}

// The timestamp of the spot's start, by any track, or only by those with pictures.
std::optional<Duration> timestamp_by_others(const Context& context, const Spot& spot, bool by_pictures) {
  for (const auto& [path, track] : context.program.tracks) {
    const Slot* slot = newest_timed(context.slots(track), spot.period);
    if (slot != nullptr &&
        (!by_pictures || (slot->decoding && has_kind(slot->decoding->streams, media::Kind::kVideo))))
      return slot->timing.start_time() + (spot.start - slot->placement.start);
  }
  return std::nullopt;
}

// `end`, or the timestamp at which the feed's sound returns, if that has come and is about the same.
std::int64_t joined_to_next(const InputPlaylist* feed, std::int64_t end, std::uint32_t timescale) {
  if (feed == nullptr) return end;
  const Duration time = media::Timing{end, 0, timescale}.start_time();
  for (const auto& [sequence, pending] : feed->pending) {
    if (!pending.segment || pending.segment->timing.timescale != timescale) continue;
    const bool wraps = pending.segment->object.format != timeline::Format::kMp4;
    const media::Description next{.container = wraps ? media::Container::kTs : media::Container::kFmp4,
                                  .timing = pending.segment->timing};
    const media::Timing timing = next.timing_near(time);
    return agree(timing.start_time(), time) ? timing.start : end;
  }
  return end;
}

// Of the track's timestamps. Gaps without them may have come since.
std::uint32_t last_timescale(const timeline::Track& track) {
  for (Number number = track.next - 1; track.has(number); --number) {
    if (track.at(number).timing.is_known()) return track.at(number).timing.timescale;
  }
  return 0;
}

}  // namespace

std::optional<timeline::Silence> silence_at(const Context& context, const timeline::Track& track,
                                            const Spot& spot) {
  if (track.blocks.empty() || !timeline::takes_silence(track.newest())) return std::nullopt;
  const Slot& last = track.newest();
  const timeline::Decoding& decoding = *last.tracks_decoding();
  const bool is_own = last.timing.is_known() && !last.own_decoding;
  const media::Stream& stream = decoding.streams.front();
  const FrameGrid grid{
      stream.sample_rate, decoding.movie_track ? decoding.movie_track->timescale : last_timescale(track),
      media::silent_frame_of(stream, decoding.movie_track).value_or(media::SilentFrame()).samples};
  if (grid.timescale == 0 || grid.sample_rate == 0 || grid.sample_rate > kHighestSampleRate ||
      spot.duration > 2 * timeline::kLongestTarget)
    return std::nullopt;
  // Sums of these must not overflow.
  const auto is_sane = [](std::int64_t ticks) { return media::rescale(ticks, 1, 1) == ticks; };
  if (!is_sane(last.timing.start) || (decoding.movie_track && !is_sane(decoding.movie_track->edit_offset)))
    return std::nullopt;

  Duration from = spot.start;
  std::int64_t start = 0;
  // After a hole, sound may have got in that is not on the pictures' clock.
  const std::optional<Duration> pictured =
      spot.period.resumes_at ? timestamp_by_others(context, spot, true) : std::nullopt;
  const Duration own = last.timing.start_time() + (spot.start - last.placement.start);
  const bool has_parted = pictured && std::chrono::abs(*pictured - own) > media::kLongestStep;
  if (is_own && !has_parted && last.timing.length > 0 &&
      last.placement.discontinuity_sequence == spot.period.id) {
    if (std::chrono::abs(from - end_of(last)) <= media::kLongestStep) from = end_of(last);
    start = last.timing.start + last.timing.length + grid.ticks_between(end_of(last), from);
  } else if (const auto timestamp = pictured ? pictured : timestamp_by_others(context, spot, false)) {
    start = media::rescale(timestamp->count(), Duration::period::den, grid.timescale);
  } else {
    return std::nullopt;
  }
  const std::int64_t end =
      joined_to_next(context.feed(spot.period.run, spot.path),
                     start + grid.ticks_between(from, spot.start + spot.duration), grid.timescale);
  // A fragment's own time cannot be negative.
  if (decoding.movie_track) start = std::max(start, decoding.movie_track->edit_offset);
  const std::int64_t frame = media::rescale(grid.frame_samples, grid.sample_rate, grid.timescale);
  const std::int64_t length = std::max(end - start, frame);
  if (!std::in_range<std::uint32_t>(length)) return std::nullopt;
  return timeline::silence_after(last, {start, static_cast<std::uint32_t>(length), grid.timescale});
}

bool awaits_timestamps(const Context& context, const Spot& spot, const Pending& gap) {
  const Track* own = find(context.program.tracks, spot.path);
  return own != nullptr && timeline::takes_silence(context.slots(*own).newest()) &&
         !context.role(spot.period.run, spot.path).is_main && !timestamp_by_others(context, spot, false) &&
         !context.reached(gap.since + kTimeout);
}

}  // namespace tidewave::ingest::sequencer
