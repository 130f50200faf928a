#include "overload/admission/controller.h"

#include <algorithm>
#include <cmath>

#include "overload/routing/move_pace.h"

namespace tidewave::overload {
namespace {

// A resource that lacks this share of the demand is plainly too small. A smaller shortfall may be an error of
// measurement, and uses up the players' buffers slowly, so it must lag for longer.
constexpr double kPlainShortfall = 0.25;
// While a resource lacks some bytes a second, a ceiling leaves this many times as many unused, so that the
// players' buffers fill again.
constexpr double kCatchUp = 1.5;
// Load that may meet an unknown limit grows by steps: this share of what was just carried, and for newcomers
// the load of so many viewers besides.
constexpr double kStep = 0.25;
constexpr double kFirstStep = 40;
// The viewers of a silent edge come with about 2 s left in their buffers. Their next segment needs the rest.
constexpr Duration kTimeForHandshakes = 1500ms;
// A viewer who is moved to another site may stay far from home for good, so a brief queue is borne.
constexpr Duration kLagToShed = kRecent;
// Newcomers get at most these shares. journal/admitted-share.md has the stalls that more would cost.
constexpr double kProcessorShare = 0.8;
constexpr double kLinkShare = 0.7;
// A quiet processor on a busy machine may carry this many times what it reckons.
constexpr double kGuessErrsBy = 8;
// No reserve is larger than half. That much survives a halving without any lowering.
constexpr double kLeastShare = 0.5;

// The share of a capacity that leaves room for this edge's part of one other edge's viewers, each of whom
// needs a handshake that costs as much as playing for `handshake`.
double share_for_newcomers(double most, double edges_in_site, Duration handshake = {}) {
  if (edges_in_site <= 1) return most;
  const double reserve = (1 + to_seconds(handshake) / to_seconds(kTimeForHandshakes)) / (edges_in_site - 1);
  return std::clamp(kFullShare / (1 + reserve), kLeastShare, most);
}

double places_in(double capacity, double cost) {
  return cost > 0 ? capacity / cost : kUnlimited;
}

// Connections beyond two for each viewer are somebody's excess, which the server closes when it must.
double descriptor_places(const Situation& situation) {
  const double each = std::clamp(ratio(situation.vitals.connections, situation.viewers), 1.0, 2.0);
  return situation.vitals.most_connections / each;
}

}  // namespace

Limit Decision::tightest() const {
  return static_cast<Limit>(std::ranges::max_element(use) - use.begin());
}

double Decision::level() const {
  return std::min(1.0, std::ranges::max(use));
}

void Controller::add(std::size_t index, const Usage& usage, Instant now) {
  processor_.add(index, usage, now);
  link_.add(usage, now);
  late_viewers_.add(usage.deliveries, now);
  slow_subscriber_.add(usage.deliveries, now);
  relief_.note_reloads(usage.reloads);
  taken_.bytes += usage.needed_bytes;
  taken_.requests += usage.requests;
  media_seconds_ += usage.media_seconds;
  if (usage.joins > 0) joined_at_ = now;
  if (usage.has_players) players_at_ = now;

  Loop& loop = loops_[index];
  const auto smooth = [&](double& rate, double amount) {
    rate = std::lerp(ratio(amount, to_seconds(usage.elapsed)), rate, fading(usage.elapsed, kLoadWindow));
  };
  smooth(loop.asked.bytes, usage.bytes);
  smooth(loop.asked.requests, usage.requests);
  smooth(loop.excess.bytes, usage.excess_bytes);
  smooth(loop.excess.requests, usage.excess_requests);
  loop.paced_bytes = usage.paced_bytes;
  loop.waiting_excess = usage.waiting_excess;
  if (work_of(loop.excess) > (1 - kAdmissionShare) * work_of(loop.asked)) excess_at_ = now;
}

Decision Controller::decide(const Situation& situation, Instant now) {
  measure_cost(situation, now);
  processor_.update(situation.vitals, situation.viewers, cost_, full_cost_, situation.newcomers_queue, now);
  link_.update(situation.link_rate, link_demand(situation, now), now);

  const Supply processor = processor_.supply();
  Decision decision{.is_delayed = link_.has_late_deliveries(),
                    .few_late = late_viewers_.count(situation.viewers, now)};
  count_places(situation, decision);
  limit_rush(situation, processor, decision.allowance, now);
  decision.spare = decision.allowance.places == 0 ? 0 : spare(situation, now);
  relieve(situation, processor, decision, now);
  share_out(situation, processor, decision, now);
  const std::optional<Subscriber> slow = slow_subscriber_.find(now);
  for (Rates& rates : decision.rates) rates.slow_subscriber = slow;
  return decision;
}

// By the second of media, which neither a rush of joins nor a backlog changes. While the stream pauses there
// is none, and players only reload.
void Controller::measure_cost(const Situation& situation, Instant now) {
  const Duration elapsed = now - std::exchange(decided_at_, now).value_or(now);
  viewer_seconds_ += situation.viewers * to_seconds(elapsed);
  cost_ = {ratio(taken_.bytes, media_seconds_),
           ratio(taken_.requests, std::max({media_seconds_, viewer_seconds_ / 2, 1.0}))};
  // The room that lowering makes is owed to those who were lowered, until their full segments show.
  if (situation.lowered) lowered_at_ = now;
  full_cost_ = {std::max(cost_.bytes, now < lowered_at_ + kSettling ? full_cost_.bytes : 0), cost_.requests};
  if (!situation.lowered) unlowered_at_ = now;
  // Each change of a ceiling changes the cost at once.
  const double keep = fading(elapsed, situation.lowered ? kLongestSilence : kTrendWindow);
  for (double* sum : {&taken_.bytes, &taken_.requests, &media_seconds_, &viewer_seconds_}) *sum *= keep;
}

Link::Demand Controller::link_demand(const Situation& situation, Instant now) const {
  const double present = situation.viewers * cost_.bytes;
  const double places_used =
      present / (share_for_newcomers(kLinkShare, situation.edges_in_site) * link_.capacity());
  const bool is_growing = now < joined_at_ + kLongestSilence;
  // Clients that do not read fill no link, and must not keep a site lowered.
  double filler = 0;
  for (const Loop& loop : loops_) filler += situation.lowered ? 0 : loop.waiting_excess;
  return {present, situation.viewers * full_cost_.bytes,
          situation.lowered || places_used >= (is_growing ? kAdmissionShare : 1 - 1 / situation.viewers),
          was_just_lowered(situation, now), filler};
}

// Pacing hides a full link's congestion for seconds at a time. Later than that, a queue means only that the
// pace has yet to catch up with a link that has widened.
Supply Controller::link_supply() const {
  const bool is_limit_real = link_.was_congested_within(kSettling) || !link_.is_narrower_than_declared();
  return {places_in(link_.usable(), cost_.bytes), link_.capacity(), link_.lag(),
          link_.capacity() != kUnlimited && is_limit_real && link_.lag() >= kQueueDelay};
}

void Controller::count_places(const Situation& situation, Decision& decision) const {
  Allowance& allowance = decision.allowance;
  const auto limit_to = [&](double places, Limit limit) {
    decision.use[static_cast<std::size_t>(limit)] =
        situation.viewers / std::max(1.0, places / kAdmissionShare);
    decision.places[static_cast<std::size_t>(limit)] = places;
    if (places >= allowance.places) return;
    allowance.places = places;
    allowance.limit = limit;
  };
  // What fills the processor beside a few viewers is not their requests.
  const bool can_be_lowered = is_mostly_bytes(full_cost_) || 2 * situation.viewers < kFewestViewers;
  const double processor_share =
      share_for_newcomers(kProcessorShare, situation.edges_in_site, processor_.handshake_cost());
  decision.link_bytes = share_for_newcomers(kLinkShare, situation.edges_in_site) * link_.capacity();
  limit_to((can_be_lowered ? processor_share : kLeastShare) * processor_.capacity(), Limit::kProcessor);
  limit_to(places_in(decision.link_bytes, full_cost_.bytes), Limit::kLink);
  limit_to(kAdmissionShare * situation.max_viewers, Limit::kViewers);
  limit_to(kAdmissionShare * descriptor_places(situation), Limit::kDescriptors);
  allowance.places = std::max(1.0, std::floor(allowance.places));
  const auto on = [&](Limit limit) { return decision.places[static_cast<std::size_t>(limit)]; };
  if (is_quiet_processor(situation.viewers, on(Limit::kProcessor), static_cast<double>(loops_.size()))) {
    allowance.possible_places = std::floor(std::min({kGuessErrsBy * on(Limit::kProcessor), on(Limit::kLink),
                                                     on(Limit::kViewers), on(Limit::kDescriptors)}));
  }
  decision.use[static_cast<std::size_t>(Limit::kMemory)] = situation.vitals.memory;
  if (situation.draining || situation.vitals.memory >= kAdmissionShare) {
    allowance.places = allowance.possible_places = 0;
    allowance.limit = situation.draining ? Limit::kDraining : Limit::kMemory;
  }
  if (situation.fills_are_stuck) {
    allowance.places = allowance.possible_places = 0;
    allowance.limit = Limit::kFills;
  }
}

// Newcomers fill their buffers at once, so a rush of them is a load of its own.
void Controller::limit_rush(const Situation& situation, const Supply& processor, Allowance& allowance,
                            Instant now) const {
  const bool link_is_behind = link_.is_suspect() || (link_supply().has_queue && link_.lag() >= kRecent);
  double on_link = places_in(link_.capacity(), full_cost_.bytes);
  // They have only one segment in hand, so they must not come upon an unknown limit at full speed.
  if (link_.capacity() == kUnlimited && situation.max_viewers == kUnlimited) {
    const double carried = std::max(situation.viewers, ratio(link_.acknowledged_rate(), cost_.bytes));
    on_link = link_.queue() >= 2 * kTick ? 1 : (1 + kStep) * carried + kFirstStep;
  }
  // A queue that excess has left on the link says nothing about the room for players.
  if (link_is_behind && now >= excess_at_ + kReaction) on_link = 0;
  const double on_processor = processor.has_queue ? 0 : processor_.capacity();

  allowance.places_while_joining = std::min(on_processor, on_link);
  allowance.joining_limit = on_link < on_processor ? Limit::kLink : Limit::kProcessor;
  allowance.first_offer = kFewestViewers * static_cast<double>(loops_.size());
  allowance.has_queue = processor.has_queue || link_is_behind;
  allowance.is_rush_unsafe = on_link == 0 || link_.has_late_deliveries() || processor.lag >= kQueueDelay ||
                             (link_.queue() >= kFirstRequest && !processor.has_queue);
}

// Just after a cut the site as a whole is short, whatever this edge has noticed or has heard of the others.
bool Controller::was_just_lowered(const Situation& situation, Instant now) const {
  return situation.lowered && now < unlowered_at_ + kSettling;
}

double Controller::spare(const Situation& situation, Instant now) const {
  if (was_just_lowered(situation, now) || link_.has_late_deliveries() ||
      link_.was_congested_within(kSettling))
    return 0;
  // Guests come all at once and cannot be refused, so a guess is not offered to them. Until it has viewers
  // enough for a mean, the missing ones count as watching the highest rendition.
  const double bytes = std::lerp(std::max(situation.most_bytes, full_cost_.bytes), full_cost_.bytes,
                                 std::min(1.0, situation.viewers / kFewestVotes));
  const auto loops = static_cast<double>(loops_.size());
  double on_processor = processor_.capacity_for_moves(now);
  if (situation.max_viewers == kUnlimited && is_quiet_processor(situation.viewers, on_processor, loops))
    on_processor = std::min(on_processor, kPlacesOfQuietLoop * loops);
  // Near its limit an edge would only pass them on again.
  const double measured = std::min(on_processor, places_in(link_.capacity(), bytes));
  const double stated = std::min(situation.max_viewers, descriptor_places(situation));
  const double places = std::min(kAdmissionShare * measured, kFullShare * stated) - situation.viewers;
  return std::clamp(places, 0.0, processor_.handshakes_a_second() * to_seconds(kTimeToGreet));
}

void Controller::relieve(const Situation& situation, const Supply& processor, Decision& decision,
                         Instant now) {
  const double viewers = situation.viewers;
  const double demand = viewers * cost_.bytes;
  double capacity = kUnlimited;
  double shortfall = 0;
  double bytes_that_fit = kUnlimited;
  for (const Supply& supply : {processor, link_supply()}) {
    const double lacking = std::max(0.0, demand - kFullShare * supply.bytes);
    bytes_that_fit =
        std::min(bytes_that_fit,
                 (kFullShare -
                  (supply.has_queue ? std::min(0.5, to_seconds(supply.lag) / to_seconds(kReaction)) : 0)) *
                         supply.bytes -
                     kCatchUp * lacking);
    if (!supply.has_queue) continue;
    capacity = std::min(capacity, supply.viewers);
    const bool is_plain = lacking > kPlainShortfall * demand;
    if (lacking > 0 && supply.lag >= (is_plain ? supply.tolerated_lag : 2 * kRecent))
      shortfall = std::max(shortfall, viewers - supply.viewers);
  }
  if (shortfall > 0) short_at_ = now;
  // An estimate that no load has tested for long may be stale. The origins then raise the ceiling by trial.
  const bool is_tested = now < short_at_ + kCooldown || link_.was_congested_within(kCooldown) ||
                         demand >= kAdmissionShare * link_.capacity() ||
                         viewers >= kFullShare * processor.viewers;
  if (demand > 0 && is_tested) decision.bits_that_fit = ratio(bytes_that_fit, viewers * full_cost_.bytes);
  // A small edge has too few deliveries to be sure in time. But its site is, if others say the same.
  const bool piles_up =
      link_.has_late_deliveries() && link_.queue() >= kRecent && link_.acknowledged_rate() < demand;
  if (piles_up && shortfall == 0) decision.bits_that_fit = 0;

  const Relief::Plan plan =
      relief_.plan({viewers, situation.room_in_site, situation.cannot_move}, capacity, now);
  decision.is_short = shortfall > 0 || piles_up;
  decision.strained = shortfall > plan.room;
  // A viewer who is moved must connect anew, which a crowd may not let it.
  const bool can_move = !was_just_lowered(situation, now) && !processor_.is_mobbed(now);
  decision.excess = std::max({0.0, viewers - situation.max_viewers, can_move ? plan.to_move : 0});
  // A link's lag may be that of the viewers' own paths, so it must also be too small for them.
  const Duration lag = std::max(processor.lag, shortfall > 0 ? link_.lag() : 0s);
  // A processor that only just keeps up shows no lag, but its viewers' buffers never fill again.
  const bool lasts = lag >= kLagToShed || (processor.has_queue && plan.short_for >= kReaction);
  if (lasts && !processor_.is_mobbed(now)) decision.to_shed = plan.to_move;
}

void Controller::share_out(const Situation& situation, const Supply& processor, Decision& decision,
                           Instant now) const {
  const auto need = [](const Loop& loop) {
    return 1 + loop.asked.bytes * to_seconds(kLoadWindow) + loop.paced_bytes;
  };
  const auto loops = static_cast<double>(loops_.size());
  double all_needs = 0;
  double all_bytes = 0;
  double arrived = link_.acknowledged_rate();
  for (const Loop& loop : loops_) {
    all_needs += need(loop);
    all_bytes += loop.asked.bytes;
    // Excess is rationed as work, so a small reply counts as much as its request.
    arrived += std::max(0.0, loop.excess.requests * kRequestBytes - loop.excess.bytes);
  }
  // Excess passes the pacer, so it stops as soon as players wait. A link of unknown width must fill to show
  // it.
  const bool has_no_spare = decision.allowance.has_queue || situation.vitals.socket_memory >= 0.5 ||
                            (link_.capacity() != kUnlimited && link_.lag() >= kQueueDelay);
  // The steps count from what has arrived, or they would grow on while a full link's backlog does.
  const double first_step = kFewestViewers * kRequestBytes;
  const double most_on_link = std::min(link_.is_probing() ? link_.pace() : kAdmissionShare * link_.capacity(),
                                       (1 + kStep) * arrived + loops * first_step);
  for (const Loop& loop : loops_) {
    const std::size_t index = decision.rates.size();
    Rates& rates = decision.rates.emplace_back(link_.pace() * need(loop) / all_needs);
    rates.link = situation.link_rate;
    rates.link_is_idle = link_.is_narrower_than_declared() && link_.is_idle();
    if (now >= players_at_ + kLinger) continue;
    // Served in turns, the highest renditions would fall behind first, and playlists would wait too.
    if (processor.has_queue && is_mostly_bytes(full_cost_)) {
      const Load most = cost_ * (processor.viewers / loops);
      rates.work = kLeastShare * work_of(most);
      rates.least_ready = 1 + static_cast<std::size_t>(most.requests * to_seconds(kQueueDelay));
    }
    // Excess gets what the players leave. It grows by steps, because the link's capacity may be unknown.
    const double on_processor = kFullShare * processor_.work_rate(index) - work_of(loop.asked);
    const double on_link = (most_on_link - all_bytes) / loops;
    const double excess = work_of(loop.excess);
    const double step = excess + kStep * (excess + work_of(loop.asked)) + first_step;
    const double trickle = kRequestBytes / to_seconds(kTick);
    const double left = has_no_spare || loop.paced_bytes > 0 ? 0 : std::min({on_processor, on_link, step});
    rates.excess = std::max(trickle, left);
    rates.excess_bytes = std::max(std::min(trickle, (1 - kFullShare) * link_.capacity() / loops), left);
  }
}

}  // namespace tidewave::overload
