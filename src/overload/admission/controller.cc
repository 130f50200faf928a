#include "overload/admission/controller.h"

#include <algorithm>
#include <cmath>

namespace tidewave::overload {
namespace {

double fading(Duration elapsed, Duration window) {
  return std::exp(-to_seconds(elapsed) / to_seconds(window));
}

bool is_within(Duration span, std::optional<Instant> since, Instant now) {
  return since && now - *since < span;
}

double ratio(double part, double whole) {
  return whole > 0 ? part / whole : 0;
}

double places_in(double capacity, double cost) {
  return cost > 0 ? capacity / cost : kUnlimited;
}

}  // namespace

Limit Decision::tightest() const {
  return static_cast<Limit>(std::ranges::max_element(use) - use.begin());
}

double Decision::level() const {
  return std::min(1.0, std::ranges::max(use));
}

// A quota that cannot be read shows only as stops, which begin well before the loop is always stopped.
// Interrupts count while the loop sleeps, as far as its cores are really that busy. Its own time holds the
// rest.
double Controller::Loop::use(const Vitals& vitals) const {
  const double own = rate(busy);
  return std::max({own, std::min(own + (1 - own) * vitals.interrupts, vitals.cores_busy), vitals.quota,
                   std::min(1.0, 2 * stopped)});
}

double Controller::Loop::use_by_viewers(const Vitals& vitals) const {
  return use(vitals) * (1 - std::min(kReliefShare, ratio(connecting, busy)));
}

void Controller::add(std::size_t index, const Usage& usage, Instant now) {
  Loop& loop = loops_[index];
  const LoopTotals before = std::exchange(loop.last, usage).totals;
  bytes_ += usage.needed_bytes;
  requests_ += usage.requests;
  joins_ += usage.joins;
  if (moves_) moves_->reloads += usage.reloads;
  media_seconds_ += usage.media_seconds;
  if (usage.has_players) loop.players_at = now;
  link_.add(usage, now);
  // A loop whose timer was late had no time to spare, even if it was stopped and so used none.
  const bool was_held_up = usage.elapsed - kTick >= kQueueDelay;
  const Duration busy = was_held_up ? usage.elapsed : usage.totals.awake - before.awake;
  loop.ticks_without_rest = 2 * busy < usage.elapsed ? 0 : loop.ticks_without_rest + 1;
  if (loop.ticks_without_rest > 0) loop.worked_at = now;
  // One pause says nothing about the load.
  if (usage.elapsed > kRecent && !is_within(kTrendWindow, std::exchange(loop.paused_at, now), now)) return;
  loop.waits.add(usage.in_loop, now);
  // A loop that keeps resting has no queue, though it may take seconds for new votes to say so.
  if (now >= loop.worked_at + kRecent) loop.waits = {};

  const double newcomers =
      1 - std::min(1.0, ratio(usage.reconnections, usage.totals.accepted - before.accepted));
  const double connecting = to_seconds(usage.totals.connecting - before.connecting);

  const double keep = fading(usage.elapsed, kLoadWindow);
  const auto add = [keep](double& sum, double more) { sum = sum * keep + more; };
  add(loop.seconds, to_seconds(usage.elapsed));
  add(loop.busy, to_seconds(busy));
  add(loop.connecting, was_held_up ? 0 : newcomers * std::min(connecting, to_seconds(busy)));
  const double awake = to_seconds(usage.totals.awake - before.awake);
  loop.connecting_share = std::lerp(std::min(1.0, ratio(connecting, awake)), loop.connecting_share, keep);
  loop.stopped = std::lerp(was_held_up ? 1.0 : 0.0, loop.stopped, fading(usage.elapsed, kTrendWindow));
  add(loop.work,
      usage.totals.bytes_sent - before.bytes_sent + kRequestBytes * (usage.requests + usage.excess_requests));
  add(loop.asked, usage.bytes + kRequestBytes * usage.requests);
  add(loop.asked_bytes, usage.bytes);
  add(loop.excess, usage.excess_bytes + kRequestBytes * usage.excess_requests);
  if (loop.excess > kPaceSwing * loop.asked) loop.excess_at = now;
}

// By the second of media, which neither a rush of joins nor a backlog changes. While the stream pauses there
// is none, and players only reload.
Controller::Cost Controller::cost_of_viewer(double viewers, Instant now) {
  const Duration elapsed = now - std::exchange(decided_at_, now).value_or(now);
  viewer_seconds_ += viewers * to_seconds(elapsed);
  const Cost cost{ratio(bytes_, media_seconds_),
                  ratio(requests_, std::max({media_seconds_, viewer_seconds_ / 2, 1.0}))};
  const double keep = fading(elapsed, kTrendWindow);
  for (double* sum : {&bytes_, &requests_, &media_seconds_, &viewer_seconds_}) *sum *= keep;
  return cost;
}

// Connections are spread evenly, so the loop with the least capacity speaks for all.
double Controller::processor_places(const Vitals& vitals, const Cost& cost) const {
  double least = kUnlimited;
  for (const Loop& loop : loops_) {
    const double served = ratio(loop.rate(loop.work), cost.work());
    const double use = loop.use_by_viewers(vitals);
    least = std::min(least, places_in(std::max(served, kFewestViewers * (1 - use)), use));
  }
  return least * static_cast<double>(loops_.size());
}

// Newcomers would get in at each peak of the estimate, and just below a quota that cannot be read the whole
// core seems free. So once the processor has been busy, the estimate rises only slowly. A dip in it that left
// time to spare is soon forgotten, because a machine's speed varies.
double Controller::places_for_admission(const Situation& situation, const Cost& cost, Instant now) {
  const auto is_busy = [&](const Loop& loop) { return loop.use(situation.vitals) >= kBusyShare; };
  const auto is_full = [&](const Loop& loop) { return loop.use(situation.vitals) >= kReliefShare; };
  const auto has_queue = [&](const Loop& loop) { return loop.waits.queued_share(now) == 1; };
  const bool any_full = std::ranges::any_of(loops_, is_full);
  const bool any_queue = std::ranges::any_of(loops_, has_queue);
  const double fewest = kFewestViewers * static_cast<double>(loops_.size());
  const double places = processor_places(situation.vitals, cost);
  if (any_full || (any_queue && std::ranges::any_of(loops_, is_busy))) busy_at_ = now;
  const bool remembers = is_within(kPatience, busy_at_, now) && situation.viewers >= fewest;
  if (!remembers || (any_full && places <= low_places_) || low_places_ == kUnlimited) {
    low_places_ = places;
  } else {
    // A loop that is behind works in large batches, and so seems larger than it is when it keeps up.
    const Duration window = any_full ? 2 * kPatience : kTrendWindow;
    const double most_rise = kPaceSwing * low_places_ + fewest;
    low_places_ += std::min(places - low_places_, most_rise) * (1 - fading(kTick, window));
  }
  // A small edge that only waits for its core, and keeps up, is not full.
  const double left = 1 - std::max(situation.vitals.quota, situation.vitals.interrupts);
  const double least = any_queue ? 0 : left * fewest;
  low_places_ = std::max(low_places_, least);
  const auto is_mobbed = [&](const Loop& loop) {
    return is_busy(loop) && loop.connecting_share > kLateShare;
  };
  if (situation.newcomers_queue && std::ranges::any_of(loops_, is_mobbed)) mobbed_at_ = now;
  // Sending away a crowd that outruns the processor takes a reserve of its own.
  const double share = is_within(kReaction, mobbed_at_, now) ? kAdmissionShare : 1;
  return share * std::min(low_places_, std::max(places, least));
}

// Connections beyond two for each viewer are somebody's excess, which the server closes when it must.
double Controller::descriptor_places(const Situation& situation) const {
  const double each = std::clamp(ratio(situation.vitals.connections, situation.viewers), 1.0, 2.0);
  return situation.vitals.most_connections / each;
}

// As in CoDel, a loop has a queue if even the luckiest request waited. But a request that follows a reply at
// once can be read in the same turn, however far behind the loop is. So when it serves clearly fewer viewers
// than it has, it is enough that many waited.
std::optional<Limit> Controller::standing_queue(const Situation& situation, const Cost& cost,
                                                Instant now) const {
  const bool serves_too_few = processor_places(situation.vitals, cost) < kBusyShare * situation.viewers;
  for (const Loop& loop : loops_) {
    if (loop.waits.queued_share(now) >= (serves_too_few ? kLateShare : 1) &&
        loop.use(situation.vitals) >= kBusyShare)
      return Limit::kProcessor;
    // A queue that excess has left behind says nothing about the room for players.
    if (is_within(kReaction, loop.excess_at, now)) continue;
    if (link_.is_late() || loop.waits_for_link()) return Limit::kLink;
  }
  return std::nullopt;
}

// In viewers. A link is not known to be wider than what it has carried, unless the operator says so. And a
// newcomer has only one segment in hand, so a rush of them must not be what finds the limit.
double Controller::trusted_load(const Situation& situation, const Cost& cost, Instant now) {
  double asked_bytes = 0;
  for (const Loop& loop : loops_) asked_bytes += loop.rate(loop.asked_bytes);
  load_ = std::lerp(ratio(asked_bytes, cost.bytes), load_, fading(kTick, kLoadWindow));
  const double grown = (1 + kLateShare) * situation.viewers;
  carried_ = link_.is_suspect() ? grown : std::max({grown, load_, carried_ * fading(kTick, kLinkMemory)});
  // A rush can overfill a small link before there are enough votes to be sure of it.
  if (is_within(kReaction, delayed_at_, now)) return grown + kFewestVotes / 2;
  return situation.max_viewers == kUnlimited ? carried_ + kSlowStart : kUnlimited;
}

Decision Controller::decide(const Situation& situation, Instant now) {
  const double viewers = situation.viewers;
  const Cost cost = cost_of_viewer(viewers, now);
  // The room that lowering makes is owed to those who were lowered.
  if (!situation.lowered) bytes_before_lowering_ = cost.bytes;
  const Cost full_cost{std::max(cost.bytes, bytes_before_lowering_), cost.requests};
  joins_ *= fading(kTick, kFirstRequest);
  const double joining = joins_ * to_seconds(kJoinCost) / to_seconds(kFirstRequest);
  link_.update(
      {viewers * cost.bytes, viewers * full_cost.bytes, situation.lowered, joining > kPaceSwing * viewers},
      now);

  Decision decision;
  Allowance& allowance = decision.allowance;
  double least = kUnlimited;
  const auto limit_to = [&](double places, Limit limit) {
    decision.use[static_cast<std::size_t>(limit)] = viewers / std::max(1.0, places);
    if (places >= least) return;
    least = places;
    allowance.limit = limit;
  };
  const double on_processor = places_for_admission(situation, full_cost, now);
  const double on_link = places_in(link_.capacity(), full_cost.bytes);
  const double measured = std::min(on_processor, on_link);
  // What fills the processor beside a few viewers is not their requests.
  const bool is_mostly_requests = 2 * viewers >= kFewestViewers && !full_cost.is_mostly_bytes();
  limit_to((is_mostly_requests ? kShareWithoutLowering : kMeasuredShare) / kAdmissionShare * on_processor,
           Limit::kProcessor);
  limit_to(kMeasuredShare / kAdmissionShare * on_link, Limit::kLink);
  allowance.places_while_joining = measured;
  allowance.first_offer = kFewestViewers * static_cast<double>(loops_.size());
  allowance.joining_limit = allowance.limit;
  limit_to(situation.max_viewers, Limit::kViewers);
  limit_to(descriptor_places(situation), Limit::kDescriptors);
  if (situation.vitals.memory >= kAdmissionShare) limit_to(0, Limit::kMemory);
  decision.use[static_cast<std::size_t>(Limit::kMemory)] = situation.vitals.memory;
  if (situation.draining) {
    least = 0;
    allowance.limit = Limit::kDraining;
  }
  allowance.places = least == 0 ? 0 : std::max(1.0, std::floor(kAdmissionShare * least));
  // Just after a cut, the site as a whole is short, whether or not this edge has noticed.
  if (!situation.lowered) unlowered_at_ = now;
  const bool was_just_lowered = situation.lowered && is_within(kSettling, unlowered_at_, now);
  // A viewer who is moved to a loop or a link with a queue may wait too long for its handshake. Nor is the
  // time that newcomers take spare: the server gives them a step of every round.
  const auto begins_to_queue = [&](const Loop& loop) {
    return loop.use(situation.vitals) >= kBusyShare && loop.waits.queued_share(now) > 0;
  };
  // A small edge that only waited for its core, and kept up, was not full.
  const bool was_full = is_within(kReaction, busy_at_, now) &&
                        (viewers >= allowance.first_offer || is_within(kReaction, processor_queued_at_, now));
  const bool is_behind =
      is_within(kSettling, mobbed_at_, now) || was_full || is_within(kSettling, link_queued_at_, now) ||
      is_within(kLoadWindow, delayed_at_, now) || std::ranges::any_of(loops_, begins_to_queue);
  const auto connecting = [](const Loop& loop) { return loop.rate(loop.connecting); };
  const double for_viewers = 1 - connecting(*std::ranges::max_element(loops_, {}, connecting));
  const double most =
      std::min({measured, situation.max_viewers, descriptor_places(situation), for_viewers * low_places_});
  const bool takes_over = least != 0 && !was_just_lowered && !is_behind;
  decision.spare = takes_over ? std::max(0.0, kReliefShare * most - viewers) : 0;

  const std::optional<Limit> queue = standing_queue(situation, cost, now);
  const bool has_queue_on_link = link_.is_full() || std::ranges::any_of(loops_, &Loop::waits_for_link);
  const bool has_queue = queue || has_queue_on_link || link_.is_late();
  if (queue == Limit::kProcessor) processor_queued_at_ = now;
  if (has_queue_on_link) link_queued_at_ = now;
  allowance.has_queue = has_queue;
  if (queue) {
    allowance.places_while_joining = 0;
    allowance.joining_limit = *queue;
  }
  decision.is_delayed = link_.is_suspect();
  if (decision.is_delayed) delayed_at_ = now;
  if (const double cautious = trusted_load(situation, cost, now); cautious < allowance.places_while_joining) {
    allowance.places_while_joining = cautious;
    allowance.joining_limit = Limit::kLink;
  }
  relieve(situation, cost, decision, now);
  relieve_at_once(situation, cost, decision, now);
  // What the others said of their room is older than the cut.
  if (was_just_lowered) decision.excess = std::max(0.0, viewers - situation.max_viewers);
  for (const Loop& loop : loops_) decision.rates.push_back(rates(loop, situation.vitals, has_queue, now));
  return decision;
}

// Not if requests or the idle loops are what costs. Nor if the process is stopped again and again, but
// catches up each time.
bool Controller::lowering_helps_processor(double viewers, const Cost& cost, Instant now) const {
  const auto only_stutters = [&](const Loop& loop) {
    return is_within(kTrendWindow, loop.paused_at, now) && loop.ticks_without_rest <= kTicksToCatchUp;
  };
  const bool is_mostly_idling = viewers * cost.bytes < kFewestViewers * kRequestBytes;
  return cost.is_mostly_bytes() && !is_mostly_idling && !std::ranges::all_of(loops_, only_stutters);
}

// Playing viewers are touched only when a resource's count and its own queue both say that they are too many.
void Controller::relieve(const Situation& situation, const Cost& cost, Decision& decision, Instant now) {
  const double viewers = situation.viewers;
  decision.excess = std::max(0.0, viewers - situation.max_viewers);
  // Pacing makes a link that is only just too narrow look well for seconds at a time.
  const double on_link =
      is_within(kReaction, link_queued_at_, now) ? places_in(link_.capacity(), cost.bytes) : kUnlimited;
  const double on_processor = is_within(kLoadWindow, processor_queued_at_, now)
                                  ? processor_places(situation.vitals, cost)
                                  : kUnlimited;
  const double places = std::min(on_link, on_processor);
  const double limit = (short_since_ ? kAdmissionShare : kReliefShare) * places;
  if (viewers <= limit) return short_since_.reset();

  if (!short_since_) {
    short_since_ = now;
    if (!is_within(kReaction + kLongestSilence, shortage_.began, now))
      shortage_ = {now, viewers, situation.room_in_site};
    moves_.reset();
  }
  // The other edges are given a moment to say that they are short too.
  // A viewer who is moved must connect anew, which a crowd may not let it.
  if (now - *short_since_ >= kLoadWindow && !is_within(kSettling, mobbed_at_, now))
    decision.excess = std::max(decision.excess, viewers - kAdmissionShare * places);
  if (now - *short_since_ >= kLoadWindow) follow_moves(viewers, viewers - kAdmissionShare * places, now);
  const double shortfall = viewers - (lowering_helps_processor(viewers, cost, now) ? places : on_link);
  // A small shortfall may be an error of measurement, and uses up the players' buffers slowly.
  const bool is_plain = places < on_link || std::ranges::any_of(loops_, &Loop::falls_behind);
  const bool is_sure =
      !is_within(is_plain ? kLongestSilence : kReaction + kLongestSilence, short_since_, now);
  decision.is_short = shortfall > (is_sure ? 0 : kLateShare * viewers);
  decision.strained = decision.is_short && shortfall > usable_room(situation, now);
}

// Moves can fail for reasons that only trying shows. But playlist requests can come in lumps, and without one
// there has been no try. That may not take long.
void Controller::follow_moves(double viewers, double excess, Instant now) {
  if (moves_ && (moves_->are_too_few || now < moves_->since + kLoadWindow)) return;
  const bool are_too_few = moves_ && moves_->viewers - viewers < kPaceSwing * excess;
  if (are_too_few && moves_->reloads < kPaceSwing * excess && now < moves_->since + kLongestSilence) return;
  moves_ = {now, viewers, are_too_few};
}

double Controller::usable_room(const Situation& situation, Instant now) const {
  const bool moves_fail =
      short_since_ && (now - *short_since_ >= kReaction || (moves_ && moves_->are_too_few));
  if (moves_fail || situation.cannot_move > kMostStaying) return 0;
  // The neighbours offer nothing while they greet those who were moved. If they fall short, they say so.
  const double moved = shortage_.viewers - situation.viewers;
  const bool has_shed =
      is_within(kReaction + kLongestSilence, shortage_.began, now) && moved >= kLateShare * shortage_.viewers;
  return std::max(situation.room_in_site, has_shed ? shortage_.room - moved : 0);
}

// The fading means take seconds to show all of a loss, or the load after a raise of the ceiling. These
// queues cannot wait for them.
void Controller::relieve_at_once(const Situation& situation, const Cost& cost, Decision& decision,
                                 Instant now) const {
  const auto is_sinking = [&](const Loop& loop) {
    return loop.use(situation.vitals) >= kBusyShare - kPaceSwing && loop.waits.queued_share(now) >= 0.5;
  };
  const bool any_sinks =
      lowering_helps_processor(situation.viewers, cost, now) && std::ranges::any_of(loops_, is_sinking);
  double places = any_sinks ? processor_places(situation.vitals, cost) : kUnlimited;
  // A few quick deliveries can make a link seem wider than it is, but not what it has carried.
  const double carried = places_in(link_.carried_while_late(), cost.bytes);
  if (carried < (1 - kLateShare) * situation.viewers && is_within(kReaction, link_queued_at_, now))
    places = std::min(places, carried);
  const double shortfall = situation.viewers - places;
  const bool raise_failed = situation.lowered && std::ranges::any_of(loops_, &Loop::falls_behind);
  decision.is_short = (decision.is_short || raise_failed || shortfall > 0);
  decision.strained |= decision.is_short && (raise_failed || shortfall > usable_room(situation, now));
  // A small edge has too few deliveries to be sure in time. But its site is, if others say the same.
  decision.is_short |= link_.piles_up(situation.viewers * cost.bytes);
  // A link that only just carries one rung must not be given the next. But an old limit proves nothing.
  decision.is_short |=
      situation.lowered && link_.was_full_lately() && std::ranges::any_of(loops_, &Loop::waits_for_link);
}

Rates Controller::rates(const Loop& loop, const Vitals& vitals, bool has_queue, Instant now) const {
  const auto need = [](const Loop& one) { return 1 + one.asked_bytes + one.last.paced_bytes; };
  double all_needs = 0;
  double all_bytes = 0;
  bool has_players = false;
  for (const Loop& other : loops_) {
    all_needs += need(other);
    all_bytes += other.rate(other.asked_bytes);
    has_players |= is_within(kLinger, other.players_at, now);
  }
  Rates rates{.segments = link_.pace() * need(loop) / all_needs, .link_is_idle = link_.is_idle()};
  if (!has_players) return rates;

  // Excess gets what the players leave. It grows by steps, because the link's capacity may be unknown.
  const double asked = loop.rate(loop.asked);
  const double on_processor = places_in(kReliefShare * loop.rate(loop.work), loop.use(vitals)) - asked;
  const double on_link = (kBusyShare * link_.capacity() - all_bytes) / static_cast<double>(loops_.size());
  const double step =
      kSlowdown * loop.rate(loop.excess) + kLateShare * asked + kFewestViewers * kRequestBytes;
  const bool is_short = has_queue || vitals.socket_memory >= 0.5;
  const double trickle = kRequestBytes / to_seconds(kTick);
  rates.excess = std::max(trickle, is_short ? 0 : std::min({on_processor, on_link, step}));
  return rates;
}

}  // namespace tidewave::overload
