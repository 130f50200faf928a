#include "manifest/live_end.h"

#include <algorithm>

#include "timeline/gaps.h"
#include "timeline/release.h"

namespace tidewave::manifest {
namespace {

using timeline::Alternative;
using timeline::Track;
using timeline::Variant;

// Players start three entries from the end, or a moment before.
constexpr Number kStartingEntries = 4;
// As while a variant waits for a stand-in. One that lags by more will not catch up soon.
constexpr Number kMostAhead = 2;

// The tracks of sound and pictures that the master offers.
std::vector<TrackId> offered_media(const Event& event) {
  std::vector<TrackId> ids;
  for (const Variant& variant : event.master->variants) ids.push_back(variant.track);
  for (const Alternative& alternative : event.master->alternatives) {
    if (alternative.track && alternative.type != timeline::GroupType::kSubtitles)
      ids.push_back(*alternative.track);
  }
  return ids;
}

Number listed_end(const Event& event, const View& view) {
  return playlist_version(event, view).value_or(PlaylistVersion()).next;
}

// By how many entries the track is ahead of the shortest one that is cut alike.
Number lead_of(const Event& event, const View& view) {
  const Track& track = *event.tracks[view.track];
  const Number end = released_end(event, view.track, view.site);
  Number shortest = end;
  for (const TrackId id : offered_media(event)) {
    const Track& other = *event.tracks[id];
    if (other.newest().placement.family == track.newest().placement.family)
      shortest = std::min(shortest, released_end(event, id, view.site));
  }
  return std::min(end - shortest, kMostAhead);
}

bool is_gap_to(const Event& event, const View& view, Number number) {
  const Track& track = *event.tracks[view.track];
  if (view.skips_gaps)
    return shown_at(event, view.track, number, view.repeats()).marked && !repeated_for(track, number);
  const Slot& slot = track.at(number);
  if (slot.is_silence()) return slot.declared;
  return slot.kind == Slot::Kind::kGap || (view.keeps_its_init && slot.own_decoding);
}

}  // namespace

bool is_behind(const Event& event, const View& view) {
  if (event.ended || event.tracks[view.track]->blocks.empty()) return false;
  const std::uint32_t family = event.tracks[view.track]->newest().placement.family;
  const Number own = listed_end(event, view);
  return std::ranges::any_of(offered_media(event), [&](TrackId other) {
    return event.tracks[other]->newest().placement.family == family &&
           listed_end(event, {other, view.site}) > own;
  });
}

bool is_uneven(const Event& event, const Site& site) {
  std::map<std::uint32_t, Number> by_family;
  return !event.ended && std::ranges::any_of(offered_media(event), [&](TrackId id) {
    const Number end = listed_end(event, {id, site});
    return by_family.emplace(event.tracks[id]->newest().placement.family, end).first->second != end;
  });
}

std::optional<Number> end_beside_sound(const Event& event, const Site& site) {
  const std::vector<Variant>& variants = event.master->variants;
  if (event.ended || variants.empty() || offered_media(event).size() == variants.size()) return std::nullopt;
  return listed_end(event, {variants.front().track, site});
}

bool has_passing_gap(const Event& event, View view) {
  return !event.ended && std::ranges::any_of(offered_media(event), [&](TrackId id) {
    view.track = id;
    const Track& track = *event.tracks[id];
    // A player chooses its start in one playlist, and takes the same time in the others.
    const Number entries = kStartingEntries + lead_of(event, view);
    const Number end = released_end(event, id, view.site);
    Number gaps = 0;
    for (Number back = 1; back <= entries && track.has(end - back); ++back)
      gaps += is_gap_to(event, view, end - back) ? 1 : 0;
    return gaps > 0 && gaps < kStartingEntries;
  });
}

}  // namespace tidewave::manifest
