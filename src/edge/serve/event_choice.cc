#include "edge/serve/event_choice.h"

#include <algorithm>

#include "edge/serve/route.h"
#include "hls/date.h"
#include "timeline/expiry.h"

namespace tidewave::edge {
namespace {

using timeline::Event;
using timeline::TimeRange;

// The present is later than a live event's newest segment, and clocks differ.
constexpr Duration kMostAheadOfLive = 1min;

Result<std::optional<WallTime>> read_time(const http::Request& request, std::string_view name) {
  const std::optional<std::string> text = request.decoded_query(name);
  if (!text) return std::nullopt;
  const Result<WallTime> time = hls::parse_time(*text);
  if (!time) return fail("`{}` {}", name, time.error().message);
  return *time;
}

Duration overlap(const TimeRange& one, const TimeRange& other) {
  return std::min(one.end, other.end) - std::max(one.start, other.start);
}

// The one that has the most of the range. A range with no end prefers the one that was on air at its start.
const Event* event_in(const timeline::Channel& channel, const TimeRange& range) {
  const Event* best = nullptr;
  std::pair<bool, Duration> best_fit;
  for (const auto& event : channel.events) {
    if (!event->master || event->policy.rewind_window == 0s) continue;
    TimeRange times = times_of(*event);
    if (!event->ended && range.start >= times.end) times.end += kMostAheadOfLive;
    const std::pair fit(range.end == WallTime::max() && times.start <= range.start, overlap(times, range));
    if (fit.second > 0s && fit >= best_fit) std::tie(best, best_fit) = std::pair(event.get(), fit);
  }
  return best;
}

const Event* previous_event(const timeline::Channel& channel) {
  const Event* last = nullptr;
  const Event* last_program = nullptr;
  for (const auto& event : channel.events) {
    if (!event->ended || !event->master) continue;
    last = event.get();
    if (const TimeRange times = times_of(*event); times.end - times.start >= kShortestProgram)
      last_program = last;
  }
  return last_program != nullptr ? last_program : last;
}

// A player that began earlier would be overtaken by expiry.
WallTime playable_from(const Event& event, const TimeRange& times, timeline::StreamClock now) {
  const timeline::StreamClock horizon = now - playable_for(event.policy);
  const std::vector<WallTime> ends = ends_of_pages(event);
  WallTime from;
  for (std::size_t index = 0; index < ends.size(); ++index) {
    const timeline::StreamClock added = event.pages()[index].added;
    from = std::max(from, ends[index] - std::max<Duration>(added - horizon, 0s));
    if (added > horizon) break;
  }
  return std::min(from, times.end - event.policy.listed_span(true));
}

// Whether its dates have gone far back, as when an encoder with the right time has replaced one that was
// ahead.
bool has_gone_back(const Event& event, const TimeRange& times) {
  const std::vector<WallTime> ends = ends_of_pages(event);
  for (std::size_t index = 0; index < ends.size(); ++index) {
    for (const timeline::Extent& extent : event.pages()[index].tracks) {
      if (extent.latest > ends[index] + timeline::kMostRenditionLag) return true;
    }
  }
  return times.end > live_end_of(event) + timeline::kMostRenditionLag;
}

std::string note_of_expired_events(const timeline::Channel& channel, const Event& event,
                                   const TimeRange& asked) {
  const TimeRange times = times_of(event);
  // Any event that the state had forgotten when this channel began may have been the channel's.
  const WallTime until = std::max(channel.expired_until, std::min(channel.forgotten_until, times.start));
  TimeRange safe = asked;
  if (overlap(asked, {WallTime(), std::min(until, times.start)}) >= 1ms)
    safe.start = std::min(until, times.start);
  if (overlap(asked, {times.end, until}) >= 1ms) safe.end = times.end;
  if (safe.start == asked.start && safe.end == asked.end) return "";
  return fmt::format("{}\n{}{:.3f} {:.3f}\n", kExpiredEvent, kSafeRange,
                     to_seconds(safe.start.time_since_epoch()), to_seconds(safe.end.time_since_epoch()));
}

}  // namespace

Result<std::optional<TimeRange>> read_time_range(const http::Request& request) {
  const auto start = read_time(request, "start");
  const auto end = read_time(request, "end");
  if (!start || !end) return fail(start ? end.error() : start.error());
  if (!*start && !*end) return std::nullopt;
  if (!*start) return fail("`end` needs a `start`");
  const TimeRange range{start->value_or(WallTime()), end->value_or(WallTime::max())};
  if (range.end <= range.start) return fail("`end` must be later than `start`");
  return range;
}

// While a new event is not ready, newcomers are not sent to the old one's end.
const Event* open_event(const timeline::State& state, const PlaylistId& where) {
  const timeline::Channel* channel = state.channel(where.channel);
  if (channel == nullptr) return nullptr;
  if (where.range) return event_in(*channel, *where.range);
  if (where.event == kLastEndedEvent) return previous_event(*channel);
  return channel->newest().master ? &channel->newest() : nullptr;
}

Result<> check_range(const Event& event, const PlaylistId& where) {
  if (!where.range || where.range->end == WallTime::max()) return {};
  TimeRange times = times_of(event);
  if (!event.ended) times.end = WallTime::max();
  if (overlap(times, *where.range) <= TimeRange::kLongest) return {};
  return fail("`end` may be at most {} hours after `start`", TimeRange::kLongest / 1h);
}

std::string other_events(const timeline::State& state, const Event& event, const PlaylistId& where) {
  const timeline::Channel* channel = state.channel(where.channel);
  if (channel == nullptr || !where.range || where.range->end == WallTime::max()) return {};
  const TimeRange range = *where.range;
  std::string lines;
  for (const auto& other : channel->events) {
    const TimeRange times = times_of(*other);
    if (other->id == event.id || !other->master || overlap(times, range) <= 0s) continue;
    lines += fmt::format("{}{:.3f} {:.3f}\n", kOtherEvent,
                         to_seconds(std::max(times.start, range.start).time_since_epoch()),
                         to_seconds(std::min(times.end, range.end).time_since_epoch()));
  }
  return lines;
}

Result<> fit_range(const timeline::State& state, const Event& event, PlaylistId& where, bool is_saved) {
  if (!where.range) return {};
  const TimeRange times = times_of(event);
  TimeRange& range = *where.range;
  const WallTime oldest = std::max(expired_until(event, range),
                                   is_saved ? WallTime() : playable_from(event, times, state.clock()));
  // The earliest time would name the slot that has it, which then is not the event's first.
  const WallTime beginning = times.start - (has_gone_back(event, times) ? 1ms : 0ms);
  // As the playlists' names have them. Rounding must not reach back into what has expired.
  using std::chrono::milliseconds;
  range.start = std::max(std::chrono::floor<milliseconds>(std::max(range.start, beginning)),
                         std::chrono::ceil<milliseconds>(oldest));
  range.end = std::chrono::floor<milliseconds>(std::min(range.end, range.start + TimeRange::kLongest));
  if (range.start >= range.end) return fail("{}", kNothingFromThen);
  where.is_replay = progress_of(event, range) == timeline::Progress::kOver;
  return {};
}

std::string notes_for_saving(const timeline::State& state, const Event& event, const TimeRange& asked,
                             const TimeRange& fitted, const timeline::Clip& clip) {
  std::string lines(kFirstNumbers);
  for (const timeline::Clip::Numbers& numbers : clip.tracks) lines += fmt::format(" {}", numbers.first);
  lines += '\n';
  if (asked.start < expired_until(event, asked))
    lines += fmt::format("{}{:.3f}\n", kExpiredUntil, to_seconds(fitted.start.time_since_epoch()));
  if (const timeline::Channel* channel = state.channel(event.channel))
    lines += note_of_expired_events(*channel, event, asked);
  if (progress_of(event, fitted) == timeline::Progress::kSettling) (lines += kStillSettling) += '\n';
  return lines;
}

}  // namespace tidewave::edge
