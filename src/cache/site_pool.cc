#include "cache/site_pool.h"

#include <algorithm>

namespace tidewave::cache {
namespace {

// The owner, and the edge that takes its place.
constexpr std::ptrdiff_t kOwnersAsked = 2;
// An owner may be slow for reasons of its own. Asking the second costs only traffic within the site, but
// asking a shield brings in another copy, so that waits for longer than most fills take.
constexpr Duration kSecondOwnerAfter = 100ms;
constexpr Duration kShieldsAfter = 400ms;
// A cache that runs gives some answer sooner.
constexpr Duration kOwnerIsSilentAfter = kLongestHold + 100ms;

std::vector<Member> pool_of(const Fleet& fleet, std::string_view edge_name) {
  const auto self = std::ranges::find(fleet.edges, edge_name, &Member::name);
  if (self == fleet.edges.end() || !self->peer) return {};
  std::vector<Member> pool;
  for (const Member& edge : fleet.edges) {
    if (edge.peer && edge.site == self->site) pool.push_back({edge.name, *edge.peer, edge.site});
  }
  return pool;
}

}  // namespace

SitePool::SitePool(const Fleet& fleet, std::string_view edge_name)
    : name_(edge_name), edges_(pool_of(fleet, edge_name)) {}

Route SitePool::route(const Digest& digest, Route shields, const ParentLinks& links, Instant now) {
  Route route;
  bool all_are_silent = true;
  for (const Member* edge : above(digest)) {
    route.push_back({.address = edge->address,
                     .tier = Source::Tier::kNeighbour,
                     .not_before = all_are_silent ? 0s : kSecondOwnerAfter});
    if (!all_are_silent) continue;
    const Instant since = unanswered_since(edge->address, links).value_or(now);
    asked_since_[edge->address] = since;
    all_are_silent = now - since >= kOwnerIsSilentAfter;
  }
  if (!shields.empty() && !all_are_silent) shields.front().not_before = kShieldsAfter;
  route.insert(route.end(), shields.begin(), shields.end());
  return route;
}

bool SitePool::should_keep(const Digest& digest, const ParentLinks& links) const {
  const std::vector<const Member*> edges = above(digest);
  return edges.empty() || (edges.size() == 1 && unanswered_since(edges.front()->address, links));
}

std::vector<const Member*> SitePool::above(const Digest& digest) const {
  std::vector<const Member*> order = edges_.order(digest.prefix());
  order.resize(std::min(std::ranges::find(order, name_, &Member::name) - order.begin(), kOwnersAsked));
  return order;
}

std::optional<Instant> SitePool::unanswered_since(const Address& edge, const ParentLinks& links) const {
  const auto asked = asked_since_.find(edge);
  if (asked == asked_since_.end() || links.last_heard(edge) >= asked->second) return std::nullopt;
  return asked->second;
}

}  // namespace tidewave::cache
