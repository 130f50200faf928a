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

constexpr std::size_t kRankedHedges = 2;
constexpr std::size_t kLongestRoute = 6;

}  // namespace

SegmentCache::SegmentCache(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                           const Fleet& fleet, std::string_view edge_name, const Follower& follower,
                           std::uint64_t memory_limit)
    : follower_(follower),
      name_(edge_name),
      shields_(fleet.shields),
      filler_(
          scheduler, transport, metrics, kPolicy,
          [this](const ObjectRef& wanted) { return Filler::Plan{route(wanted)}; }, memory_limit),
      warmer_(scheduler, transport, fleet, name_) {
  reconfigure(fleet, memory_limit);
}

void SegmentCache::reconfigure(const Fleet& fleet, std::uint64_t memory_limit) {
  shields_ = Ranking(fleet.shields);
  edge_count_ = fleet.edges.size();
  place_ = std::ranges::find(fleet.edges, name_, &Member::name) - fleet.edges.begin();
  warmer_.reconfigure(fleet);
  filler_.set_memory_limit(memory_limit);
}

Route SegmentCache::route(const ObjectRef& wanted) const {
  const std::uint64_t key = wanted.digest().prefix();
  std::vector<const Member*> order = shields_.order(key);
  if (order.empty()) return {};

  // Only the live end is wanted by every edge at once. The edges are dealt to the top shields in turn, since
  // the largest group decides when the burst is over, and hashing would make it half as large again.
  bool burst = false;
  if (wanted.live()) {
    const Spread spread = Spread::of(edge_count_, order.size(), wanted.located.object.size);
    burst = spread.width > 1;
    const auto top = order.begin();
    std::rotate(top, top + spread.first, top + spread.first + spread.width);
    std::rotate(top, top + (place_ + key % spread.width) % spread.width, top + spread.width);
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
