#include "timeline/splicing.h"

#include <algorithm>

namespace tidewave::timeline {

// An init segment describes the media that follows it.
std::uint32_t signature_of(const Slot& slot) {
  const bool from_init = slot.object.signature == 0 && slot.decoding && slot.decoding->init;
  return from_init ? slot.decoding->init->signature : slot.object.signature;
}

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
  const bool restarts = other.has(number - 1) && event.breaks_before(source, number);
  return can_splice(own.at(number - 1), other.at(restarts ? number - 1 : number));
}

bool lags_behind(const Event& event, TrackId source, TrackId track) {
  // A little more than a lost segment takes to get its stand-in.
  constexpr Duration kLongestWait = 3s;
  const Track& own = *event.tracks[track];
  const Track& other = *event.tracks[source];
  if (own.blocks.empty() || other.blocks.empty()) return false;
  const auto has_waited = [&](Number number, StreamClock until) {
    return number < own.next && own.at(std::max(number, own.first)).added + kLongestWait < until;
  };
  // One that has been stood in for may come back any distance behind.
  const auto is_lost = [&](Number number) {
    return other.has(number) && other.at(number).kind != Slot::Kind::kSegment;
  };
  return own.newest().placement.family == other.newest().placement.family &&
         ((is_lost(other.next - 1) && is_lost(other.next - 2)) ||
          has_waited(other.next - 1, other.newest().added) || has_waited(other.next, own.newest().added));
}

}  // namespace tidewave::timeline
