#include "overload/link_estimator.h"

#include <algorithm>
#include <utility>

namespace tidewave::overload {

void LinkEstimator::add(const Usage& usage, Instant now) {
  totals_.delivered += usage.delivered_bytes;
  totals_.released += usage.released_bytes;
  totals_.quickest_late = std::max(totals_.quickest_late, usage.quickest_late);
  late_.add(usage.on_link, now);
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

void LinkEstimator::update(double demand, double unlowered_demand, Instant now) {
  unlowered_demand_ = unlowered_demand;
  // What was delivered across a pause of this process says nothing about the link.
  if (now - totals_.at > kRecent) marks_.clear();
  totals_.at = now;
  marks_.push_back(totals_);
  totals_.quickest_late = 0;
  while (now - marks_.front().at > 2 * kLongestSilence) marks_.pop_front();
  if (now - marks_.front().at < kRecent) return;
  window_ = std::clamp(slower_than_real_time_.span(now), kRecent, kLongestSilence);

  // A shallow queue drops packets before it makes many segments late.
  if (lossy_.queued_share(now) >= kLossyShare) dropped_at_ = now;
  const bool is_late =
      late_.queued_share(now) >= kLateShare || lossy_.queued_share(now, 2 * kFewestVotes) >= kLossyShare;
  // Pacing empties a link's queue within moments. If lateness outlasts it, either the link does not
  // carry the pace, or the lateness has another cause.
  if (!is_late) prompt_at_ = now;
  const Duration late_for = is_full() ? now - prompt_at_ : 0s;
  const double carried = rate_since(marks_.front());
  const double offered = std::min(demand, (1 - kPaceSwing) * capacity_);
  if (late_for >= 2 * kLongestSilence && carried < (1 - kPaceSwing / 4) * offered) {
    capacity_ = std::max(carried, demand / 2);
    prompt_at_ = now;
  } else if (late_for >= kReaction) {
    doubted_until_ = now + kSettling;
    probe_at_ = now;
  }
  if ((is_late && now >= doubted_until_) || slower_than_real_time_.queued_share(now) > 0.5) {
    relieve(demand, now);
    return;
  }
  state_ = State::kClear;
  if (capacity_ != kUnlimited) test_capacity(demand, now);
}

// First nothing more is sent, so that the queue empties and what was dropped gets through.
void LinkEstimator::relieve(double demand, Instant now) {
  if (state_ == State::kClear) {
    state_ = State::kEmptying;
    since_ = mark_before(std::max(kRecent, window_ / 2));
    capacity_ *= 1 - kPaceSwing / 2;
    usual_backlog_ = mark_before(2 * window_).backlog();
  }
  // A link that delivers next to nothing is down, and will come back as wide as it was.
  double shown = std::max(rate_since(since_), demand / 2);
  // A narrow link makes segments late while it is still idle half the time. It is as wide as any of them
  // showed.
  for (const Mark& mark : marks_) {
    if (now - mark.at <= window_) shown = std::max(shown, mark.quickest_late);
  }
  const double released = totals_.released - since_.released;
  // The link's limit shows only while it is given more than it delivers.
  const bool is_limited = totals_.backlog() - since_.backlog() > kLateShare * released &&
                          released > capacity_ / 2 * to_seconds(now - since_.at);
  if (state_ == State::kEmptying) {
    if (capacity_ == kUnlimited || is_limited || shown > capacity_) capacity_ = shown;
    if (totals_.backlog() <= usual_backlog_ || now - since_.at >= kLongestSilence + window_ ||
        rate_since(mark_before(window_ / 2)) < shown / 2) {
      state_ = State::kFull;
      since_ = totals_;
    }
  } else if (now - since_.at >= 2 * window_ && (shown > capacity_ || is_limited)) {
    capacity_ = shown;
  }
  pace_ = state_ == State::kEmptying ? 0 : (1 - kPaceSwing) * capacity_;
  capacity_when_full_ = capacity_;
  limiting_at_ = now;
  probe_at_ = now + kSettling;
  has_grown_ = false;
}

// A link may have widened, and admission keeps the load too low to show it. So while the link limits the
// audience, segments are now and then held for a moment, and the burst that follows is timed.
void LinkEstimator::test_capacity(double demand, Instant now) {
  const double shown = (1 - kPaceSwing / 2) * rate_since(mark_before(2 * window_));
  has_grown_ |= shown > capacity_;
  capacity_ = std::max(capacity_, shown);
  if (now - probe_at_ >= 3 * window_) probe_at_ = now + (std::exchange(has_grown_, false) ? 0s : kSettling);
  if (demand >= (kAdmissionShare - kPaceSwing) * capacity_) {
    limiting_at_ = now;
  } else {
    probe_at_ = std::max(probe_at_, now + kTick);
  }
  const bool holds = now - probe_at_ < (window_ + kRecent) / 2 && now >= doubted_until_;
  const double probing = holds ? 0 : kSlowdown * (1 + kPaceSwing);
  // What was dropped is sent again only after a timeout, and must find room then. Otherwise a capacity that
  // is too small for the viewers is tested hard, before lowering takes away the traffic to test it with.
  const double steady = drops_packets(now)   ? 1 - kPaceSwing / 2
                        : capacity_ < demand ? kSlowdown
                                             : 1 + kPaceSwing;
  pace_ = capacity_ * (now < probe_at_ ? steady : probing);
  const bool is_disproved =
      capacity_ > std::max(unlowered_demand_, (1 + 2 * kPaceSwing) * capacity_when_full_) &&
      !drops_packets(now);
  if (is_disproved || now - limiting_at_ >= kLinkMemory) capacity_ = pace_ = kUnlimited;
}

}  // namespace tidewave::overload
