#include "edge/watch_list.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "cache/segment_cache.h"
#include "manifest/low_latency.h"
#include "timeline/release.h"

namespace tidewave::edge {
namespace {

constexpr Duration kFadeTime = 4s;
constexpr std::uint32_t kWatchedForTargetDurations = 5;
constexpr timeline::Number kMostNewSegments = 3;

void add_objects(const timeline::State& state, const PlaylistId& id, const timeline::Slot& slot,
                 timeline::Number number, std::vector<cache::ObjectRef>& objects) {
  const auto add = [&](std::optional<timeline::Number> own_number, const timeline::Object& object) {
    const auto name = timeline::ObjectName::of(slot.source, own_number, object);
    if (auto found = cache::ObjectRef::find(state, id.channel, id.event, name))
      objects.push_back(std::move(*found));
  };
  if (slot.kind != timeline::Slot::Kind::kSegment) return;
  add(number, slot.object);
  if (!slot.decoding) return;
  if (slot.decoding->init) add(std::nullopt, *slot.decoding->init);
  for (const timeline::Key& key : slot.decoding->keys) {
    if (key.stored) add(std::nullopt, *key.stored);
  }
}

// Those after position `seen`, which it moves on. One entry may bring a part and close its segment.
void add_parts(const timeline::State& state, const PlaylistId& id, timeline::Number end,
               timeline::Position& seen, std::vector<cache::ObjectRef>& objects) {
  const timeline::Event& event = *state.event(id.channel, id.event);
  const manifest::View view = id.view(state);
  const timeline::Position before = seen;
  for (timeline::Number number = std::max<timeline::Number>(end, 1) - 1; number <= end; ++number) {
    for (const timeline::Part& part : manifest::listed_parts(event, view, number)) {
      if (part.position <= before) continue;
      seen = std::max(seen, part.position);
      const timeline::TrackId source = manifest::parts_source(event, view, number).value_or(id.track);
      const auto name = timeline::ObjectName::of(source, number, part.object);
      if (auto found = cache::ObjectRef::find(state, id.channel, id.event, name))
        objects.push_back(std::move(*found));
    }
  }
}

}  // namespace

double WatchList::Watch::requests_at(Instant now) const {
  return requests == 0 ? 0 : requests * std::exp(-to_seconds(now - asked_at) / to_seconds(kFadeTime));
}

// A player reloads once in a target duration, or once for each part.
double WatchList::Watch::viewers_at(const timeline::Event& event, Instant now) const {
  const double period = is_low_latency ? to_seconds(event.policy.part_target) : event.policy.target_duration;
  return requests_at(now) * period / to_seconds(kFadeTime);
}

bool WatchList::note(const Observation::Demand& demand, Instant now) {
  Watch& watch = watches_[demand.playlist];
  watch.requests = watch.requests_at(now) + demand.requests;
  watch.asked_at = now;
  watch.is_low_latency = demand.playlist.is_low_latency;
  return !watch.next;
}

std::vector<cache::ObjectRef> WatchList::news(const timeline::State& state, Instant now) {
  std::vector<cache::ObjectRef> objects;
  const bool ceilings_changed = ceilings_ != state.ceilings();
  if (ceilings_changed) ceilings_ = state.ceilings();
  auto channel = state.channels().end();
  for (auto entry = watches_.begin(); entry != watches_.end();) {
    auto& [id, watch] = *entry;
    if (channel == state.channels().end() || channel->first != id.channel)
      channel = state.channels().find(id.channel);
    if (!ceilings_changed && channel != state.channels().end() && channel->second == watch.settled_in &&
        now - watch.asked_at <= watch.lasts) {
      ++entry;
      continue;
    }
    const timeline::Event* event = state.event(id.channel, id.event);
    manifest::View view = id.view(state);
    view.ahead = true;
    const auto version = event == nullptr ? std::nullopt : manifest::playlist_version(*event, view);
    if (version)
      watch.lasts = std::chrono::seconds(kWatchedForTargetDurations * event->policy.target_duration);
    if (!version || now - watch.asked_at > watch.lasts) {
      entry = watches_.erase(entry);
      continue;
    }
    const timeline::Number end = version->next;
    if (id.is_low_latency) add_parts(state, id, end, watch.parts_seen, objects);
    if (ceilings_changed && watch.next) watch.next = std::min(*watch.next, watch.released);
    watch.released = timeline::released_end(*event, id.track, view.site);
    if (watch.next != end) {
      const timeline::Number recent = watch.next
                                          ? end - std::min(end, kMostNewSegments)
                                          : std::max<timeline::Number>(std::min(end, watch.released), 1) - 1;
      const timeline::Number first =
          std::max({watch.next.value_or(0), recent, manifest::first_listed(*event, view)});
      for (timeline::Number number = first; number < end; ++number) {
        add_objects(state, id, manifest::listed_slot(*event, view, number), number, objects);
      }
      watch.next = end;
    }
    const bool is_settled = !id.is_low_latency && timeline::is_all_released(*event, view.site);
    watch.settled_in = is_settled ? channel->second : nullptr;
    ++entry;
  }
  return objects;
}

std::vector<overload::Rung> WatchList::ladder(const timeline::State& state, Instant now) const {
  std::map<std::uint64_t, double> viewers;
  for (const auto& [id, watch] : watches_) {
    const timeline::Event* event = state.event(id.channel, id.event);
    if (event == nullptr || !event->master || id.site.empty()) continue;
    const double watching = watch.viewers_at(*event, now);
    for (const timeline::Variant& variant : event->master->variants) {
      viewers[variant.bandwidth] += variant.track == id.track ? watching : 0;
    }
  }
  std::vector<overload::Rung> ladder;
  ladder.reserve(viewers.size());
  for (const auto& [bandwidth, count] : viewers)
    ladder.push_back({bandwidth, static_cast<std::uint32_t>(std::ceil(count))});
  overload::shorten_ladder(ladder);
  return ladder;
}

std::vector<std::string> WatchList::guest_sites(std::string_view own) const {
  std::set<std::string_view> sites;
  for (const auto& [id, watch] : watches_) {
    if (!id.site.empty() && id.site != own) sites.insert(id.site);
  }
  return {sites.begin(), sites.end()};
}

std::uint64_t WatchList::ceiling_for(double share, std::uint64_t by_operator, const timeline::State& state,
                                     Instant now) const {
  double unlowerable = 0;
  for (const auto& [id, watch] : watches_) {
    const timeline::Event* event = state.event(id.channel, id.event);
    if (event == nullptr || !event->master || !id.site.empty()) continue;
    const auto variant = std::ranges::find(event->master->variants, id.track, &timeline::Variant::track);
    if (variant != event->master->variants.end())
      unlowerable += watch.viewers_at(*event, now) * static_cast<double>(variant->bandwidth);
  }
  std::vector<overload::Rung> rungs = ladder(state, now);
  if (share >= 1) return rungs.empty() ? 0 : rungs.back().bandwidth;
  // Those who ask for more than the operator's ceiling already get the rung below it.
  while (by_operator != 0 && rungs.size() > 1 && rungs.back().bandwidth > by_operator) {
    std::next(rungs.rbegin())->viewers += rungs.back().viewers;
    rungs.pop_back();
  }
  return overload::ceiling_for(rungs, unlowerable, share);
}

double WatchList::viewers_above(std::uint64_t ceiling, const timeline::State& state, Instant now) const {
  double viewers = 0;
  for (const auto& [id, watch] : watches_) {
    const timeline::Event* event = state.event(id.channel, id.event);
    const auto version = event == nullptr ? std::nullopt : manifest::playlist_version(*event, id.view(state));
    if (!version || version->next <= manifest::first_listed(*event, id.view(state))) continue;
    const timeline::TrackId source = manifest::listed_slot(*event, id.view(state), version->next - 1).source;
    if (cache::exceeds_ceiling(*event, source, ceiling)) viewers += watch.viewers_at(*event, now);
  }
  return viewers;
}

}  // namespace tidewave::edge
