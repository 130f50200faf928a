#include "overload/admission/delivery_meter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {

void DeliveryMeter::add(const Usage& usage) {
  totals_.sent += usage.released_bytes;
  totals_.acknowledged += usage.delivered_bytes;
  totals_.deliveries += usage.on_link.count();
  totals_.loss += usage.lossy;
}

bool DeliveryMeter::tick(Instant now) {
  // What was delivered across a pause of this process says nothing about the link.
  const Duration elapsed = now - std::exchange(totals_.at, now);
  if (elapsed > kRecent) marks_.clear();
  if (is_idle()) totals_.idle += elapsed;
  marks_.push_back(totals_);
  while (now - marks_.front().at > kReaction) marks_.pop_front();
  return now - marks_.front().at >= kRecent;
}

DeliveryMeter::Window DeliveryMeter::between(const Mark& first, const Mark& last) {
  const double seconds = to_seconds(last.at - first.at);
  const Duration idle = std::max(last.idle - first.idle - kTick, Duration());
  return {first.at,
          ratio(last.sent - first.sent, seconds),
          ratio(last.acknowledged - first.acknowledged, seconds),
          ratio(last.acknowledged - first.acknowledged, seconds - to_seconds(idle)),
          {last.loss.queued - first.loss.queued, last.loss.clear - first.loss.clear}};
}

double DeliveryMeter::highest_rate(Instant moment, Duration length) const {
  const Window newest = since(std::max(moment, totals_.at - length));
  double highest = newest.while_busy;
  auto first = std::ranges::lower_bound(marks_, newest.began, {}, &Mark::at);
  for (auto last = std::prev(marks_.end()); first != marks_.begin() && (--first)->at >= moment;)
    highest = std::max(highest, between(*first, *--last).while_busy);
  return highest;
}

DeliveryMeter::Window DeliveryMeter::latest(double length) const {
  for (const Mark& mark : std::views::reverse(marks_)) {
    const bool has_enough = totals_.deliveries - mark.deliveries >= length * kFewestVotes;
    if (totals_.at - mark.at >= length * (has_enough ? kRecent : kLongestSilence)) return from(mark);
  }
  return from(marks_.front());
}

DeliveryMeter::Window DeliveryMeter::since(Instant moment) const {
  const auto later = std::ranges::upper_bound(marks_, moment, {}, &Mark::at);
  return from(later == marks_.begin() ? *later : *std::prev(later));
}

// Each sample is taken as a share of the demand, so that quiet times weigh as much as busy ones.
void DeliveryMeter::learn_usual(double rate, double demand, Duration window) {
  const double keep = fading(kTick, window);
  usual_backlog_ = keep * usual_backlog_ + ratio(totals_.sent - totals_.acknowledged, demand);
  usual_rate_ = keep * usual_rate_ + ratio(rate, demand);
}

double DeliveryMeter::overdue_bytes(double rate) const {
  return std::max(0.0, totals_.sent - totals_.acknowledged - ratio(usual_backlog_, usual_rate_) * rate);
}

}  // namespace tidewave::overload
