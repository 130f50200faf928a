#include "overload/pacing/fair_share.h"

#include <algorithm>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {

Grant FairShare::charge(SessionId session, const Segment& segment, bool is_starting, Instant now) {
  Account& account = accounts_[session];
  const Duration ahead = std::max(account.charged_until, now) - now;
  const Duration cost = from_seconds(to_seconds(segment.duration) * segment.share_of_top / kShare);
  const Duration burst = account.burst = std::max(kShareBurst, segment.duration * (kShareBurst / 2s));
  if (!segment.is_alternative && !std::exchange(account.has_variant, true))
    account.next_alternative = std::exchange(account.next, 0);
  const bool is_beside = segment.is_alternative && account.has_variant;
  const bool is_new = segment.number >= (is_beside ? account.next_alternative : account.next);
  // No player wants many copies of the live segments. One that rewinds needs all the buffer that it can get.
  if (!(is_new && segment.is_live) && ahead + cost > (segment.is_live ? burst / 2 : burst)) {
    account.took_excess = true;
    return {.is_excess = true};
  }

  account.charged_until = now + std::min(ahead + cost, burst + cost);
  // Being small, these pass a full link in time. So they say nothing of the link, or of how far a player is.
  if (is_beside) {
    if (is_new) account.next_alternative = segment.number + 1;
    return {.is_needed = is_new, .needed_by = now, .duration = segment.duration};
  }
  Grant grant{.advances = is_new, .duration = segment.duration};
  grant.votes = grant.advances && !std::exchange(account.took_excess, false) && 2 * ahead <= burst;
  if (grant.advances) {
    if (account.advanced_at != Instant::min()) {
      account.behind = std::clamp<Duration>(
          account.behind + now - account.advanced_at - segment.duration * 11 / 10, 0s, segment.duration);
    }
    grant.falls_behind = 2 * account.behind >= segment.duration;
    if (now <= std::exchange(account.advanced_at, now) + segment.duration + 2 * kTick)
      account.kept_up_with = std::max(account.kept_up_with, account.taken);
    grant.keeps_up = segment.share_of_top <= account.kept_up_with;
    // No player is taken to hold more than the three segments that it begins with.
    account.buffer_end = std::clamp(account.buffer_end, now, now + 2 * segment.duration) + segment.duration;
    account.next = segment.number + 1;
    // A viewer's first audio may come before its video, and would make it seem a listener.
    account.began = std::min(account.began, now);
    if (account.has_variant || now - account.began >= segment.duration) grant.media = segment.duration;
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
