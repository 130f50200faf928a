#include "timeline/event.h"

#include <algorithm>

#include "timeline/splicing.h"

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

TrackId Event::lowering_source(std::string_view site, TrackId track, Number number) const {
  const auto steps = lowering.find(site);
  if (steps == lowering.end()) return track;
  const Position place = tracks[track]->at(number).position;
  const auto later = std::ranges::upper_bound(steps->second, place, {}, &LoweringStep::from);
  if (later == steps->second.begin()) return track;
  const auto& sources = std::prev(later)->sources;
  const auto source = sources.find(track);
  return source == sources.end() ? track : source->second;
}

TrackId Event::lowered(std::string_view site, TrackId track, Number number) const {
  const TrackId source = lowering_source(site, track, number);
  if (source == track) return source;
  if (!tracks[source]->has(number)) return track;
  const Slot& own = tracks[track]->at(number);
  const Slot& lower = tracks[source]->at(number);
  const bool fits = lower.kind != Slot::Kind::kGap && own.placement.is_level_with(lower.placement) &&
                    can_splice(own, lower);
  return fits ? source : track;
}

const Event* Channel::event(EventId id) const {
  const auto found = std::ranges::find(events, id, &Event::id);
  return found == events.end() ? nullptr : found->get();
}

}  // namespace tidewave::timeline
