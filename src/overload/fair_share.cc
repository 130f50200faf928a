#include "overload/fair_share.h"

#include <algorithm>

#include "overload/tuning.h"

namespace tidewave::overload {

Grant FairShare::charge(SessionId session, const Segment& segment, bool is_starting, Instant now) {
  Account& account = accounts_[session];
  const Duration ahead = std::max(account.charged_until, now) - now;
  const Duration cost = from_seconds(to_seconds(segment.duration) * segment.share_of_top / kShare);
  const Duration burst = account.burst = std::max(kShareBurst, segment.duration * (kShareBurst / 2s));
  Grant grant{.advances = segment.number >= account.next, .duration = segment.duration};
  grant.is_excess = !(grant.advances && segment.is_live) && ahead + cost > burst;
  if (grant.is_excess) return {.is_excess = true};

  account.charged_until = now + std::min(ahead + cost, burst + cost);
  grant.votes = grant.advances && 2 * ahead <= burst;
  if (grant.advances) {
    // No player is taken to hold more than the three segments that it begins with.
    account.buffer_end = std::clamp(account.buffer_end, now, now + 2 * segment.duration) + segment.duration;
    account.next = segment.number + 1;
    account.taken = 0;
  }
  grant.is_needed = segment.number + 1 == account.next && (account.taken += segment.share_of_top) <= kShare;
  // Whatever a playing session waits for also holds up its next segment.
  grant.needed_by = account.buffer_end + (is_starting ? kLinger : -segment.duration);
  return grant;
}

// Small requests may run further ahead, so that a session's excess of segments does not hold up its reloads.
bool FairShare::charge(SessionId session, Instant now) {
  Account& account = accounts_[session];
  const Instant charged_until = std::max(account.charged_until, now) + kTick;
  if (charged_until - now > 2 * account.burst) return false;
  account.charged_until = charged_until;
  return true;
}

void FairShare::forget_idle(Instant now) {
  if (now - swept_at_ < kLongestSilence) return;
  swept_at_ = now;
  boost::unordered::erase_if(accounts_, [&](const auto& entry) {
    const Account& account = entry.second;
    return account.charged_until <= now && account.buffer_end + kLinger <= now;
  });
}

}  // namespace tidewave::overload
