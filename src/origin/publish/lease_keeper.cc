#include "origin/publish/lease_keeper.h"

#include "base/log.h"
#include "base/text.h"

namespace tidewave::origin {
namespace {

// Silence is counted in ticks, so that an origin which was frozen holds that time against nobody.
constexpr Duration kLeaseTick = 500ms;
constexpr Duration kTimeToHear = 3s;

// So that one origin's wrong clock destroys no token.
WallTime earliest_wall_time(const ingest::Ledger& ledger, WallTime own) {
  for (const std::optional<Duration>& offset : ledger.clocks().wall_offsets) {
    if (offset) own = std::min(own, WallTime(ledger.upload_time() - *offset));
  }
  return own;
}

bool is_on_record(const timeline::ExpireLeases& silent, const timeline::Membership& membership) {
  std::size_t recorded = 0;
  for (const auto& [edge, origin] : membership.silent_to) {
    if (origin != silent.origin) continue;
    if (!silent.keys.contains(edge)) return false;
    ++recorded;
  }
  return recorded == silent.keys.size();
}

}  // namespace

void LeaseKeeper::hear_waiting(std::string_view names) {
  while (!names.empty() && waiting_.size() < timeline::Membership::kMostEdges)
    waiting_.emplace(take_until(names, '\n'));
}

void LeaseKeeper::tick() {
  tick_ = scheduler_.after(kLeaseTick, [this] { tick(); });
  const Instant now = scheduler_.now();
  const timeline::Membership& membership = *log_.state().membership();
  follow(membership);
  if (!replica_.in_touch()) return;

  // While leases pause it takes back what it has reported.
  const bool could_hear = shields_.hears_enough(now);
  timeline::ExpireLeases silent = could_hear ? count_silence(now) : timeline::ExpireLeases{.origin = origin_};
  if (!is_submitting_ && !is_on_record(silent, membership)) {
    if (!silent.keys.empty())
      log::info("leases have expired",
                {{"edges", silent.keys.size()}, {"first", silent.keys.begin()->first}});
    return submit({std::move(silent)});
  }
  if (!could_hear) return;
  // A token's certificate would otherwise outlive it.
  const WallTime wall_time = earliest_wall_time(log_.ledger(), scheduler_.wall_time());
  for (const auto& [id, invitation] : membership.invitations) {
    if (!is_submitting_ && invitation->expires < wall_time && membership.count_edges(*invitation) == 0)
      return submit({timeline::RevokeInvitation{id, true}});
  }
}

timeline::ExpireLeases LeaseKeeper::count_silence(Instant now) {
  timeline::ExpireLeases silent{.origin = origin_};
  for (auto& [name, site] : sites_) {
    for (std::size_t nth = 0; nth < site.leases.size(); ++nth) {
      Lease& lease = site.leases[nth];
      const bool is_heard =
          places_.is_heard(name, lease.id, now) || waiting_.contains((*site.edges)[nth].name);
      lease.silence = is_heard ? 0s : lease.silence + kLeaseTick;
      lease.was_heard |= lease.silence == 0s;
      // An origin that has restarted need not count again what another has counted.
      const bool agrees = !lease.was_heard && lease.silence >= kTimeToHear &&
                          log_.state().membership()->silent_to.contains((*site.edges)[nth].name);
      if (agrees || lease.silence >= lease.length)
        silent.keys.emplace((*site.edges)[nth].name, (*site.edges)[nth].key);
    }
  }
  waiting_.clear();
  return silent;
}

void LeaseKeeper::follow(const timeline::Membership& membership) {
  std::erase_if(sites_, [&](const auto& site) { return !membership.sites.contains(site.first); });
  for (const auto& [name, edges] : membership.sites) {
    Site& site = sites_[name];
    if (site.edges == edges) continue;
    const Site before = std::exchange(site, {edges});
    std::map<std::pair<std::string_view, std::string_view>, Lease> silences;
    for (std::size_t nth = 0; nth < before.leases.size(); ++nth)
      silences[{(*before.edges)[nth].name, (*before.edges)[nth].key}] = before.leases[nth];
    // One that has left and joined again between two ticks begins afresh.
    for (const timeline::FormerEdge& one : *membership.former) {
      if (one.left_at > last_departure_) silences.erase({one.edge.name, one.edge.key});
    }
    for (const timeline::JoinedEdge& edge : *edges) {
      const Lease& earlier = silences[{edge.name, edge.key}];
      site.leases.push_back({overload::edge_id(edge.name), membership.invitation(edge.invitation)->lease,
                             earlier.silence, earlier.was_heard});
    }
  }
  if (!membership.former->empty()) last_departure_ = membership.former->back().left_at;
}

void LeaseKeeper::submit(timeline::ChangeMembership change) {
  is_submitting_ = true;
  replica_.submit(ingest::IngestRequest{.what = std::move(change)},
                  [this](const Result<ingest::IngestResult>&) { is_submitting_ = false; });
}

}  // namespace tidewave::origin
