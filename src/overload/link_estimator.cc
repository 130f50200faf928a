#include "overload/link_estimator.h"

#include <algorithm>
#include <utility>

namespace tidewave::overload {

void LinkEstimator::add(const Usage& usage, Instant now) {
  delivered_ += usage.delivered_bytes;
  released_ += usage.released_bytes;
  late_.add(usage.on_link, now);
  slower_than_real_time_.add(usage.real_time, now);
}

double LinkEstimator::rate_since(const Mark& mark, Instant now) const {
  return (delivered_ - mark.delivered) / to_seconds(std::max(kTick, now - mark.at));
}

void LinkEstimator::update(double demand, Instant now) {
  // What was delivered across a pause of this process says nothing about the link.
  if (!marks_.empty() && now - marks_.back().at > kRecent) marks_.clear();
  marks_.push_back({now, delivered_, released_});
  while (marks_.size() > 1 && now - marks_[1].at >= kRecent) marks_.pop_front();
  if (now - marks_.front().at < kRecent) return;

  // Pacing empties a link's queue within moments. Lateness that outlasts it has another cause.
  const bool is_late = late_.queued_share(now) >= kLateShare;
  if (!is_late) prompt_at_ = now;
  if (is_late && full_ && now - prompt_at_ >= kReaction) {
    doubted_until_ = now + kSettling;
    probe_at_ = now - kRecent;
  }
  const bool is_full = (is_late && now >= doubted_until_) || slower_than_real_time_.queued_share(now) > 0.5;
  if (is_full && !full_) filled_ = marks_.front();
  full_ = is_full;
  if (full_) {
    // A link that delivers next to nothing is down, and will come back as wide as it was.
    const double shown = std::max(rate_since(filled_, now), kLoadAfterCut * demand);
    // One that delivers all that it is given has not shown its limit.
    const double backlog = (released_ - filled_.released) - (delivered_ - filled_.delivered);
    if (capacity_ == kUnlimited || shown > capacity_ || backlog > 0) capacity_ = shown;
    // What it has dropped will be sent again, and must not be dropped again.
    const bool is_clearing = now - filled_.at < kLongestSilence && backlog > 0;
    pace_ = is_clearing ? 0 : (1 - kPaceSwing) * capacity_;
    limiting_at_ = now;
    probe_at_ = now + kSettling;
  } else if (capacity_ != kUnlimited) {
    test_capacity(demand, now);
  }
}

// A link may have widened, and admission keeps the load too low to show it. So while the link limits the
// audience, segments are now and then held for a moment, and the burst that follows is timed.
void LinkEstimator::test_capacity(double demand, Instant now) {
  const double shown = (1 - kPaceSwing) * rate_since(marks_.front(), now);
  // A probe that succeeds goes on.
  if (shown > capacity_) probe_at_ = now - kRecent;
  capacity_ = std::max(capacity_, shown);
  if (now - probe_at_ >= 3 * kRecent) probe_at_ = now + kSettling;
  if (demand >= (kAdmissionShare - kPaceSwing) * capacity_) {
    limiting_at_ = now;
  } else {
    probe_at_ = std::max(probe_at_, now + kTick);
  }
  const double probing = now - probe_at_ < kRecent ? 0 : kSlowdown * (1 + kPaceSwing);
  pace_ = capacity_ * (now < probe_at_ ? 1 + kPaceSwing : probing);
  if (now - limiting_at_ >= kLinkMemory) capacity_ = pace_ = kUnlimited;
}

}  // namespace tidewave::overload
