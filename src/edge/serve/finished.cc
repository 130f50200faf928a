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

bool outlasts(const timeline::Event& event, const timeline::TimeRange& range, timeline::StreamClock time) {
  std::optional<timeline::StreamClock> first;
  for (timeline::TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    if (const auto added = first_added(event, id, range)) first = std::min(first.value_or(*added), *added);
  }
  return first && time < *first + std::max(event.policy.retention, event.policy.listed_span(true));
}

// Whether no release can add to the range's playlist.
bool is_listed(const timeline::Event& event, const PlaylistId& id, const manifest::PlaylistVersion& version) {
  const auto clip =
      version.ended || id.is_dash || !id.range ? std::nullopt : unsealed_clip_of(event, *id.range);
  return !clip || clip->tracks[id.track].settled_by <= version.next;
}

}  // namespace

bool is_finished(const timeline::State& state, const PlaylistId& id, timeline::StreamClock latest) {
  const timeline::Event* event = state.event(id.channel, id.event);
  if (event == nullptr || !event->master) return false;
  const auto version = manifest::playlist_version(*event, id.view(state));
  if (!version || !id.range) return version && version->ended;

  return progress_of(*event, *id.range) == timeline::Progress::kOver && is_listed(*event, id, *version) &&
         outlasts(*event, *id.range, latest);
}

bool is_finished_master(const timeline::State& state, const PlaylistId& asked, timeline::StreamClock latest) {
  const timeline::Event* event = open_event(state, asked);
  if (event == nullptr) return false;
  PlaylistId id = asked;
  if (!fit_range(state, *event, id, false) || !id.range) return event->ended.has_value();
  return id.is_replay && outlasts(*event, *id.range, latest);
}

}  // namespace tidewave::edge
