#include "edge/serve/finished.h"

#include <algorithm>

#include "edge/serve/event_choice.h"

namespace tidewave::edge {
namespace {

// The time from which the first page or slot that has a part of the range counts towards its expiry.
std::optional<timeline::StreamClock> first_added(const timeline::Event& event, timeline::TrackId id,
                                                 const timeline::TimeRange& range) {
  for (const timeline::PageRef& page : event.pages()) {
    if (id < page.tracks.size() && page.tracks[id].earliest < range.end &&
        page.tracks[id].latest > range.start)
      return page.added;
  }
  const timeline::Track& track = *event.tracks[id];
  for (timeline::Number number = track.first; number < track.next; ++number) {
    const timeline::Slot& slot = track.at(number);
    if (slot.time() && slot.time() < range.end && slot.end_time() > range.start) return slot.added;
  }
  return std::nullopt;
}

}  // namespace

bool is_finished(const timeline::State& state, const PlaylistId& id, timeline::StreamClock latest) {
  const timeline::Event* event = state.event(id.channel, id.event);
  if (event == nullptr || !event->master) return false;
  const auto version = manifest::playlist_version(*event, id.view(state));
  if (!version || !id.range) return version && version->ended;

  const timeline::Track& track = *event->tracks[id.track];
  const timeline::Number last = version->next - 1;
  const bool has_end = version->ended || (track.has(last) && track.at(last).end_time() >= id.range->end);
  const auto added = first_added(*event, id.track, *id.range);
  return has_end && added &&
         latest < *added + std::max(event->policy.retention, event->policy.listed_span(true));
}

bool is_finished_master(const timeline::State& state, const PlaylistId& asked, timeline::StreamClock latest) {
  const timeline::Event* event = open_event(state, asked);
  if (event == nullptr) return false;
  PlaylistId id = asked;
  id.event = event->id;
  fit_range(*event, id);
  return std::ranges::all_of(master_for(*event, id)->variants, [&](const timeline::Variant& variant) {
    id.track = variant.track;
    return is_finished(state, id, latest);
  });
}

}  // namespace tidewave::edge
