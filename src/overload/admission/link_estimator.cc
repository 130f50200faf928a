#include "overload/admission/link_estimator.h"

#include <algorithm>
#include <utility>

namespace tidewave::overload {
namespace {

// From this share of its capacity on, a link limits the audience.
constexpr double kLimitingShare = kMeasuredShare - kPaceSwing;
// Segments that claim less of a rate than this do not try the link.
constexpr double kIdleShare = 0.2;
// So many bytes may be acknowledged at once.
constexpr double kLargestPacket = 64 << 10;

}  // namespace

void LinkEstimator::add(const Usage& usage, Instant now) {
  totals_.delivered += usage.delivered_bytes;
  totals_.released += usage.released_bytes;
  totals_.quickest_late = std::max(totals_.quickest_late, usage.quickest_late);
  if (usage.paced_for > 2 * kRecent) waited_at_ = now;
  claimed_ += usage.claimed_rate;
  late_.add(usage.on_link, now);
  punctuality_.add(usage.on_link, now);
  lossy_.add(usage.lossy, now);
  slower_than_real_time_.add(usage.real_time, now);
}

double LinkEstimator::rate_since(const Mark& mark) const {
  return (totals_.delivered - mark.delivered) / to_seconds(std::max(kTick, totals_.at - mark.at));
}

const LinkEstimator::Mark& LinkEstimator::mark_before(Duration span) const {
  const auto later = std::ranges::upper_bound(marks_, totals_.at - span, {}, &Mark::at);
  return later == marks_.begin() ? *later : *std::prev(later);
}

// A few dozen viewers ask in clusters, and bytes can pile up behind clients that do not read.
bool LinkEstimator::was_mostly_idle_since(const Mark& mark) const {
  double balance = 0;
  for (const Mark& later : marks_) {
    if (later.at >= mark.at) balance += later.was_idle ? 1 : -1;
  }
  return balance > 0;
}

// A mean also holds the moments in which the link was idle: before a burst, or while the edge was held up.
// A peak is a little too high.
double LinkEstimator::peak_while_suspect() const {
  double peak = 0;
  for (const Mark& from : marks_) {
    const auto to = std::ranges::lower_bound(marks_, from.at + kRecent, {}, &Mark::at);
    if (!from.was_suspect || from.at < totals_.at - kLongestSilence || to == marks_.end()) continue;
    peak = std::max(peak, (to->delivered - from.delivered - kLargestPacket) / to_seconds(to->at - from.at));
  }
  return (1 - kPaceSwing) * peak;
}

double LinkEstimator::carried_while_late() const {
  if (!is_late() || marks_.empty() || totals_.at < held_at_ + 2 * kLongestSilence) return kUnlimited;
  const Mark& from = mark_before(kLongestSilence - kRecent);
  const double carried = rate_since(from);
  // The pacer gives a link less while its queue drains, and that rate says nothing about the link.
  const auto was_paced = [&](const Mark& mark) {
    return mark.at >= from.at && kBusyShare * mark.pace <= carried;
  };
  if (!from.was_suspect || was_mostly_idle_since(from) || std::ranges::any_of(marks_, was_paced))
    return kUnlimited;
  return std::max(carried, peak_while_suspect());
}

bool LinkEstimator::holds_more_than(Duration span, double demand) const {
  return totals_.backlog() - usual_backlog_ >= to_seconds(span) * demand;
}

// Newcomers and a probe's burst make piles of their own.
bool LinkEstimator::piles_up(double demand) const {
  const bool is_explained =
      totals_.at < joined_at_ + kReaction || totals_.at < held_at_ + 2 * kLongestSilence;
  return is_suspect() && !is_explained && holds_more_than(kSecondLook / 2, demand);
}

void LinkEstimator::update(const Demand& demand, Instant now) {
  const double claimed = std::exchange(claimed_, 0);
  if (demand.has_newcomers) joined_at_ = now;
  // A link that only a ceiling keeps from filling must not be forgotten, or newcomers get that room.
  if (demand.unlowered >= kLimitingShare * capacity_) limiting_at_ = now;
  // What was delivered across a pause of this process says nothing about the link.
  if (now - totals_.at > kRecent) marks_.clear();
  totals_.at = now;
  totals_.was_suspect = is_suspect();
  totals_.pace = pace_;
  totals_.was_idle = claimed < kIdleShare * demand.present;
  marks_.push_back(totals_);
  totals_.quickest_late = 0;
  while (now - marks_.front().at > 2 * kLongestSilence) marks_.pop_front();
  if (now - marks_.front().at < kRecent) return;
  window_ = std::clamp(slower_than_real_time_.span(now), kRecent, kLongestSilence);

  if (lossy_.is_on()) dropped_at_ = now;
  // At first a passing delay looks just like a link that has narrowed. Without loss, waiting for a second
  // look does little harm. But a rush of joins cannot wait, and shows a capacity that is safe to believe. Nor
  // is there any doubt in a site that has been lowered.
  const bool is_rush = demand.has_newcomers && rate_since(mark_before(window_)) > kSlowdown * demand.present;
  is_late_ = (late_.is_on() || (is_rush && late_.is_rising())) && now >= doubted_until_;
  if (!is_suspect()) usual_backlog_ = std::lerp(usual_backlog_, marks_.front().backlog(), 1 / kFewestVotes);
  const bool stays_late =
      is_late_ && (is_full_ || is_rush || demand.is_lowered || now - late_.began() >= kSecondLook);
  const bool was_full =
      std::exchange(is_full_, stays_late || lossy_.is_on() || slower_than_real_time_.queued_share(now) > 0.5);
  if (lossy_.is_on() || (is_full_ && now < held_at_ + kReaction)) confirmed_at_ = now;
  if (is_full_) {
    if (!was_full) full_since_ = now;
    climbed_ = 0;
    measure(demand.present, !was_full, now);
    relieve(demand.present, now);
  } else if (capacity_ != kUnlimited) {
    test_capacity(demand, now);
  }
  // What was dropped finds room more often on a link that carries no more than those who play need.
  if (dropped_within(kReaction, now) && !demand.is_lowered)
    pace_ = std::min(pace_, std::max(kMeasuredShare * capacity_, (1 + kPaceSwing) * demand.present));
  gate_ = std::min(gate_while_unsure(claimed, demand.unlowered, now), gate_for(claimed, now));
  allow_for_other_causes(demand.present, now);
  is_idle_ = pace_ > 0 && piled_at_ < now && claimed < kIdleShare * capacity_;
}

// Without loss, lateness may have a cause beyond the link, for which nobody must be starved. A small edge
// cannot tell in time.
void LinkEstimator::allow_for_other_causes(double demand, Instant now) {
  // Among few votes, half can pass for all.
  if (punctuality_.queued_share(now, 3 * kFewestVotes) > 1 - kLateShare) all_late_at_ = now;
  if (dropped_within(kSettling, now) || held_at_ == now || punctuality_.span(now) > kLoadWindow) return;
  if (now >= all_late_at_ + kSettling) {
    // A queue on the link would make everybody late, so a provider may be slow.
    gate_ = kUnlimited;
    pace_ = std::max(pace_, (1 - kPaceSwing) * demand);
  } else if (!holds_more_than(kLoadWindow, demand)) {
    // All paths may have grown longer. If not, the gate still keeps the queue short.
    pace_ = std::max(pace_, (1 - kLateShare) * demand);
  }
}

// The second look is long enough to start more transfers than a narrow link can keep moving.
double LinkEstimator::gate_while_unsure(double claimed, double demand, Instant now) {
  if (is_suspect() && !is_full_ && claimed > demand && holds_more_than(2 * kLongQueue, demand))
    piled_at_ = now;
  if (piled_at_ == now) return demand / 2;
  return now < piled_at_ + kLoadWindow ? kSlowdown * demand : kUnlimited;
}

// TCP shares a full link unevenly, and by no deadline. So whatever the capacity is thought to be, segments
// wait while those under way have use for all of it.
double LinkEstimator::gate_for(double claimed, Instant now) {
  const bool drops = dropped_within(kSettling, now);
  const bool is_narrow = drops || (now < behind_at_ + kSettling && now >= ungated_until_);
  const double room = std::max(0.0, 2 * capacity_ - claimed);
  if (!is_narrow || now < doubted_until_ || room >= pace_) return kUnlimited;
  // Claims that do not keep the link busy are those of dead clients, or of paths that have grown longer.
  const double busy = rate_since(mark_before(window_)) / capacity_;
  if (!drops && busy < kMeasuredShare) ungated_until_ = now + kSettling;
  return std::max(room, std::min((kBusyShare - busy) / kLateShare, 1 - kPaceSwing) * capacity_);
}

void LinkEstimator::measure(double demand, bool has_just_filled, Instant now) {
  // A probe's pause must not be taken for the link's limit.
  if (capacity_ != kUnlimited && now < held_at_ + window_) return;
  const Mark& from = mark_before(has_just_filled ? std::min(window_, kSecondLook - 2 * kTick) : 2 * window_);
  // A link that delivers next to nothing is down, and will come back as wide as it was.
  double shown = std::max(rate_since(from), demand / 2);
  shown = std::max(shown, peak_while_suspect());
  // A narrow link makes segments late while it is still idle half the time. It is as wide as any of them
  // showed.
  for (const Mark& mark : marks_) {
    if (now - mark.at <= window_) shown = std::max(shown, mark.quickest_late);
  }
  // The link's limit shows only while it is given more than it delivers, and is never left idle.
  const double released = totals_.released - from.released;
  const bool is_fed = capacity_ == kUnlimited || released > capacity_ / 2 * to_seconds(now - from.at);
  // A rate swings by chance. On a link that is really behind, bytes pile up or are lost.
  const bool is_blocked = holds_more_than(kLongQueue, demand) || dropped_within(kReaction, now);
  // Loss that outlasts the first cut shows that the estimate is too high, if only by a little.
  const double enough = lossy_.is_on() && now - full_since_ >= kLoadWindow ? kReliefShare : kBusyShare;
  const bool was_tried = !was_mostly_idle_since(from);
  if ((was_tried && is_fed && is_blocked && totals_.delivered - from.delivered < enough * released) ||
      (has_just_filled && (lossy_.is_on() || now < piled_at_ + kLoadWindow))) {
    behind_at_ = now;
    capacity_ = std::min(shown, std::max(capacity_, rate_since(from)));
  } else if (capacity_ == kUnlimited) {
    capacity_ = std::max(demand, shown);
  } else {
    // Newcomers get in at each peak, so only a long measurement may raise it.
    // But not one that may reach back to before the link narrowed.
    const Mark& long_ago = mark_before(std::max(kLongestSilence, 2 * window_));
    const bool may_have_narrowed = !long_ago.was_suspect && dropped_within(kLongestSilence, now);
    const double carried = may_have_narrowed ? std::min(shown, rate_since(long_ago)) : rate_since(long_ago);
    capacity_ = std::max(capacity_ * (has_just_filled && was_tried ? 1 - kPaceSwing / 2 : 1), carried);
  }
}

void LinkEstimator::relieve(double demand, Instant now) {
  // Only a long queue is cut short, so that the link never idles. But what it has just dropped comes
  // again in a moment, and must find room.
  const double queued = std::max(0.0, totals_.backlog() - usual_backlog_) / capacity_;
  double cut = 0;
  if (dropped_within(kReaction, now) && now - full_since_ < kLoadWindow) {
    cut = std::min(queued / to_seconds(2 * kTick), 1 - kLoadAfterCut);
  } else if (now < behind_at_ + 2 * kLongestSilence && !totals_.was_idle) {
    cut = std::clamp((queued - to_seconds(kLongQueue)) / to_seconds(kLongestSilence), 0.0, 0.5);
  }
  pace_ = (1 - kPaceSwing / 2 - cut) * capacity_;

  // If lateness outlasts that, either the link does not carry the pace, or the lateness has another cause.
  if (now - full_since_ >= kReaction) {
    const double carried = rate_since(marks_.front());
    if (carried < (1 - kPaceSwing / 4) * std::min(demand, pace_) && !was_mostly_idle_since(marks_.front())) {
      capacity_ = std::max(carried, demand / 2);
    } else if (!dropped_within(kSettling, now)) {
      doubted_until_ = now + kSettling;
    }
    full_since_ = now;
  }
  limiting_at_ = now;
  // Otherwise the lateness may have been a passing delay.
  const Duration rest = is_confirmed(now) ? kSettling : kLongestSilence;
  probe_at_ = now + (now < doubted_until_ ? 0s : rest);
  has_grown_ = false;
  probed_demand_ = kUnlimited;
}

// A longer hold shows more, but takes from the buffers that a link which is really full needs.
Duration LinkEstimator::probe_hold(Instant now) const {
  return (window_ + kRecent) / 2 + (is_confirmed(now) ? 2 * kTick : kRecent);
}

void LinkEstimator::plan_probe(const Demand& demand, Instant now) {
  if (now - probe_at_ >= probe_hold(now) + 2 * window_) {
    probe_at_ = now + (std::exchange(has_grown_, false) ? 0s : kSettling);
    probed_demand_ = demand.unlowered;
  }
  // A probe can show only so much more than the demand.
  if (demand.unlowered > (1 + kPaceSwing / 2) * probed_demand_ && now > confirmed_at_ + kSettling)
    probe_at_ = std::min(probe_at_, now);
  const bool is_needless = demand.is_lowered || demand.present < kLimitingShare * capacity_;
  // A link that has just narrowed has no time to lose, and a hold would hide that.
  const bool falls_short = rate_since(mark_before(window_)) < (1 - kLateShare) * demand.present;
  const bool is_tight = demand.present > kBusyShare * capacity_ && is_confirmed(now);
  const bool is_unsafe = now < probe_at_ && (is_tight || falls_short);
  if (is_needless || is_unsafe) probe_at_ = std::max(probe_at_, now + 2 * kTick);
}

double LinkEstimator::steady_pace(const Demand& demand, Instant now) {
  double pace = (1 + kPaceSwing) * capacity_;
  if (is_confirmed(now)) {
    // What was dropped is sent again only after a timeout, and must find room then.
    pace = (dropped_within(2 * kReaction, now) ? 1 - 0.8 * kPaceSwing : 1 - kPaceSwing / 3) * capacity_;
    // But an estimate that keeps segments waiting must be able to grow.
    const bool climbs = now < waited_at_ + 2 * kTick && !lossy_.is_rising() && !late_.is_rising();
    climbed_ = climbs ? std::clamp(climbed_, pace, kSlowdown * capacity_) * (1 + kPaceClimb) : 0;
    pace = std::max(pace, climbed_);
  }
  // A load that grows, as after a raise of the ceiling, tries the link. An old limit must not spoil that.
  return now > full_since_ + kPatience ? std::max(pace, kSlowdown * demand.present) : pace;
}

// A link may have widened, and admission keeps the load too low to show it. So while the link limits the
// audience, segments are now and then held for a moment, and the burst that follows is timed.
void LinkEstimator::test_capacity(const Demand& demand, Instant now) {
  const double shown = (1 - kPaceSwing / 5) * rate_since(mark_before(3 * window_ / 2));
  has_grown_ |= shown > capacity_;
  capacity_ = std::max(capacity_, shown);
  plan_probe(demand, now);
  if (now >= probe_at_) {
    const bool holds =
        now - probe_at_ < probe_hold(now) && now >= doubted_until_ && now > waited_at_ + kLoadWindow;
    pace_ = holds ? 0 : kSlowdown * (1 + kPaceSwing) * capacity_;
    if (holds) held_at_ = now;
  } else {
    pace_ = steady_pace(demand, now);
  }
  if (late_.is_rising() && now >= doubted_until_) pace_ = std::min(pace_, (1 - kPaceSwing / 2) * capacity_);
  if (lossy_.is_rising()) pace_ = std::min(pace_, (1 - kPaceSwing) * capacity_);
  if (now - limiting_at_ >= kLinkMemory) capacity_ = pace_ = kUnlimited;
}

}  // namespace tidewave::overload
