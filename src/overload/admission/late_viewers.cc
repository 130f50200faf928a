#include "overload/admission/late_viewers.h"

#include <algorithm>
#include <ranges>

#include "overload/tuning.h"

namespace tidewave::overload {

void LateViewers::add(const std::vector<Delivery>& deliveries, Instant now) {
  if (!are_few_) return;
  for (const Delivery& delivery : deliveries) {
    Last& last = sessions_[delivery.session];
    const bool still_starves = delivery.is_late && last.is_starved;
    last = {delivery, now};
    last.is_starved |= still_starves;
  }
}

FewLate LateViewers::count(double viewers, Instant now) {
  are_few_ = viewers < kFewestVotes;
  std::erase_if(sessions_, [&](const auto& each) { return !are_few_ || now - each.second.at >= kLinger; });
  std::map<Subscriber, int> late_sessions;
  bool any_starves = false;
  for (const auto& [session, last] : sessions_) {
    late_sessions[last.subscriber] += last.is_late ? 1 : 0;
    any_starves |= last.is_starved;
  }
  const bool is_any_well = std::ranges::count(late_sessions | std::views::values, 0) > 0;
  double late = 0;
  for (const int sessions : late_sessions | std::views::values)
    late += is_any_well ? std::min(sessions, 1) : sessions;
  if (2 * late < viewers) return {};
  return {static_cast<std::uint32_t>(std::min(viewers, late)), any_starves};
}

}  // namespace tidewave::overload
