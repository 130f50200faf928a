#include "timeline/gaps.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

// Beyond so many the rendition has stopped, and its playlist must go on sliding with the others.
constexpr Number kMostHeldGaps = 4;

}  // namespace

bool is_marked_gap(const Slot& slot) {
  const bool is_encrypted = slot.decoding && !slot.decoding->keys.empty();
  return slot.kind == Slot::Kind::kGap && (slot.object.format != Format::kVtt || is_encrypted);
}

Number listable_end(const Track& track) {
  for (Number end = track.next; end > track.first && track.next - end <= kMostHeldGaps; --end) {
    if (!is_marked_gap(track.at(end - 1))) return end;
  }
  return track.next;
}

std::optional<Object> repeated_at(const Event& event, TrackId track, Number number) {
  const Track& slots = *event.tracks[track];
  const Slot& gap = slots.at(number);
  if (!is_marked_gap(gap) || !slots.has(number - 1)) return std::nullopt;
  const Slot& last = slots.at(number - 1);
  const bool fits = last.kind != Slot::Kind::kGap && last.duration < 2 * gap.duration;
  if (!fits || !std::ranges::binary_search(event.discontinuities, number + 1)) return std::nullopt;
  return last.object;
}

std::optional<std::string_view> gap_body(const Event& event, const ObjectName& name) {
  if (name.track >= event.tracks.size() || !name.number || !event.tracks[name.track]->has(*name.number)) {
    return std::nullopt;
  }
  const Slot& slot = event.tracks[name.track]->at(*name.number);
  if (slot.kind != Slot::Kind::kGap || ObjectName::of(name.track, name.number, slot.object) != name) {
    return std::nullopt;
  }
  return is_marked_gap(slot) ? "" : "WEBVTT\n\n";
}

}  // namespace tidewave::timeline
