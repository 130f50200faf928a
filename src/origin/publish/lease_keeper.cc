#include "origin/publish/lease_keeper.h"

#include "base/log.h"

namespace tidewave::origin {
namespace {

// Silence is counted in ticks, so that an origin which was frozen holds that time against nobody.
constexpr Duration kLeaseTick = 500ms;

// So that one origin's wrong clock destroys no token.
WallTime earliest_wall_time(const ingest::Ledger& ledger, WallTime own) {
  for (const std::optional<Duration>& offset : ledger.clocks().wall_offsets) {
    if (offset) own = std::min(own, WallTime(ledger.upload_time() - *offset));
  }
  return own;
}

}  // namespace

void LeaseKeeper::tick() {
  tick_ = scheduler_.after(kLeaseTick, [this] { tick(); });
  const Instant now = scheduler_.now();
  const timeline::Membership& membership = *log_.state().membership();
  follow(membership);
  if (!replica_.in_touch() || !shields_.hears_enough(now)) return;

  timeline::ExpireLeases expired;
  for (auto& [name, site] : sites_) {
    for (std::size_t nth = 0; nth < site.leases.size(); ++nth) {
      Lease& lease = site.leases[nth];
      lease.silence = places_.is_heard(name, lease.id, now) ? 0s : lease.silence + kLeaseTick;
      if (lease.silence < lease.length || is_submitting_) continue;
      expired.keys.emplace((*site.edges)[nth].name, (*site.edges)[nth].key);
      // It may join again before the next tick.
      lease.silence = 0s;
    }
  }
  if (!expired.keys.empty()) {
    log::info("leases have expired",
              {{"edges", expired.keys.size()}, {"first", expired.keys.begin()->first}});
    return submit({std::move(expired)});
  }
  // A token's certificate would otherwise outlive it.
  const WallTime wall_time = earliest_wall_time(log_.ledger(), scheduler_.wall_time());
  for (const auto& [id, invitation] : membership.invitations) {
    if (!is_submitting_ && invitation->expires < wall_time && membership.count_edges(*invitation) == 0)
      return submit({timeline::RevokeInvitation{id, true}});
  }
}

void LeaseKeeper::follow(const timeline::Membership& membership) {
  std::erase_if(sites_, [&](const auto& site) { return !membership.sites.contains(site.first); });
  for (const auto& [name, edges] : membership.sites) {
    Site& site = sites_[name];
    if (site.edges == edges) continue;
    const Site before = std::exchange(site, {edges});
    std::map<std::pair<std::string_view, std::string_view>, Duration> silences;
    for (std::size_t nth = 0; nth < before.leases.size(); ++nth)
      silences[{(*before.edges)[nth].name, (*before.edges)[nth].key}] = before.leases[nth].silence;
    for (const timeline::JoinedEdge& edge : *edges) {
      site.leases.push_back({overload::edge_id(edge.name), membership.invitation(edge.invitation)->lease,
                             silences[{edge.name, edge.key}]});
    }
  }
}

void LeaseKeeper::submit(timeline::ChangeMembership change) {
  is_submitting_ = true;
  replica_.submit(ingest::Fact{.what = std::move(change)},
                  [this](const Result<ingest::Verdict>&) { is_submitting_ = false; });
}

}  // namespace tidewave::origin
