#include "timeline/earlier_masters.h"

#include "timeline/clip.h"
#include "timeline/earlier_variants.h"

namespace tidewave::timeline {
namespace {

// Some packagers send a master with new bandwidths after each segment.
bool has_same_renditions(const Master& one, const Master& other) {
  const auto identity = [](const Variant& variant) { return std::tie(variant.track, variant.groups); };
  return one.alternatives == other.alternatives &&
         std::ranges::is_permutation(one.variants, other.variants, {}, identity, identity);
}

// A master follows its encoder's first segments, so it holds from a discontinuity that came just before it.
MediaPlace handover_to(const Master& next, const Event& event, StreamClock now) {
  MediaPlace handover{0, Duration::min()};
  for (const Variant& variant : next.variants)
    handover = std::max(handover, event.tracks[variant.track]->newest().end_place());
  const bool is_recent = std::ranges::none_of(event.tracks, [&](const auto& track) {
    for (Number number = track->next - 1; track->has(number); --number) {
      const Slot& slot = track->at(number);
      if (slot.added + kMostRenditionLag < now)
        return slot.placement.discontinuity_sequence == handover.discontinuity_sequence;
    }
    return false;
  });
  if (is_recent) handover.time = Duration::min();

  for (TrackId id = 0; std::size_t{id} < event.tracks.size(); ++id) {
    if (!event.master->names(id) || next.names(id)) continue;
    const Track& dropped = *event.tracks[id];
    Number last = dropped.next - 1;
    while (dropped.has(last) && dropped.at(last).kind != Slot::Kind::kSegment) --last;
    if (dropped.has(last)) handover = std::max(handover, dropped.at(last).end_place());
  }
  return event.earlier_masters ? std::max(handover, event.earlier_masters->back().until) : handover;
}

std::span<const EarlierMaster> earlier_masters_of(const Event& event) {
  return event.earlier_masters ? std::span(*event.earlier_masters) : std::span<const EarlierMaster>();
}

}  // namespace

void note_earlier_master(Event& event, const Master& next, Position position, StreamClock now) {
  if (!event.master || has_same_renditions(*event.master, next)) return;
  EarlierMaster replaced{*event.master, position, handover_to(next, event, now), live_end_of(event)};
  if (event.earlier_variants) {
    for (const EarlierVariant& earlier : *event.earlier_variants) cover(replaced.master, earlier.variant);
  }
  std::span<const EarlierMaster> kept = earlier_masters_of(event);
  kept = kept.last(std::min(kept.size(), kMostEarlierMasters - 1));
  auto all = std::make_shared<std::vector<EarlierMaster>>(kept.begin(), kept.end());
  all->push_back(std::move(replaced));
  event.earlier_masters = std::move(all);
}

void trim_earlier_masters(Event& event) {
  const std::span<const EarlierMaster> all = earlier_masters_of(event);
  const auto kept = std::ranges::lower_bound(all, event.oldest_position(), {}, &EarlierMaster::replaced_at);
  if (kept == all.begin()) return;
  event.earlier_masters =
      kept == all.end() ? nullptr : std::make_shared<std::vector<EarlierMaster>>(kept, all.end());
}

std::vector<MasterOnAir> masters_between(const Event& event, MediaPlace from,
                                         std::optional<MediaPlace> until) {
  std::vector<MasterOnAir> masters;
  for (const EarlierMaster& earlier : earlier_masters_of(event)) {
    if (earlier.until <= from) continue;
    masters.push_back({&earlier.master});
    if (until && *until <= earlier.until) return masters;
    masters.back().ended = earlier.ended;
    from = earlier.until;
  }
  masters.push_back({event.master.get()});
  return masters;
}

MediaPlace start_of_master_at(const Event& event, WallTime time) {
  MediaPlace start{0, Duration::min()};
  for (const EarlierMaster& earlier : earlier_masters_of(event)) {
    if (earlier.ended > time) break;
    start = earlier.until;
  }
  return start;
}

const Master& master_at(const Event& event, Position position) {
  const std::span<const EarlierMaster> all = earlier_masters_of(event);
  const auto found = std::ranges::upper_bound(all, position, {}, &EarlierMaster::replaced_at);
  return found == all.end() ? *event.master : found->master;
}

std::vector<LeadTrack> lead_tracks(const Event& event) {
  std::vector<LeadTrack> leads;
  Position since = 0;
  const auto add_those_of = [&](const Master& master) {
    for (const Variant& variant : master.variants) {
      if (master.leads_with(variant) && std::ranges::count(leads, variant.track, &LeadTrack::track) == 0)
        leads.push_back({variant.track, since});
    }
  };
  for (const EarlierMaster& earlier : earlier_masters_of(event)) {
    add_those_of(earlier.master);
    since = earlier.replaced_at;
  }
  if (event.master) add_those_of(*event.master);
  for (TrackId id = 0; !event.master && std::size_t{id} < event.tracks.size(); ++id) leads.push_back({id});
  return leads;
}

}  // namespace tidewave::timeline
