#include "timeline/splicing.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

// An init segment describes the media that follows it.
std::uint32_t signature_of(const Slot& slot) {
  const bool from_init = slot.object.signature == 0 && slot.decoding && slot.decoding->init;
  return from_init ? slot.decoding->init->signature : slot.object.signature;
}

}  // namespace

bool can_splice(const Slot& own, const Slot& other) {
  const std::uint32_t ours = signature_of(own);
  const std::uint32_t theirs = signature_of(other);
  return own.object.format == other.object.format && (ours == theirs || ours == 0 || theirs == 0);
}

bool can_stand_in(const Event& event, TrackId track, TrackId source, Number number) {
  const Track& own = *event.tracks[track];
  const Track& other = *event.tracks[source];
  if (!other.has(number) || other.at(number).kind != Slot::Kind::kSegment) return false;
  if (!own.has(number - 1)) return true;
  // A restart may change every rendition's settings. Then only the past shows whether these two match.
  const bool restarts = other.has(number - 1) && std::ranges::binary_search(event.discontinuities, number);
  return can_splice(own.at(number - 1), other.at(restarts ? number - 1 : number));
}

}  // namespace tidewave::timeline
