#include "migration/compare.h"

#include <algorithm>

#include "ingest/playlist/attributes.h"

namespace tidewave::migration {
namespace {

bool is_same_object(const std::optional<v2::Object>& old, const std::optional<timeline::Object>& object) {
  if (!old || !object) return !old && !object;
  return old->digest == object->digest && old->size == object->size &&
         static_cast<int>(old->format) == static_cast<int>(object->format);
}

bool is_same_key(const v2::Key& old, const timeline::Key& key) {
  timeline::Key described = ingest::with_attributes(timeline::Key{}, old.attributes);
  described.stored = key.stored;
  return described == key && is_same_object(old.stored, key.stored);
}

template <class Value>
const Value& or_empty(const std::shared_ptr<const Value>& value) {
  static const Value kEmpty;
  return value ? *value : kEmpty;
}

Result<> compare_slots(const v2::Event& event, timeline::Number number, const v2::Slot& old,
                       const timeline::Slot& slot) {
  if (!is_same_object(old.object, slot.object) || static_cast<int>(old.kind) != static_cast<int>(slot.kind) ||
      old.source != slot.source)
    return fail("content");
  if (old.listed_duration() != slot.listed_duration()) return fail("duration");
  if (old.date != slot.date || old.date_rounding != slot.date_rounding) return fail("date");
  const std::uint64_t sequence =
      old.placement.discontinuity_sequence + event.forgotten_discontinuities +
      std::ranges::count_if(event.discontinuities, [&](v2::Number at) { return at <= number; });
  const bool breaks = old.breaks || std::ranges::count(event.discontinuities, number) > 0;
  if (sequence != slot.placement.discontinuity_sequence || breaks != slot.breaks)
    return fail("discontinuity");
  const v2::Decoding& was = or_empty(old.decoding);
  const timeline::Decoding& is = or_empty(slot.decoding);
  if (!is_same_object(was.init, is.init)) return fail("init segment");
  if (!std::ranges::equal(was.keys, is.keys, is_same_key) ||
      !std::ranges::equal(was.init_keys, is.init_keys, is_same_key))
    return fail("keys");
  if (!std::ranges::equal(or_empty(old.markers), or_empty(slot.markers), {}, &v2::Marker::line,
                          &timeline::Marker::line))
    return fail("tags");
  return {};
}

Result<> compare_tracks(const v2::Event& event, const v2::Track& old, const timeline::Track& track) {
  if (old.first != track.first || old.next != track.next) return fail("its segments' numbers");
  for (timeline::Number number = old.first; number < old.next; ++number) {
    if (const Result<> same = compare_slots(event, number, old.at(number), track.at(number)); !same)
      return fail("the {} of segment {}", same.error().message, number);
  }
  return {};
}

}  // namespace

Result<> compare(const v2::State& old, const timeline::State& state) {
  if (old.position != state.position() || old.chain != state.chain()) return fail("the position differs");
  for (const auto& [name, channel] : old.channels) {
    for (const auto& event : channel->events) {
      const timeline::Event* converted = state.event(name, event->id);
      if (converted == nullptr || converted->ended != event->ended ||
          converted->tracks.size() != event->tracks.size())
        return fail("event {} of {} differs", event->id, name);
      for (std::size_t track = 0; track < event->tracks.size(); ++track) {
        if (const Result<> same = compare_tracks(*event, *event->tracks[track], *converted->tracks[track]);
            !same)
          return fail("event {} of {} differs in {}", event->id, name, same.error().message);
      }
    }
  }
  return {};
}

}  // namespace tidewave::migration
