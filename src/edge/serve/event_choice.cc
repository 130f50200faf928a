#include "edge/serve/event_choice.h"

#include <algorithm>

#include "edge/serve/route.h"
#include "hls/date.h"
#include "timeline/archive.h"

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

TimeRange times_of_all(const Event& event) {
  TimeRange all{WallTime::max(), WallTime()};
  for (timeline::TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    if (const auto times = times_of(event, id))
      all = {std::min(all.start, times->start), std::max(all.end, times->end)};
  }
  return {std::min(all.start, all.end), all.end};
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
    TimeRange times = times_of_all(*event);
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
    if (const TimeRange times = times_of_all(*event); times.end - times.start >= kShortestProgram)
      last_program = last;
  }
  return last_program != nullptr ? last_program : last;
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
  TimeRange times = times_of_all(event);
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
    const TimeRange times = times_of_all(*other);
    if (other->id == event.id || !other->master || overlap(times, range) <= 0s) continue;
    lines += fmt::format("{}{:.3f} {:.3f}\n", kOtherEvent,
                         to_seconds(std::max(times.start, range.start).time_since_epoch()),
                         to_seconds(std::min(times.end, range.end).time_since_epoch()));
  }
  return lines;
}

void fit_range(const Event& event, PlaylistId& where) {
  if (!where.range) return;
  const TimeRange times = times_of_all(event);
  TimeRange& range = *where.range;
  where.is_replay = event.ended || range.end <= times.end;
  // A playlist that goes on must be long enough for a player to start.
  if (!where.is_replay) range.start = std::min(range.start, times.end - event.policy.effective_hold_back());
  range.start =
      std::chrono::floor<std::chrono::milliseconds>(std::max({range.start, times.start, WallTime()}));
  range.end = std::min(range.end, range.start + TimeRange::kLongest);
}

std::shared_ptr<const timeline::Master> master_for(const Event& event, const PlaylistId& where) {
  auto offered = manifest::offered_master(event, where.rewind);
  if (!where.range) return offered;
  const auto is_absent = [&](timeline::TrackId track) {
    return overlap(times_of(event, track).value_or(TimeRange()), *where.range) <= 0s;
  };
  // Renditions that joined later have nothing in the range.
  auto master = std::make_shared<timeline::Master>(*offered);
  if (!std::ranges::all_of(master->variants, is_absent, &timeline::Variant::track))
    std::erase_if(master->variants,
                  [&](const timeline::Variant& variant) { return is_absent(variant.track); });
  std::erase_if(master->alternatives,
                [&](const timeline::Alternative& each) { return each.track && is_absent(*each.track); });
  for (timeline::Variant& variant : master->variants) {
    std::erase_if(variant.groups, [&](const auto& group) {
      const auto is_member = [&](const timeline::Alternative& each) {
        return each.type == group.first && each.group == group.second;
      };
      return std::ranges::any_of(offered->alternatives, is_member) &&
             std::ranges::none_of(master->alternatives, is_member);
    });
  }
  std::erase_if(master->lines, [](const std::string& line) { return line.starts_with("#EXT-X-START:"); });
  master->lines.emplace_back(manifest::kStartAtFirstSegment);
  return master;
}

}  // namespace tidewave::edge
