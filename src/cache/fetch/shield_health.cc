#include "cache/fetch/shield_health.h"

#include "cache/topology/ranking.h"
#include "cache/topology/warm_shields.h"

namespace tidewave::cache {
namespace {

// The first round takes start_spread(). Later rounds mend the connections to a shield that has restarted.
constexpr Duration kFirstTurnAfter = 250ms;
constexpr Duration kLaterRest = 1s;

// These three are beyond the round trip.
constexpr Duration kLateAfter = 2 * ParentLinks::kQueueTarget;
constexpr Duration kSilentAfter = ParentLinks::kLongestGap;
constexpr Duration kSilentOnFullLinksAfter = 3s;
// TCP's own retries grow too far apart to notice a repair.
constexpr Duration kRecheckInterval = 1s;
constexpr Duration kBetweenChecksOfAll = 5s;
constexpr Duration kJudgeInterval = 50ms;

const metrics::GaugeDef kSilent{"tidewave_cache_silent_shields",
                                "Shields that this cache passes over, because they answer no health check."};

}  // namespace

ShieldHealth::ShieldHealth(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                           const ParentLinks& links, const OwnStalls& stalls, std::function<bool()> congested)
    : scheduler_(scheduler),
      transport_(transport),
      links_(links),
      stalls_(stalls),
      congested_(std::move(congested)),
      silent_(metrics.gauge(kSilent)),
      turn_timer_(scheduler.after(kFirstTurnAfter, [this] { check_next(); })) {}

void ShieldHealth::reconfigure(const Fleet& fleet, std::string_view own_name, std::string_view region) {
  std::map<Address, Shield> before = std::exchange(shields_, {});
  turns_.clear();
  const Ranking ranking(fleet.shields);
  const bool is_shield = ranking.find(own_name) != nullptr;
  const std::size_t most = is_shield ? fleet.shields.size() : count_warm_shields(fleet, region);
  for (const Member* shield : ranking.order(hash_name(own_name), region)) {
    if (shield->name == own_name) continue;
    if (turns_.size() < most) turns_.push_back(shield->address);
    shields_.insert(before.extract(shield->address));
    shields_.try_emplace(shield->address);
  }
  first_round_rest_ = start_spread(fleet) / std::max<std::size_t>(most, 1);
  for (auto& [address, removed] : before) set_silent(removed, false);
}

void ShieldHealth::check(const Address& shield) {
  const auto found = shields_.find(shield);
  if (found == shields_.end() || found->second.unanswered_since) return;
  found->second.unanswered_since = scheduler_.now();
  if (!found->second.call) send_check(found->first, found->second);
  if (!judge_timer_) judge_timer_ = scheduler_.after(kLateAfter, [this] { judge(); });
}

void ShieldHealth::heard(const Address& shield) {
  const auto found = shields_.find(shield);
  if (found == shields_.end()) return;
  any_heard_at_ = scheduler_.now();
  found->second.is_connected = true;
  found->second.unanswered_since.reset();
  set_silent(found->second, false);
}

bool ShieldHealth::is_silent(const Address& shield) const {
  const auto found = shields_.find(shield);
  return found != shields_.end() && found->second.is_silent;
}

bool ShieldHealth::is_late(const Address& shield, Duration allowed) const {
  const auto found = shields_.find(shield);
  if (found == shields_.end() || !found->second.is_connected) return false;
  const std::optional<Instant>& since = found->second.unanswered_since;
  return since && is_overdue(shield, *since, allowed) && !congested_();
}

void ShieldHealth::check_next() {
  if (!turns_.empty() && needed_()) check(turns_[turns_taken_++ % turns_.size()]);
  turn_timer_ = scheduler_.after(turns_taken_ < turns_.size() ? first_round_rest_ : kLaterRest,
                                 [this] { check_next(); });
}

void ShieldHealth::send_check(const Address& address, Shield& shield) {
  const Duration timeout = shield.is_silent ? kRecheckInterval : kSilentOnFullLinksAfter;
  shield.call = transport_.send(
      address,
      {.target = std::string(kGreetingPath), .timeout = timeout + links_.round_trip(address).value_or(0s)},
      [this, &address, &shield, sent = scheduler_.now()](const Result<http::Response>& response) {
        const Handle finished = std::move(shield.call);
        if (response) return heard(address);
        if (shield.unanswered_since && is_overdue(address, sent, kLateAfter))
          return send_check(address, shield);
        shield.is_connected = false;
        shield.unanswered_since.reset();
        set_silent(shield, false);
      });
}

void ShieldHealth::judge() {
  const bool congested = congested_();
  bool any_open = false;
  bool any_late = false;
  bool any_lost = false;
  for (auto& [address, shield] : shields_) {
    if (!shield.unanswered_since || shield.is_silent) continue;
    const Instant since = *shield.unanswered_since;
    any_open = true;
    any_late |= is_overdue(address, since, kLateAfter);
    // If none answers, the fault is more likely here.
    set_silent(shield, any_heard_at_ > since &&
                           is_overdue(address, since, congested ? kSilentOnFullLinksAfter : kSilentAfter));
    any_lost |= shield.is_silent && shield.is_connected;
  }
  judge_timer_ = any_open ? scheduler_.after(kJudgeInterval, [this] { judge(); }) : nullptr;
  if (!any_late || congested || !needed_()) return;
  const bool is_due = scheduler_.now() >= next_check_of_all_;
  if (is_due) next_check_of_all_ = scheduler_.now() + kBetweenChecksOfAll;
  // Handshakes may be what made a check late, and a burst of them would make the others' checks late too.
  for (const Address& address : turns_) {
    if (shields_.at(address).is_connected ? is_due : any_lost) check(address);
  }
}

bool ShieldHealth::is_overdue(const Address& address, Instant since, Duration allowed) const {
  return stalls_.running_since(since) >= allowed + links_.round_trip(address).value_or(0s);
}

void ShieldHealth::set_silent(Shield& shield, bool is_silent) {
  if (std::exchange(shield.is_silent, is_silent) != is_silent) silent_.Increment(is_silent ? 1 : -1);
}

}  // namespace tidewave::cache
