#include "timeline/splicing.h"

#include <algorithm>

namespace tidewave::timeline {
namespace {

const std::string& ladder_of(const Variant& variant) {
  return variant.ladder.empty() ? variant.family : variant.ladder;
}

// A master may offer one track with several audio groups. It fits under a ceiling only if all of them do.
std::uint64_t peak_bandwidth(const Master& master, TrackId track) {
  std::uint64_t peak = 0;
  for (const Variant& variant : master.variants) {
    if (variant.track == track) peak = std::max(peak, variant.bandwidth);
  }
  return peak;
}

}  // namespace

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

const Variant& lowered_variant(const Event& event, const Variant& variant, std::uint64_t ceiling) {
  const Master& master = *event.master;
  const Variant* best = &variant;
  std::uint64_t best_peak = peak_bandwidth(master, variant.track);
  if (ceiling == 0 || best_peak <= ceiling) return variant;
  const Slot& own = event.tracks[variant.track]->newest();
  for (const Variant& other : master.variants) {
    const Slot& newest = event.tracks[other.track]->newest();
    if (ladder_of(other) != ladder_of(variant) || newest.placement.family != own.placement.family ||
        own.placement.doubted || newest.placement.doubted || !can_splice(own, newest) ||
        lags_behind(event, other.track, variant.track))
      continue;
    const std::uint64_t peak = peak_bandwidth(master, other.track);
    if (best_peak <= ceiling ? peak <= ceiling && peak > best_peak : peak < best_peak) {
      best = &other;
      best_peak = peak;
    }
  }
  return *best;
}

}  // namespace tidewave::timeline
