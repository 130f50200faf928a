#include "timeline/event.h"

#include <algorithm>
#include <limits>

namespace tidewave::timeline {
namespace {

constexpr Duration kFewFrames = 100ms;

// Far enough from the ends of the clock for sums to be safe.
constexpr Duration kFarthest = Duration::max() / 8;

WallTime bounded(WallTime time) {
  return std::clamp(time, WallTime(), WallTime(kFarthest));
}

MediaPlace moved(MediaPlace place, Duration by) {
  return {place.discontinuity_sequence, place.time + by};
}

}  // namespace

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

bool Master::names(TrackId track) const {
  return std::ranges::count(variants, track, &Variant::track) > 0 ||
         std::ranges::count(alternatives, track, &Alternative::track) > 0;
}

bool Master::offers_as_sound(TrackId track) const {
  return std::ranges::any_of(alternatives, [&](const Alternative& each) {
    return each.track == track && each.type == GroupType::kAudio;
  });
}

bool Master::leads_with(const Variant& variant) const {
  const auto is_sound = [&](const Variant& each) {
    return each.is_audio_only() || offers_as_sound(each.track);
  };
  return !is_sound(variant) || std::ranges::all_of(variants, is_sound);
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

std::optional<WallTime> Slot::time() const {
  return aired == WallTime() ? claimed_time() : bounded(aired);
}

std::optional<WallTime> Slot::claimed_time() const {
  if (date) return bounded(*date) + Duration(date_rounding);
  return kind == Kind::kGap ? std::nullopt : std::optional(published_time());
}

WallTime Slot::published_time() const {
  return bounded(published) - duration;
}

MediaPlace Slot::place() const {
  return {placement.discontinuity_sequence, std::clamp(placement.start, -kFarthest, kFarthest)};
}

MediaPlace Slot::end_place() const {
  return moved(place(), duration);
}

bool Slot::begins_before(MediaPlace other) const {
  return moved(place(), kFewFrames) < other;
}

bool Slot::reaches(MediaPlace other) const {
  return moved(end_place(), kFewFrames) >= other;
}

bool Slot::goes_beyond(MediaPlace other) const {
  return moved(end_place(), -kFewFrames) > other;
}

bool Slot::runs_on_from(const Slot& before) const {
  if (kind == Kind::kStandIn || before.kind == Kind::kStandIn || !timing.is_known() ||
      !before.timing.is_known())
    return false;
  const auto init = [](const Slot& slot) { return slot.decoding ? slot.decoding->init : std::nullopt; };
  const Duration step = timing.start_time() - before.timing.start_time() - before.timing.duration();
  return init(*this) == init(before) && std::chrono::abs(step) <= kFewFrames;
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
    if (slot.torn) visit(slot.torn->object);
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
