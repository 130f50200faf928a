#include "ingest/sequencer/holes.h"

#include <algorithm>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/run_time.h"

namespace tidewave::ingest::sequencer {
namespace {

using media::kLongestStep;

// Only fMP4 states each sample's duration. In MPEG-TS the last frame's is a guess, and packed audio has no
// times that could hold a hole.
Duration true_length(Duration stated, const Segment& segment) {
  const media::Lengths& read = segment.lengths;
  const bool is_mp4 = segment.object.format == timeline::Format::kMp4;
  if (stated == 0s || read.lead == 0s || (!is_mp4 && segment.object.format != timeline::Format::kTs))
    return stated;
  const Duration nearest = std::clamp(stated, read.lead, std::max(read.lead, read.longest));
  if (nearest > stated + kLongestStep && read.may_hide_hole) return stated;
  const Duration error = is_mp4 ? kTolerance : kLongestStep;
  return std::chrono::abs(nearest - stated) > error
             ? std::min(nearest, std::max(stated, timeline::kLongestTarget))
             : stated;
}

// Whether a picture is long while another feed's sound, on the same clock, plays on.
bool stands_still(const Feeds& feeds, const InputPlaylist& feed, const Segment& segment) {
  const Duration hole = segment.timing.duration() - segment.lengths.lead;
  if (feed.kind != media::Kind::kVideo || hole == 0s || !feed.done || !feed.is_done_placed) return false;
  const auto placed = [&](const SegmentTimes& mark) {
    return timestamp_distance(*feed.done, mark).value_or(-kLongestAwaited) + feed.done->start;
  };
  SegmentTimes own = *feed.done;
  own.timestamp = segment.timing.start_time();
  return std::ranges::any_of(feeds, [&](const auto& each) {
    const std::optional<SegmentTimes> sound =
        each.second.kind == media::Kind::kAudio ? newest_mark(each.second) : std::nullopt;
    return sound && agree(placed(*sound), sound->start) &&
           sound->end() >= placed(own) + segment.lengths.lead + hole / 2;
  });
}

// What one witness says of where the entry after a step begins.
struct Testimony {
  Duration start{};
  bool is_final = true;  // If not, its next entry may say otherwise.
};

// Its entries, and the next if that waits after a step of its own: as if run time left all of that out.
std::vector<SegmentTimes> marks_with_step(const Witness& witness, const SegmentTimes& newest) {
  std::vector<SegmentTimes> marks = witness.marks;
  if (const Pending* next = find(witness.feed->pending, newest.sequence + 1);
      next != nullptr && next->segment) {
    marks.push_back(mark_of(newest.sequence + 1, *next));
    marks.back().start = newest.end();
  }
  return marks;
}

Testimony testimony_of(const Witness& witness, const Step& step) {
  const InputPlaylist& feed = *witness.feed;
  const std::optional<SegmentTimes> newest = newest_mark(feed);
  if (!newest || newest->end() + feed.promised + kLongestAwaited < step.from) return {step.from};
  // A hole may lie anywhere in a segment, so the one that tells is the first to begin after it.
  std::optional<std::tuple<bool, Duration, Duration>> best;
  for (const SegmentTimes& other : marks_with_step(witness, *newest)) {
    const std::optional<Duration> distance = timestamp_distance(other, step.mark);
    if (!distance) continue;
    const Duration start = other.start + *distance;
    const bool is_after = *distance <= kTolerance;
    if (start > step.to + kLongestStep || start + kLongestAwaited < step.from ||
        (is_after && other.end() <= step.from))
      continue;
    const std::tuple rank(!is_after, std::chrono::abs(*distance), start);
    if (!best || rank < *best) best = rank;
  }
  if (!best) {
    // It shares no clock, so only its lengths can tell.
    const bool went_on = newest->end() > (step.from + step.to) / 2;
    return {went_on ? step.to : step.from, went_on || feed.ended || feed.kind == media::Kind::kSubtitles};
  }
  const auto [is_before, distance, start] = *best;
  if (start + kLongestStep / 2 < step.to) return {std::max(start, step.from)};
  if (!is_before) return {step.to};
  // It has shown no step so far, but its newest entry may foretell one.
  if (const auto [sequence, hole] = feed.foretold; sequence == newest->sequence && hole > 0s)
    return {agree(step.to - hole, step.from) ? step.from : std::max(step.to - hole, step.from)};
  const bool went_on = newest->end() + kTolerance >= step.to || newest->start > step.from + kLongestStep;
  return {went_on ? step.to : step.from, feed.ended.has_value()};
}

}  // namespace

bool take_true_length(const Feeds& feeds, InputPlaylist& feed, Sequence sequence, Segment& segment) {
  Duration& length = feed.pending.at(sequence).entry.duration;
  const Duration own = true_length(length, segment);
  if (own != length && stands_still(feeds, feed, segment)) return true;
  if (const Duration hole = std::max(length, segment.timing.duration()) - own;
      own > 0s && hole > kLongestStep)
    feed.foretold = {sequence, hole};
  if (own != length) {
    if (length >= feed.usual) feed.usual = std::max(own, std::min(feed.usual, feed.target));
    feed.overstated[sequence] = std::exchange(length, own) - own;
  }
  if (length == 0s || segment.timing.duration() <= length + kLongestStep / 2) return true;
  segment.timing.length = media::rescale(length.count(), Duration::period::den, segment.timing.timescale);
  return segment.object.format != timeline::Format::kMp4;
}

std::optional<Duration> start_after_step(const Context& context, const InputPlaylist& feed, const Step& step,
                                         std::span<const Witness> witnesses) {
  Duration certain = step.from;
  Duration likely = step.from;
  std::optional<StreamClock> awaited;
  for (const Witness& witness : witnesses) {
    const Testimony said = testimony_of(witness, step);
    likely = std::max(likely, said.start);
    if (said.is_final) {
      certain = std::max(certain, said.start);
      continue;
    }
    // A sender works off each rendition's backlog at its own pace.
    const bool is_catching_up = was_in_backlog(feed, step.mark.spooled, step.since);
    awaited =
        std::max({awaited.value_or(step.since), step.since, is_catching_up ? witness.feed->fed : kLongAgo});
  }
  if (awaited && certain != step.to && !context.reached(*awaited + kTimeout)) return std::nullopt;
  return likely;
}

Duration take_padding(const Context& context, InputPlaylist& feed, Duration step, Duration length) {
  feed.unlisted = std::clamp(feed.unlisted + step, -kLongestStep, kLongestAwaited);
  if (feed.unlisted <= kTolerance) return 0s;
  // Lengths are rounded to the nearest second before they are compared with it (RFC 8216, 4.3.3.1).
  const Duration room = context.event()->policy.target_duration * 1s + 490ms - length;
  const Duration padding =
      std::chrono::floor<std::chrono::milliseconds>(std::clamp<Duration>(room, 0s, feed.unlisted));
  feed.unlisted -= padding;
  return padding;
}

}  // namespace tidewave::ingest::sequencer
