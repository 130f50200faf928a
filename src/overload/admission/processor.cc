#include "overload/admission/processor.h"

#include <algorithm>
#include <cmath>

namespace tidewave::overload {

void Processor::add(std::size_t index, const Usage& usage, Instant now) {
  Loop& loop = loops_[index];
  const LoopTotals before = std::exchange(loop.totals, usage.totals);
  const double elapsed = to_seconds(usage.elapsed);
  const double awake = to_seconds(usage.totals.awake - before.awake);
  // A loop whose timer was late had no time to spare, even if it was stopped and so used none.
  const bool was_held_up = usage.elapsed - kTick >= kQueueDelay;
  // A wait for a busy core shows in its use for as long as it lasts, so unlike a stop it need not be
  // remembered. But the kernel counts a spent quota as such a wait.
  const Duration waiting = vitals_.quota < 0.5 ? usage.totals.waiting - before.waiting : 0s;
  const bool was_stopped = was_held_up && usage.elapsed - kTick - waiting >= kQueueDelay;
  const double busy = was_held_up ? elapsed : awake;
  (2 * busy < elapsed ? loop.rested_at : loop.worked_at) = now;
  // One pause says nothing about the load.
  if (usage.elapsed > kPause && now >= std::exchange(loop.paused_at, now) + kTrendWindow) return;
  loop.waits.add(usage.in_loop, now);
  // While the stops go on, so does the quota.
  if (was_stopped && loop.waits.is_on() && now < capped_at_ + kCooldown) capped_at_ = now;

  const double accepted =
      std::max(0.0, usage.totals.accepted - usage.totals.ungreeted - (before.accepted - before.ungreeted));
  const double connecting = std::min(busy, to_seconds(usage.totals.connecting - before.connecting));
  const double returns = std::max(0.0, usage.reconnections - usage.guests);
  const double for_arrivals = was_held_up ? 0 : connecting * (1 - std::min(1.0, ratio(returns, accepted)));
  const double work =
      work_of({usage.totals.bytes_sent - before.bytes_sent, usage.requests + usage.excess_requests});

  const double keep = fading(usage.elapsed, kLoadWindow);
  loop.seconds = keep * loop.seconds + elapsed;
  loop.busy = keep * loop.busy + busy;
  loop.connecting = keep * loop.connecting + for_arrivals;
  loop.work = keep * loop.work + work;
  loop.accepted = keep * loop.accepted + accepted;
  loop.guests = keep * loop.guests + usage.guests;
  loop.connecting_share = std::lerp(std::min(1.0, ratio(connecting, awake)), loop.connecting_share, keep);
  loop.stopped = std::lerp(was_stopped ? 1.0 : 0.0, loop.stopped, fading(usage.elapsed, kTrendWindow));

  const double kept = std::exp(-accepted / kFewestViewers);
  handshakes_ = kept * handshakes_ + accepted;
  handshake_seconds_ = kept * handshake_seconds_ + connecting;

  const double serving = std::max(busy, use(loop) * elapsed) - for_arrivals;
  // The debt is only inferred from the mean demand, and viewers can ask in bursts. So it goes as soon as the
  // loop finds nothing to do for them, or has time to spare and keeps nobody waiting.
  const double played = ratio(work, work_of(cost_ * viewers_) / count());
  const bool has_caught_up =
      work == 0 || now >= loop.worked_at + kRecent ||
      (busy < kFullShare * elapsed && usage.in_loop.queued <= kQueuedShare * usage.in_loop.count());
  Backlog& backlog = loop.backlog;
  const double slowly = fading(usage.elapsed, kTrendWindow);
  backlog = {backlog.owed + serving - played, slowly * backlog.seconds + serving,
             slowly * backlog.work + work};
  if (has_caught_up || backlog.owed <= 0) backlog = {};
}

// A quota that cannot be read shows only as stops, which begin well before the loop is always stopped.
// Interrupts count while the loop sleeps, as far as its cores are really that busy. Its own time holds the
// rest.
double Processor::use(const Loop& loop) const {
  const double own = ratio(loop.busy, loop.seconds);
  return std::max({own, std::min(own + (1 - own) * vitals_.interrupts, vitals_.cores_busy), vitals_.quota,
                   std::min(1.0, 2 * loop.stopped)});
}

double Processor::greeting_guests(const Loop& loop) {
  return ratio(loop.connecting, loop.seconds) * std::min(1.0, ratio(loop.guests, loop.accepted));
}

double Processor::work_rate(std::size_t index) const {
  const Loop& loop = loops_[index];
  return use(loop) > 0 ? ratio(loop.work, loop.seconds) / use(loop) : kUnlimited;
}

// Connections are spread evenly, so the loop with the least capacity speaks for all.
double Processor::viewers_served(const Load& cost) const {
  double least = kUnlimited;
  // At their present cost, or a lowered audience would pass for a small one.
  const double fewest = kFewestViewers * (work_of(cost) > 0 ? work_of(cost_) / work_of(cost) : 1);
  for (const Loop& loop : loops_) {
    const double served = ratio(loop.work, loop.seconds * work_of(cost));
    const double by_viewers = use(loop) * (1 - std::min(kFullShare, ratio(loop.connecting, loop.busy)));
    if (by_viewers > 0) least = std::min(least, std::max(served, fewest * (1 - by_viewers)) / by_viewers);
  }
  return least * count();
}

void Processor::update(const Vitals& vitals, double viewers, const Load& cost, const Load& full_cost,
                       bool newcomers_queue, Instant now) {
  vitals_ = vitals;
  viewers_ = viewers;
  cost_ = cost;
  full_cost_ = full_cost;
  updated_at_ = now;
  const double fewest = kFewestViewers * count();
  const double measured = viewers_served(full_cost);
  bool is_full = false;
  bool any_queue = false;
  bool greets_guests = false;
  for (const Loop& loop : loops_) {
    // A rush of joins fills a loop for a moment, and says nothing of its limit unless the loop is stopped.
    const bool is_busy = use(loop) >= kFullShare || has_queue(loop);
    const bool is_stopped = loop.stopped >= 1 - kFullShare;
    is_full |= is_busy && (is_stopped || viewers >= kAdmissionShare * measured);
    if (is_busy && is_stopped) capped_at_ = now;
    any_queue |= has_queue(loop);
    greets_guests |= greeting_guests(loop) > 1 - kBusyShare;
    if (newcomers_queue && use(loop) >= kAdmissionShare && loop.connecting_share > 0.25) mobbed_at_ = now;
  }
  // A small edge that only waits for its core, and keeps up, is not full. Nor for long is one that guests'
  // handshakes have filled, and those who send them cannot afford a pause.
  if (any_queue || (is_full && viewers >= fewest))
    full_until_ = std::max(full_until_, now + (greets_guests ? kRecent : kReaction));
  const double least =
      any_queue || 2 * viewers > fewest ? 0 : fewest * (1 - std::max(vitals.quota, vitals.interrupts));

  // Just below a quota that cannot be read the whole core seems free. So once a full loop has been stopped,
  // the estimate rises only slowly. A dip that left time to spare is soon forgotten, as a machine's speed
  // varies.
  const bool is_free = now >= capped_at_ + kCooldown;
  if (is_free && 2 * viewers > std::max(measured, steady_)) {
    // Otherwise newcomers would get in at each peak of the figure, and be refused at each dip. What is
    // averaged is the cost of a viewer.
    steady_ = 1 / std::lerp(1 / std::max(1.0, measured), 1 / std::max(1.0, steady_),
                            fading(kTick, kTrendWindow / 2));
  } else if (is_free || viewers < fewest || steady_ == kUnlimited || (is_full && measured <= steady_)) {
    steady_ = measured;
  } else {
    const double rise = std::min(measured - steady_, steady_ / 10 + fewest);
    steady_ += rise * (1 - fading(kTick, is_full ? 2 * kCooldown : kTrendWindow));
  }
  steady_ = std::max(steady_, least);
  // Sending a crowd away takes a reserve of its own.
  capacity_ = (now < mobbed_at_ + kReaction ? kAdmissionShare : 1) *
              (is_free ? steady_ : std::clamp(measured, least, steady_));
}

Supply Processor::supply() const {
  const Load demand = cost_ * viewers_;
  const double need = work_of(demand) / count();
  Supply supply{.viewers = viewers_served(cost_)};
  double while_behind = kUnlimited;
  for (const Loop& loop : loops_) {
    if (!has_queue(loop) || updated_at_ >= loop.worked_at + kRecent) continue;
    supply.has_queue = true;
    // A process that is stopped again and again, but catches up each time, is not behind.
    const bool stutters =
        updated_at_ < loop.paused_at + kTrendWindow && updated_at_ < loop.rested_at + kLongestSilence;
    const Backlog& backlog = loop.backlog;
    if (stutters || backlog.seconds < to_seconds(kRecent)) continue;
    // The smoothed figure takes a second to show all of a sudden loss, and swings with bursts of requests.
    const double served = std::max(1 - kFullShare, ratio(backlog.work, need * backlog.seconds));
    while_behind = std::min(while_behind, served * viewers_);
    supply.lag = std::max(supply.lag, from_seconds(backlog.owed / served));
  }
  if (while_behind != kUnlimited) supply.viewers = while_behind;
  // The backlog is already no burst. But where a quota stops the loop, its speed swings widely.
  if (updated_at_ >= capped_at_ + kCooldown) supply.tolerated_lag = kPause;
  // Fewer bytes are no help if requests, or the idle loops, are what costs.
  if (is_mostly_bytes(full_cost_) && viewers_ * full_cost_.bytes >= kFewestViewers * kRequestBytes)
    supply.bytes = supply.viewers * work_of(cost_) - kRequestBytes * demand.requests;
  return supply;
}

// A viewer who is moved to a loop with a queue may wait too long for its handshake. Nor is the time that
// newcomers take spare: the server gives them a step of every round.
double Processor::capacity_for_moves(Instant now) const {
  if (is_mobbed(now) || now < full_until_) return 0;
  double connecting = 0;
  for (const Loop& loop : loops_)
    connecting = std::max(connecting, ratio(loop.connecting, loop.seconds) - greeting_guests(loop));
  return std::min(capacity_, (1 - connecting) * steady_);
}

double Processor::handshakes_a_second() const {
  if (handshakes_ < kFewestVotes || handshake_seconds_ == 0) return kUnlimited;
  double least_free = 1;
  double waiting = 0;
  for (const Loop& loop : loops_) {
    least_free = std::min(least_free, 1 - use(loop) + greeting_guests(loop));
    waiting += loop.totals.ungreeted;
  }
  // Those who wait already are to be in within kLoadWindow.
  return std::max(
      0.0, least_free * count() * handshakes_ / handshake_seconds_ - waiting / to_seconds(kLoadWindow));
}

Duration Processor::handshake_cost() const {
  if (capacity_ == kUnlimited || handshakes_ < kFewestVotes) return {};
  return from_seconds(handshake_seconds_ / handshakes_ * capacity_ / count());
}

}  // namespace tidewave::overload
