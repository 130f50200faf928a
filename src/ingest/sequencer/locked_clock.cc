#include "ingest/sequencer/locked_clock.h"

#include <algorithm>

#include "ingest/sequencer/feeds.h"
#include "ingest/sequencer/run_time.h"

namespace tidewave::ingest::sequencer {
namespace {

// A standby's entry, and how much later it begins than the last one on air.
struct Counterpart {
  SegmentTimes mark;
  Duration ahead{};
};

// Where one clock puts the live edge.
struct LockedEdge {
  Duration at{};
  bool fits_cuts = false;  // By this clock, both encoders cut at the same frames.
  Duration lag{};          // By this clock, one of them makes each frame so much later than the other.
};

// When its sender had the entry, less its length.
StreamClock began(const SegmentTimes& mark) {
  return std::min(mark.made, mark.spooled) - mark.duration;
}

// Those of the feed's entries that the clock puts near `shown`, in order.
std::vector<Counterpart> counterparts_of(const SegmentTimes& shown, const InputPlaylist& feed,
                                         SharedClock clock) {
  std::vector<Counterpart> all;
  const auto add = [&](const SegmentTimes& mark) {
    const std::optional<Duration> ahead = clock(shown, mark);
    if (ahead && std::chrono::abs(*ahead) <= 2 * kMostLag) all.push_back({mark, *ahead});
  };
  if (feed.done && feed.is_done_placed) add(*feed.done);
  for (const auto& [sequence, pending] : feed.pending) {
    if (pending.start) add(mark_of(sequence, pending));
  }
  return all;
}

// The live edge is `rest` after the start of `shown`. Run time leaves holes out and clocks do not, so only
// the nearest entry can be trusted to have none between.
std::optional<LockedEdge> edge_by(SharedClock clock, const SegmentTimes& shown, Duration rest,
                                  const InputPlaylist& feed) {
  const std::vector<Counterpart> all = counterparts_of(shown, feed, clock);
  // Each ad may begin the timestamps again.
  const auto nearest = std::ranges::min_element(all, {}, [&](const Counterpart& each) {
    return std::tuple(each.ahead > kTolerance, std::max(std::chrono::abs(each.ahead), kTolerance),
                      std::chrono::abs(each.mark.made - shown.made));
  });
  if (nearest == all.end()) return std::nullopt;
  const Duration lag = std::chrono::abs(began(nearest->mark) - began(shown) - nearest->ahead);
  if (agree(nearest->ahead, 0s)) return LockedEdge{nearest->mark.start + rest, true, lag};
  Duration at = nearest->mark.start - nearest->ahead + rest;
  // The standby has lost that time, and goes on with what follows it.
  if (const auto next = std::next(nearest); next != all.end() && next->ahead > nearest->ahead)
    at = std::min(at, next->mark.start + std::max<Duration>(rest - next->ahead, 0s));
  const Duration length = std::max(shown.duration, kTolerance);
  const Duration beyond_cut = std::chrono::abs(nearest->ahead) % length;
  return LockedEdge{at, agree(beyond_cut, 0s) || agree(beyond_cut, length), lag};
}

// Timestamps that count from each encoder's start, as ffmpeg's do, fit the cuts though they are not shared.
bool begin_alike(const Run& one, const Run& other) {
  const auto apart = one.first && other.first ? by_timestamps(*one.first, *other.first) : std::nullopt;
  return apart && std::chrono::abs(*apart) <= media::kLongestStep;
}

}  // namespace

std::optional<Duration> locked_edge(const Context& context, const Run& standby) {
  std::optional<std::pair<Duration, Duration>> best;  // From the variant that has come furthest on air.
  for (const auto& [path, feed] : context.state.feeds.at(standby.start.id)) {
    const InputPlaylist* on_air = context.feed(context.program.air, path);
    if (on_air == nullptr || !on_air->done || !on_air->is_done_placed ||
        !context.role(standby.start.id, path).is_main)
      continue;
    const Duration rest = context.live_edge(true) - on_air->done->start;
    const std::optional<LockedEdge> stamped = edge_by(by_timestamps, *on_air->done, rest, feed);
    const std::optional<LockedEdge> dated = edge_by(by_dates, *on_air->done, rest, feed);
    // Each encoder's own dates may fit the cuts by chance. The arrivals then show which clock is off.
    const bool goes_by_dates =
        !stamped ||
        (dated && dated->fits_cuts &&
         (!stamped->fits_cuts || (begin_alike(*context.air(), standby) && dated->lag < stamped->lag)));
    const std::optional<LockedEdge>& edge = goes_by_dates ? dated : stamped;
    if (edge && (!best || rest < best->first)) best = {rest, edge->at};
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace tidewave::ingest::sequencer
