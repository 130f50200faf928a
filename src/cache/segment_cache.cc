#include "cache/segment_cache.h"

#include <algorithm>

namespace tidewave::cache {
namespace {

// A hedge costs the origins nothing, so an edge can afford an early one. A prefetch has the time before the
// segment is listed in which to be patient.
constexpr FillPolicy kPolicy{.patience = 30ms,
                             .prefetch_patience = 150ms,
                             .pause = 100ms,
                             .keep_trying = SegmentCache::kKeepTrying,
                             .rewind_places = 32};

// A segment that needs a spread queues on the shields' links, and hedges make the queues longer. An edge that
// has yet to learn how long that takes waits for nearly as long as the segment stays unlisted.
constexpr Duration kFirstBurstPatience = 300ms;

// When both relays are slow, the cause is likely to lie above them, and the whole cell would only add to it.
// By this time they have said so, if it is a full link.
constexpr Duration kPatienceWithRelays = 1s;

constexpr std::size_t kRankedHedges = 3;
constexpr std::size_t kLongestRoute = 6;

}  // namespace

SegmentCache::SegmentCache(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                           const Fleet& fleet, std::string_view edge_name, Follower& follower,
                           std::uint64_t memory_limit)
    : follower_(follower),
      name_(edge_name),
      shields_(fleet.shields),
      filler_(
          scheduler, transport, metrics, kPolicy,
          [this](const ObjectRef& wanted) { return Filler::Plan{route(wanted)}; }, memory_limit),
      warmer_(scheduler, transport, fleet, name_,
              // When the origins are down every edge turns to the shields, but only for the timeline.
              [this] { return follower_.is_relay() && follower_.cell().rank < Cell::kCandidates; }) {
  reconfigure(fleet, memory_limit);
  follower.time_shields_with([this](Instant sent) { filler_.note_poll(sent); });
  follower.judge_uplink_by([this] {
    // Only the first two stand aside, or a whole cell would try an uplink that is too narrow for all.
    if (filler_.starved() && follower_.cell().rank < Cell::kRelays) return Uplink::kStarved;
    return filler_.late() ? Uplink::kLate : filler_.congested() ? Uplink::kCongested : Uplink::kClear;
  });
}

void SegmentCache::reconfigure(const Fleet& fleet, std::uint64_t memory_limit) {
  shields_ = Ranking(fleet.shields);
  filler_.set_shield_count(fleet.shields.size());
  warmer_.reconfigure(fleet);
  filler_.set_memory_limit(memory_limit);
}

void SegmentCache::follow(const timeline::State& state) {
  filler_.follow(state);
  // A relay that has lost the shields would otherwise wait for each of them in turn.
  const bool did = std::exchange(fills_from_shields_, follower_.fills_from_shields());
  if (did && !fills_from_shields_ && follower_.is_relay()) filler_.reroute();
  if (follower_.relays_uplinks().second >= Uplink::kCongested) filler_.hear_of_congestion();
}

bool SegmentCache::late() const {
  // One relay with a narrow link of its own is worked around.
  const auto [best, worst] = follower_.relays_uplinks();
  return filler_.late() || (worst == Uplink::kLate && best >= Uplink::kCongested);
}

// The checksum says which relay fetches an object for the cell. A relay waits only on one that scores higher,
// so two never wait on each other, and never for a rewind, which may be queued behind one that it waits for.
// Edges can disagree about who is a relay, so one that a relay asks refuses rather than wait for a third.
Route SegmentCache::route(const ObjectRef& wanted) const {
  const auto score_of = [&](std::string_view name) {
    return score(hash_name(name), wanted.digest().prefix());
  };
  std::vector<const Member*> relays = follower_.relays();
  std::ranges::sort(relays, std::greater(), [&](const Member* relay) { return score_of(relay->name); });
  const bool as_relay = follower_.fills_from_shields();
  Route route;
  for (const Member* relay : relays) {
    if (!as_relay || (wanted.live() && score_of(relay->name) > score_of(name_)))
      route.push_back({.address = relay->address, .tier = Source::Tier::kNeighbour, .from_relay = as_relay});
  }
  for (Source& shield : route_to_shields(wanted)) {
    if (route.size() == Cell::kRelays && !follower_.is_relay()) shield.not_before = kPatienceWithRelays;
    route.push_back(std::move(shield));
  }
  return route;
}

Route SegmentCache::route_to_shields(const ObjectRef& wanted) const {
  const std::uint64_t key = wanted.digest().prefix();
  std::vector<const Member*> order = shields_.order(key);
  if (order.empty()) return {};

  // Only the live end is wanted by every cell at once. The cells are dealt to the top shields in turn, since
  // the largest group decides when the burst is over, and hashing would make it half as large again.
  bool burst = false;
  if (wanted.live()) {
    const Cell& cell = follower_.cell();
    const Spread spread = Spread::of(cell.cells_in_fleet, order.size(), wanted.located.object.size);
    burst = spread.width > 1;
    const auto top = order.begin();
    std::rotate(top, top + spread.first, top + spread.first + spread.width);
    std::rotate(top, top + (cell.index + key % spread.width) % spread.width, top + spread.width);
  }
  // An edge that can reach only a few shields must not search the whole ranking for one.
  const auto heard = std::ranges::find(order, follower_.last_heard(), &Member::name);
  if (heard != order.end() && heard - order.begin() > std::ptrdiff_t{kRankedHedges}) {
    std::rotate(order.begin() + kRankedHedges, heard, heard + 1);
  }

  Route route;
  for (std::size_t i = 0; i < std::min(order.size(), kLongestRoute); ++i) {
    route.push_back({order[i]->address, Source::Tier::kShield,
                     i <= kRankedHedges ? Source::When::kSlow : Source::When::kFailed});
  }
  if (burst) route.front().first_patience = kFirstBurstPatience;
  return route;
}

}  // namespace tidewave::cache
