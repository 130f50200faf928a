#include "timeline/lowering.h"

#include <algorithm>

#include "timeline/splicing.h"

namespace tidewave::timeline {
namespace {

static_assert(kMaxTracks <= 64, "Splices::sources has a bit for each track");

const std::string& ladder_of(const Variant& variant) {
  return variant.ladder.empty() ? variant.family : variant.ladder;
}

bool can_lower(const Event& event, const Variant& from, const Variant& to) {
  const Slot& own = event.tracks[from.track]->newest();
  const Slot& other = event.tracks[to.track]->newest();
  return ladder_of(from) == ladder_of(to) && own.placement.family == other.placement.family &&
         !own.placement.doubted && !other.placement.doubted && can_splice(own, other) &&
         !lags_behind(event, to.track, from.track);
}

TrackId best_source(const SpliceStep& step, TrackId track, std::uint64_t ceiling) {
  const std::vector<Splices>& all = *step.tracks;
  if (ceiling == 0 || track >= all.size() || all[track].bandwidth <= ceiling) return track;
  TrackId best = track;
  for (TrackId other = 0; std::size_t{other} < all.size(); ++other) {
    if ((all[track].sources >> other & 1) == 0) continue;
    const std::uint64_t its = all[other].bandwidth;
    const std::uint64_t so_far = all[best].bandwidth;
    if (so_far <= ceiling ? its <= ceiling && its > so_far : its < so_far) best = other;
  }
  return best;
}

TrackId source_at(const Event& event, TrackId track, Position slot, std::uint64_t ceiling) {
  const auto later = std::ranges::upper_bound(*event.splices, slot, {}, &SpliceStep::from);
  return later == event.splices->begin() ? track : best_source(*std::prev(later), track, ceiling);
}

std::uint64_t ceiling_before(std::span<const CeilingStep> steps, Position slot) {
  const auto step = std::ranges::lower_bound(steps, slot, {}, &CeilingStep::decided);
  return step == steps.begin() ? 0 : std::prev(step)->bandwidth;
}

std::uint64_t ceiling_at(const Event& event, std::span<const CeilingStep> steps, Position slot) {
  auto step = std::ranges::lower_bound(steps, slot, {}, &CeilingStep::decided);
  std::uint64_t ceiling = ceiling_before(steps, slot);
  const auto own_release = std::ranges::lower_bound(event.releases, slot);
  // A later step counts if it came before the slot could be listed. But a raise begins with the next round,
  // so that the links are tried before that is released.
  for (std::uint64_t before = ceiling; step != steps.end(); before = step++->bandwidth) {
    const bool had_viewers = step->decided > event.offered_at;
    const auto ahead = step->ahead.find(event.channel);
    const Position released = ahead == step->ahead.end() ? step->released : ahead->second;
    const bool was_released = !event.policy.awaits_release || released >= slot ||
                              (own_release != event.releases.end() && *own_release <= step->decided);
    if (had_viewers && was_released) break;
    const bool falls = step->bandwidth != 0 && (before == 0 || step->bandwidth < before);
    if (falls || !had_viewers) ceiling = step->bandwidth;
  }
  return ceiling;
}

}  // namespace

void note_splices(Event& event, Position from) {
  std::vector<Splices> tracks(event.tracks.size());
  for (const Variant& variant : event.master->variants) {
    Splices& splices = tracks[variant.track];
    splices.bandwidth = std::max(splices.bandwidth, variant.bandwidth);
    for (const Variant& other : event.master->variants) {
      if (can_lower(event, variant, other)) splices.sources |= std::uint64_t{1} << other.track;
    }
  }
  if (event.splices && *event.splices->back().tracks == tracks) return;
  auto steps = event.splices ? *event.splices : std::vector<SpliceStep>();
  std::erase_if(steps, [&](const SpliceStep& step) { return step.from >= from; });
  steps.push_back({from, std::make_shared<std::vector<Splices>>(std::move(tracks))});
  event.splices = std::make_shared<std::vector<SpliceStep>>(std::move(steps));
}

void trim_splices(Event& event, Position oldest) {
  if (!event.splices) return;
  const auto later = std::ranges::upper_bound(*event.splices, oldest, {}, &SpliceStep::from);
  if (later - event.splices->begin() > 1)
    event.splices = std::make_shared<std::vector<SpliceStep>>(std::prev(later), event.splices->end());
}

std::span<const CeilingStep> needed_from(std::span<const CeilingStep> steps, Position oldest) {
  auto first = std::ranges::lower_bound(steps, oldest, {}, &CeilingStep::decided);
  if (first != steps.begin() && std::prev(first)->bandwidth != 0) --first;
  return {first, steps.end()};
}

const Variant& lowered_variant(const Event& event, const Variant& variant, std::uint64_t ceiling) {
  const TrackId source = best_source(event.splices->back(), variant.track, ceiling);
  const auto other = std::ranges::find(event.master->variants, source, &Variant::track);
  return source == variant.track || other == event.master->variants.end() ? variant : *other;
}

std::uint64_t variant_bandwidth(const Event& event, TrackId track, Position position) {
  const auto later = std::ranges::upper_bound(*event.splices, position, {}, &SpliceStep::from);
  if (later == event.splices->begin()) return 0;
  const std::vector<Splices>& tracks = *std::prev(later)->tracks;
  return track < tracks.size() ? tracks[track].bandwidth : 0;
}

TrackId lowering_source(const Event& event, const Site& site, TrackId track, Number number) {
  if (!site.has_ceilings() || !event.splices) return track;
  const Position position = event.tracks[track]->at(number).position;
  return source_at(event, track, position,
                   lower_ceiling(ceiling_at(event, site.ceilings, position),
                                 ceiling_at(event, site.isp_ceilings, position)));
}

TrackId lowering_source_after(const Event& event, const Site& site, TrackId track, Number number) {
  if (!site.has_ceilings() || !event.splices || !event.tracks[track]->has(number)) return track;
  const Position position = event.tracks[track]->at(number).position;
  return source_at(
      event, track, position,
      lower_ceiling(ceiling_before(site.ceilings, position), ceiling_before(site.isp_ceilings, position)));
}

bool can_replace(const Slot& own, const Slot& lower) {
  return lower.kind != Slot::Kind::kGap && own.placement.is_level_with(lower.placement) &&
         can_splice(own, lower);
}

TrackId lowered(const Event& event, const Site& site, TrackId track, Number number) {
  const TrackId source = lowering_source(event, site, track, number);
  if (source == track || !event.tracks[source]->has(number)) return track;
  return can_replace(event.tracks[track]->at(number), event.tracks[source]->at(number)) ? source : track;
}

std::uint64_t lowering_sources(const Event& event, TrackId track) {
  if (!event.splices) return 0;
  std::uint64_t sources = 0;
  for (const SpliceStep& step : *event.splices)
    sources |= track < step.tracks->size() ? (*step.tracks)[track].sources : 0;
  return sources;
}

Number reached_by_sources(const Event& event, TrackId track) {
  Number reached = event.tracks[track]->next;
  const std::uint64_t sources = lowering_sources(event, track);
  for (std::size_t source = 0; source < event.tracks.size(); ++source) {
    if ((sources >> source & 1) != 0) reached = std::min(reached, event.tracks[source]->next);
  }
  return reached;
}

}  // namespace tidewave::timeline
