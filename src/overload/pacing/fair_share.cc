#include "overload/pacing/fair_share.h"

#include <algorithm>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {

bool FairShare::RealTime::take(Duration time, Duration burst, Instant now) {
  if (until > now + burst) return false;
  until = std::max(until, now) + time;
  return true;
}

// Whether it takes the player further.
bool FairShare::Progress::note(const Segment& segment) {
  const bool is_back = !segment.is_live && segment.number + 1 < front;
  if (is_back ? segment.number + 1 == back : segment.number < front) return false;
  (is_back ? back : front) = segment.number + 1;
  return true;
}

Grant FairShare::charge(SessionId session, const Segment& segment, bool is_starting, Instant now) {
  Shard& shard = shard_of(session);
  const std::lock_guard lock(shard.mutex);
  Account& account = shard.accounts[session];
  // A place has one share, which is its latest session's. That may watch another channel, with other numbers.
  if (segment.handovers < account.handovers)
    return {.is_excess = true, .played = segment.is_alternative ? 0s : segment.duration};
  if (segment.handovers > account.handovers) account = {.handovers = segment.handovers};
  const Duration ahead = std::max(account.charged_until, now) - now;
  const Duration cost = from_seconds(to_seconds(segment.duration) * segment.share_of_top / kShare);
  const Duration burst = account.burst = std::max(kShareBurst, segment.duration * (kShareBurst / 2s));
  if (!segment.is_alternative && !std::exchange(account.has_variant, true)) {
    account.next_alternative = std::exchange(account.front.next, 0);
    account.progress = {};
  }
  const bool is_beside = segment.is_alternative && account.has_variant;
  const Duration played = !is_beside && account.progress.note(segment) ? segment.duration : 0s;
  const bool is_new = segment.number >= (is_beside ? account.next_alternative : account.front.next);
  // No player wants many copies of the live segments. One that rewinds needs all the buffer that it can get.
  if (!(is_new && segment.is_live) && ahead + cost > (segment.is_live ? burst / 2 : burst)) {
    account.took_excess = true;
    return {.is_excess = true, .played = played};
  }

  account.charged_until = now + std::min(ahead + cost, burst + cost);
  const Instant after_all_players = now + burst;
  // Being small, these pass a full link in time. So they say nothing of the link, or of how far a player is.
  if (is_beside) {
    if (is_new) account.next_alternative = segment.number + 1;
    if (!segment.is_live && !account.alternatives.take(segment.duration / kMostAlternatives, burst, now))
      return {.needed_by = after_all_players, .duration = segment.duration};
    return {.is_needed = is_new || !segment.is_live, .needed_by = now, .duration = segment.duration};
  }
  const bool is_back = !segment.is_live && segment.number + 1 < account.front.next;
  Playhead& head = is_back ? account.back : account.front;
  Grant grant{.advances = is_back ? segment.number + 1 != head.next : is_new,
              .duration = segment.duration,
              .played = played};
  grant.votes = grant.advances && !std::exchange(account.took_excess, false) && 2 * ahead <= burst;
  if (grant.advances) {
    // A player asks for its second segment as soon as it has the first, and begins to play.
    if (std::exchange(head.is_starting, is_starting)) head.start_delay = now - account.advanced_at;
    judge_progress(account, std::exchange(head.taken, 0), segment, grant, now);
    // No player is taken to hold more than the three segments that it begins with.
    const auto held_until = [&](Instant end) { return std::clamp(end, now, now + 2 * segment.duration); };
    grant.start_delay = head.start_delay =
        held_until(head.buffer_end + head.start_delay) - held_until(head.buffer_end);
    head.buffer_end = held_until(head.buffer_end) + segment.duration;
    // A seek empties the buffer that it has been given.
    if (segment.number < head.next || segment.number >= head.next + segment.stride)
      head.given = account.alternatives = {};
    head.next = segment.number + 1;
    head.is_far_ahead = !head.given.take(segment.duration, burst, now) && !segment.is_live;
    // A viewer's first audio may come before its video, and would make it seem a listener.
    account.began = std::min(account.began, now);
    const bool is_known = account.has_variant || now - account.began >= segment.duration;
    // However much it takes, a session is one of the viewers whose mean cost is measured.
    if (is_known && !head.is_far_ahead && account.media.take(segment.duration, burst, now))
      grant.media = segment.duration;
  }
  grant.is_needed =
      segment.number + 1 == head.next && (head.taken += segment.share_of_top) <= kShare && !head.is_far_ahead;
  // Whatever a playing session waits for also holds up its next segment.
  grant.needed_by = head.buffer_end + (is_starting ? kLinger : -segment.duration);
  if (!grant.is_needed && !segment.is_live) grant.needed_by = after_all_players;
  return grant;
}

// `taken` is what it fetched of the number before.
void FairShare::judge_progress(Account& account, double taken, const Segment& segment, Grant& grant,
                               Instant now) {
  if (account.advanced_at != Instant::min()) {
    account.behind = std::clamp<Duration>(
        account.behind + now - account.advanced_at - segment.duration * 11 / 10, 0s, segment.duration);
  }
  grant.falls_behind = 2 * account.behind >= segment.duration;
  if (now <= std::exchange(account.advanced_at, now) + segment.duration + 2 * kTick)
    account.kept_up_with = std::max(account.kept_up_with, taken);
  grant.keeps_up = segment.share_of_top <= account.kept_up_with;
}

// Small requests may run further ahead, so that a session's excess of segments does not hold up its reloads.
bool FairShare::charge(SessionId session, Instant now) {
  Shard& shard = shard_of(session);
  const std::lock_guard lock(shard.mutex);
  Account& account = shard.accounts[session];
  const Instant charged_until = std::max(account.charged_until, now) + kTick;
  if (charged_until - now > 2 * account.burst) return false;
  account.charged_until = charged_until;
  return true;
}

void FairShare::forget_idle(Instant now) {
  Instant swept_at = swept_at_;
  if (now - swept_at < kLongestSilence || !swept_at_.compare_exchange_strong(swept_at, now)) return;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    boost::unordered::erase_if(shard.accounts, [&](const auto& entry) {
      const Account& account = entry.second;
      return account.charged_until <= now &&
             std::max(account.front.buffer_end, account.back.buffer_end) + kLinger <= now;
    });
  }
}

}  // namespace tidewave::overload
