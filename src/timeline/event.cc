#include "timeline/event.h"

#include <algorithm>
#include <limits>

namespace tidewave::timeline {

std::uint64_t Marker::checksum() const {
  return Digest::of(line).prefix() +
         static_cast<std::uint64_t>(until.value_or(WallTime()).time_since_epoch().count());
}

Duration Policy::effective_hold_back() const {
  return std::max<Duration>(hold_back, 3 * std::chrono::seconds(target_duration));
}

Duration Policy::listed_span(bool rewind) const {
  return std::max({live_window, rewind ? rewind_window : Duration::zero(), effective_hold_back()});
}

const Variant& Master::within(const Variant& variant, std::uint64_t ceiling) const {
  const auto fits = [&](const Variant& candidate) { return ceiling == 0 || candidate.bandwidth <= ceiling; };
  if (fits(variant)) return variant;
  const Variant* best = &variant;
  for (const Variant& other : variants) {
    if (other.family != variant.family) continue;
    const bool better =
        fits(*best) ? fits(other) && other.bandwidth > best->bandwidth : other.bandwidth < best->bandwidth;
    if (better) best = &other;
  }
  return *best;
}

// As playlists show it, and far enough from the ends of the clock for sums to be safe.
std::optional<WallTime> Slot::time() const {
  const auto bounded = [](WallTime time) {
    return std::clamp(time, WallTime(), WallTime(Duration::max() / 4));
  };
  if (date) return bounded(*date) + Duration(date_rounding);
  return kind == Kind::kGap ? std::nullopt : std::optional(bounded(published) - duration);
}

std::optional<WallTime> Slot::end_time() const {
  const std::optional<WallTime> begin = time();
  return begin ? std::optional(*begin + listed_duration()) : std::nullopt;
}

void Track::for_each_object(const std::function<void(const Object&)>& visit) const {
  const Decoding* visited = nullptr;
  for (Number number = first; number < next; ++number) {
    const Slot& slot = at(number);
    if (slot.kind == Slot::Kind::kSegment) visit(slot.object);
    if (slot.decoding && slot.decoding.get() != visited) slot.decoding->for_each_object(visit);
    if (slot.own_decoding) slot.own_decoding->for_each_object(visit);
    visited = slot.decoding.get();
  }
  for (const auto& segment : parts) {
    if (segment->has_lapsed) continue;
    for (const Part& part : segment->parts) visit(part.object);
  }
}

Number Event::frontier() const {
  Number frontier = 0;
  for (const auto& track : tracks) frontier = std::max(frontier, track->next);
  return frontier;
}

bool Event::breaks_before(TrackId track, Number number) const {
  return tracks[track]->has(number) && tracks[track]->at(number).breaks;
}

std::uint64_t Event::discontinuities_before(TrackId track, Number first) const {
  if (!tracks[track]->has(first)) return 0;
  const Slot& slot = tracks[track]->at(first);
  return slot.placement.discontinuity_sequence - (slot.breaks ? 1 : 0);
}

Number Event::oldest_number(TrackId track) const {
  for (const PageRef& page : pages()) {
    if (track < page.tracks.size()) return page.tracks[track].first;
  }
  return tracks[track]->first;
}

Position Event::oldest_position() const {
  if (archive) return archive->front().oldest;
  Position oldest = std::numeric_limits<Position>::max();
  for (const auto& track : tracks) {
    if (track->has(track->first)) oldest = std::min(oldest, track->at(track->first).position);
  }
  return oldest;
}

const Event* Channel::event(EventId id) const {
  const auto found = std::ranges::find(events, id, &Event::id);
  return found == events.end() ? nullptr : found->get();
}

}  // namespace tidewave::timeline
