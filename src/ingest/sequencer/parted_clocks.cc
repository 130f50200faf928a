#include "ingest/sequencer/parted_clocks.h"

#include <algorithm>
#include <vector>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/run_time.h"

namespace tidewave::ingest::sequencer {
namespace {

const Period* open_period_of(const Context& context, RunId run) {
  const std::vector<Period>& periods = context.program.periods;
  return periods.empty() || periods.back().run != run ? nullptr : &periods.back();
}

std::vector<const Slot*> newest_pictures(const Context& context, RunId run) {
  std::vector<const Slot*> slots;
  for (const auto& [path, track] : context.program.tracks) {
    const InputPlaylist* feed = context.feed(run, path);
    if (feed != nullptr && feed->kind == media::Kind::kVideo) slots.push_back(&context.slots(track).newest());
  }
  return slots;
}

// Where a clock puts the entry, if it read `timestamp` at `start`.
Duration start_on_clock(Duration start, std::optional<Duration> timestamp, const SegmentTimes& mark) {
  return start + clock_distance({.timestamp = timestamp}, mark).value_or(0s);
}

// The latest that any variant's clock gives. None if one has yet to come, as it may have had no hole.
std::optional<Duration> start_by_pictures(const Context& context, const Period& period,
                                          const SegmentTimes& mark) {
  std::optional<Duration> latest;
  for (const Slot* slot : newest_pictures(context, period.run)) {
    if (slot->placement.discontinuity_sequence != period.id) return std::nullopt;
    if (slot->timing.is_known())
      latest = std::max(
          latest, std::optional(start_on_clock(slot->placement.start, slot->timing.start_time(), mark)));
  }
  return latest;
}

// Whether an earlier entry is about to begin a period, which this one belongs to.
bool follows_pending_tag(const InputPlaylist& feed, Sequence sequence) {
  return std::any_of(feed.pending.begin(), feed.pending.lower_bound(sequence),
                     [](const auto& each) { return each.second.entry.discontinuity; });
}

}  // namespace

std::optional<Duration> start_of_parted_sound(const Context& context, RunId run, const InputPlaylist& feed,
                                              const Step& step) {
  const Period* period = open_period_of(context, run);
  if (feed.kind != media::Kind::kAudio || period == nullptr || !period->resumes_at ||
      step.to + kTolerance < period->start || follows_pending_tag(feed, step.mark.sequence))
    return std::nullopt;
  const std::optional<Duration> by_pictures = start_by_pictures(context, *period, step.mark);
  // Sound that was only held up comes into step there, as it catches up.
  if (by_pictures && *by_pictures + media::kLongestStep < step.from) return by_pictures;
  // Sound that is ahead must not wait for its timestamps' turn, as it would then be heard so much too late.
  const Duration by_period = start_on_clock(period->start, period->resumes_at, step.mark);
  const bool is_ahead = std::min(by_period, by_pictures.value_or(by_period)) > step.to + kMostLag;
  return is_ahead ? std::optional(period->start - kLongestFill) : std::nullopt;
}

std::optional<Duration> start_of_parted_pictures(const Context& context, RunId run, const InputPlaylist& feed,
                                                 const SegmentTimes& last, const Step& step) {
  const Period* period = open_period_of(context, run);
  if (feed.kind != media::Kind::kVideo || period == nullptr || !feed.done ||
      last.sequence != feed.done->sequence || feed.fates.rbegin()->second != Fate::kPassed ||
      !is_out_of_reach(feed, last, context.live_edge()))
    return std::nullopt;
  // Another variant has resumed.
  if (period->resumes_at && step.to < period->start) {
    const Duration start = start_on_clock(period->start, period->resumes_at, step.mark);
    if (start + kTolerance >= period->start && start > step.to + kMostLag) return start;
  }
  // A backlog comes faster than real time.
  const bool stays_behind =
      (step.mark.sequence - feed.fates.rbegin()->first) * last.duration > kLongestAwaited &&
      step.mark.made - last.made + kTolerance >= step.mark.duration;
  const auto is_given_up = [](const Slot* slot) { return slot->kind == Slot::Kind::kGap; };
  return stays_behind && std::ranges::all_of(newest_pictures(context, run), is_given_up)
             ? std::optional(context.live_edge())
             : std::nullopt;
}

}  // namespace tidewave::ingest::sequencer
