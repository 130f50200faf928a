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

// Whether a picture is long while another feed's sound, on the same clock, plays on with no such hole.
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
    const auto [holed, its_hole] = each.second.foretold;
    if (sound && sound->sequence == holed && agree(its_hole, hole)) return false;
    return sound && agree(placed(*sound), sound->start) &&
           sound->end() >= placed(own) + segment.lengths.lead + hole / 2;
  });
}

void correct_length(InputPlaylist& feed, Sequence sequence, Duration own) {
  Duration& length = feed.pending.at(sequence).entry.duration;
  if (length >= feed.usual) feed.usual = std::max(own, std::min(feed.usual, feed.target));
  feed.overstated[sequence] = std::exchange(length, own) - own;
}

// None unless the entry is pending, or is the last to have left.
std::optional<Duration> length_of_entry(const InputPlaylist& feed, Sequence sequence) {
  if (const Pending* pending = find(feed.pending, sequence)) return pending->entry.duration;
  return feed.done && feed.done->sequence == sequence ? std::optional(feed.done->duration) : std::nullopt;
}

// What one witness says of where the entry after a step begins.
struct Testimony {
  Duration start{};
  bool is_final = true;         // If not, its next entry may say otherwise.
  bool has_reached_it = false;  // It has an entry of that time, by their timestamps.
};

// Its next entry, if that has come but has no place yet.
const Pending* unplaced_entry(const InputPlaylist& feed, const SegmentTimes& newest) {
  const Pending* next = find(feed.pending, newest.sequence + 1);
  return next != nullptr && next->segment ? next : nullptr;
}

// Feeds are placed one by one, so a witness may have entries that only await their turn. This adds those to
// `marks`, and gives the newest of all. An unplaced entry after that waits at a step of its own.
SegmentTimes run_on(const InputPlaylist& feed, SegmentTimes newest, std::vector<SegmentTimes>& marks) {
  while (const Pending* next = unplaced_entry(feed, newest)) {
    SegmentTimes mark = mark_of(newest.sequence + 1, *next);
    const std::optional<Duration> distance = timestamp_distance(newest, mark);
    if (!distance || std::chrono::abs(*distance - newest.duration) > kLongestStep) break;
    mark.start = newest.start + *distance;
    newest = marks.emplace_back(mark);
  }
  return newest;
}

// The entry after its newest, if that waits or is foretold: as if run time left all of its step out.
std::optional<SegmentTimes> mark_after_step(const InputPlaylist& feed, const SegmentTimes& newest,
                                            const Pending* waiting) {
  if (waiting != nullptr) {
    SegmentTimes mark = mark_of(newest.sequence + 1, *waiting);
    mark.start = newest.end();
    return mark;
  }
  const auto [sequence, hole] = feed.foretold;
  if (sequence != newest.sequence || hole <= 0s || !newest.timestamp) return std::nullopt;
  return SegmentTimes{.start = newest.end(),
                      .timestamp = *newest.timestamp + newest.duration + hole,
                      .discontinuity_sequence = newest.discontinuity_sequence};
}

// A witness's entry, and how much later the one after the step begins by their timestamps.
struct Neighbour {
  SegmentTimes mark;
  Duration distance{};

  Duration start() const { return mark.start + distance; }
  bool reaches_it() const { return distance <= mark.duration + kTolerance; }
};

// The nearest that begin before it and after it.
std::array<std::optional<Neighbour>, 2> neighbours_of(const Step& step,
                                                      const std::vector<SegmentTimes>& marks) {
  std::array<std::optional<Neighbour>, 2> nearest;
  bool was_behind = false;  // Lately, though it may since have skipped other holes than this step.
  for (const SegmentTimes& mark : marks) {
    const std::optional<Duration> distance = timestamp_distance(mark, step.mark);
    if (!distance) continue;
    const Neighbour other{mark, *distance};
    const bool is_after = *distance <= kTolerance;
    was_behind |= !is_after && mark.start <= step.from && step.from <= mark.end() + kLongestStep;
    if (other.start() > step.to + kLongestStep || (is_after ? mark.duration > 0s && mark.end() <= step.from
                                                            : other.start() + kLongestAwaited < step.from))
      continue;
    const auto rank = [](const Neighbour& each) {
      return std::pair(std::chrono::abs(each.distance), each.start());
    };
    std::optional<Neighbour>& best = nearest[is_after ? 1 : 0];
    if (!best || rank(other) < rank(*best)) best = other;
  }
  // One so far ahead has another clock, unless an earlier one shows that it has had a further step.
  if (!nearest[0] && !was_behind && nearest[1] && nearest[1]->start() + kLongestAwaited < step.from)
    return {};
  return nearest;
}

// Whether the entry ends before a hole within the witness's segment. If that does not say where its hole is,
// the sign is that the clock from after it would put the entry too early.
bool precedes_hole(const Step& step, const Neighbour& before, const Neighbour& after) {
  const SegmentTimes& holed = before.mark;
  return before.distance + step.mark.duration <
             std::max<Duration>(holed.duration - holed.after_hole, 0s) + kLongestStep / 2 &&
         (holed.after_hole > 0s || after.start() + 2 * kTolerance < std::max(step.from, holed.start));
}

Testimony testimony_of(const Witness& witness, const Step& step, bool is_of_video) {
  const InputPlaylist& feed = *witness.feed;
  std::vector<SegmentTimes> marks = witness.marks;
  std::optional<SegmentTimes> newest = newest_mark(feed);
  if (newest) newest = run_on(feed, *newest, marks);
  if (!newest || newest->end() + feed.promised + kLongestAwaited < step.from) return {step.from};
  // Sound that waits will go by the video's clock, so the video must not wait for it in turn. Its step may be
  // a silence, and counts only as far as its last segment has shown a hole.
  const Pending* waiting = unplaced_entry(feed, *newest);
  const bool follows = is_of_video && feed.kind == media::Kind::kAudio && waiting != nullptr;
  const bool is_over = follows || feed.ended;
  if (const auto next = mark_after_step(feed, *newest, follows ? nullptr : waiting)) marks.push_back(*next);
  const auto [before, after] = neighbours_of(step, marks);
  const auto by = [&](const Neighbour& other) {
    const bool has_skipped = other.start() + kLongestStep / 2 < step.to;
    return !has_skipped ? step.to
           : other.mark.duration == 0s && agree(other.start(), step.from)
               ? step.from
               : std::max(other.start(), step.from);
  };
  // A hole may lie anywhere in a segment, so the one that tells is the first to begin after it.
  if (after && before && precedes_hole(step, *before, *after)) return {by(*before)};
  // If it lies between two holes of one segment, neither clock is its own. It is no earlier than that
  // segment.
  if (after) return {std::max(by(*after), before ? std::min(before->mark.start, by(*before)) : step.from)};
  if (!before) {
    // It shares no clock, so only its lengths can tell.
    const bool went_on = newest->end() > (step.from + step.to) / 2;
    return {went_on ? step.to : step.from, went_on || is_over || feed.kind == media::Kind::kSubtitles};
  }
  // Sound that waits at a step has not had the time beyond it, whatever it has skipped before.
  if (follows && by(*before) != step.to && by(*before) > std::max(step.from, newest->end()) + kLongestStep)
    return {std::max(step.from, newest->end())};
  // Until it has come that far, it may show another hole.
  if (by(*before) != step.to) return {by(*before), before->reaches_it() || is_over};
  const bool went_on = std::max(newest->end(), before->mark.end()) + kTolerance >= step.to ||
                       newest->start > step.from + kLongestStep;
  return {went_on ? step.to : step.from, is_over, before->reaches_it()};
}

}  // namespace

void measure_lone_picture(const Context& context, std::string_view path, const InputPlaylist& feed,
                          Duration stated, Segment& segment) {
  const Track* track = find(context.program.tracks, path);
  if (track == nullptr || feed.kind != media::Kind::kVideo ||
      segment.object.format != timeline::Format::kTs || !segment.timing.is_known() ||
      segment.timing.length > 0 || !segment.lengths.may_hide_hole ||
      stated <= context.event()->policy.target_duration * 1s + kLongestStep)
    return;
  const timeline::Track& slots = context.slots(*track);
  Number last = slots.next - 1;
  while (slots.has(last) && slots.at(last).kind != Slot::Kind::kSegment) --last;
  if (!slots.has(last) || slots.at(last).timing.duration() <= kTolerance) return;
  segment.lengths.lead = kTolerance;
  segment.timing.length = media::rescale(stated.count(), Duration::period::den, segment.timing.timescale);
}

bool take_true_length(const Feeds& feeds, InputPlaylist& feed, Sequence sequence, Segment& segment) {
  PlaylistEntry& entry = feed.pending.at(sequence).entry;
  Duration& length = entry.duration;
  const Duration own = true_length(length, segment);
  // What its playlist states beyond its samples is a hole after the last of them. The longer hole counts.
  if (const Duration inner = segment.timing.duration() - segment.lengths.lead;
      inner > 0s && length - segment.timing.duration() < inner)
    entry.after_hole = segment.lengths.after_hole;
  // Variants must agree, though sound may have come since the first of them.
  const auto has_shown_hole = [&](const auto& each) {
    const auto [its, hole] = each.second.foretold;
    return each.second.kind == media::Kind::kVideo && its == sequence && hole > 0s &&
           agree(hole, std::max(length, segment.timing.duration()) - own);
  };
  if (own != length && std::ranges::none_of(feeds, has_shown_hole) && stands_still(feeds, feed, segment))
    return true;
  // With reordered pictures, a packager may count a hole that ends at its first one.
  const bool follows_its_hole = std::chrono::abs(entry.after_hole - segment.timing.duration()) <= 1ms;
  if (const Duration hole = std::max(length, segment.timing.duration()) - own;
      own > 0s && hole > kLongestStep && !follows_its_hole)
    feed.foretold = {sequence, hole};
  if (own != length) correct_length(feed, sequence, own);
  if (length == 0s || segment.timing.duration() <= length + kLongestStep / 2) return true;
  segment.timing.length = media::rescale(length.count(), Duration::period::den, segment.timing.timescale);
  return segment.object.format != timeline::Format::kMp4;
}

bool correct_subtitles(const Context& context, const Feeds& feeds, InputPlaylist& feed, Sequence sequence) {
  const Pending& own = feed.pending.at(sequence);
  const Duration stated = own.entry.duration;
  const std::optional<Duration> before = length_of_entry(feed, sequence - 1);
  if (own.entry.format != timeline::Format::kVtt || feed.overstated.contains(sequence) || !before ||
      stated <= *before + kLongestStep)
    return true;
  bool awaits_pictures = false;
  for (const auto& [path, video] : feeds) {
    if (video.kind != media::Kind::kVideo) continue;
    // Without its slot, only its usual length tells what was left of an entry that others have followed.
    if (const Duration* hole = find(video.overstated, sequence);
        hole != nullptr && *hole > kLongestStep && *hole < stated) {
      const std::optional<Duration> left = length_of_entry(video, sequence);
      if (left ? !agree(*left + *hole, stated) : stated - *hole > video.usual + kTolerance) continue;
      correct_length(feed, sequence, stated - *hole);
      return true;
    }
    const Pending* same = find(video.pending, sequence);
    const std::optional<Duration> its_before = length_of_entry(video, sequence - 1);
    awaits_pictures |= its_before && agree(*its_before, *before) && (same == nullptr || !same->is_whole());
  }
  return !awaits_pictures || context.reached(own.since + kTimeout);
}

// A packager ends such a segment when the next one begins, so its first picture came as the one before ended.
Pause pause_within(const InputPlaylist& feed, const timeline::AirClock& clock) {
  if (!feed.done) return {};
  const auto& [sequence, pending] = *feed.pending.begin();
  const Duration* hole = find(feed.overstated, sequence);
  if (hole == nullptr || *hole <= kLongestStep || feed.done->sequence + 1 != sequence) return {};
  const Duration passed = pending.sender && feed.done->sender ? pending.sender->had - feed.done->sender->had
                                                              : pending.made - feed.done->made;
  // A hole in its first few frames holds up the one before too.
  // If that has a step of its own, it may be late for either. Then the place of this one's hole tells.
  constexpr Duration kFirstFrames = 200ms;
  const Duration* before = find(feed.overstated, sequence - 1);
  const bool is_later = before != nullptr && *before > kLongestStep && pending.entry.after_hole > 0s &&
                        pending.entry.after_hole + kFirstFrames < pending.entry.duration;
  const Duration held = clock.is_steady || is_later ? 0s : std::max<Duration>(clock.lateness, 0s);
  const Duration pause = std::min(held + passed - pending.entry.duration, *hole);
  return pause > kLongestStep / 2 ? Pause{pause, held == 0s && pause + kLongestStep < *hole} : Pause();
}

std::optional<Duration> start_after_step(const Context& context, const InputPlaylist& feed, const Step& step,
                                         std::span<const Witness> witnesses) {
  Duration certain = step.from;
  Duration likely = step.from;
  std::optional<StreamClock> awaited;
  // Without pictures few can play, so sound loses little by waiting until some have come that far.
  std::optional<bool> awaits_pictures;
  for (const Witness& witness : witnesses) {
    const Testimony said = testimony_of(witness, step, feed.kind == media::Kind::kVideo);
    if (feed.kind == media::Kind::kAudio && witness.feed->kind == media::Kind::kVideo)
      awaits_pictures = awaits_pictures.value_or(true) && !said.is_final && !said.has_reached_it;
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
  const Duration patience = awaits_pictures.value_or(false) ? kMostLag : kTimeout;
  if (awaited && certain != step.to && !context.reached(*awaited + patience)) return std::nullopt;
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
