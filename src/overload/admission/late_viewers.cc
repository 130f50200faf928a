#include "overload/admission/late_viewers.h"

#include <algorithm>

#include "overload/tuning.h"

namespace tidewave::overload {

void LateViewers::add(const std::vector<Delivery>& deliveries, Instant now) {
  if (!are_few_) return;
  for (const Delivery& delivery : deliveries) {
    if (!delivery.is_late) {
      sessions_.erase(delivery.session);
      continue;
    }
    Late& late = sessions_[delivery.session];
    late = {now, late.is_starved || delivery.is_starved};
  }
}

FewLate LateViewers::count(double viewers, Instant now) {
  are_few_ = viewers < kFewestVotes;
  std::erase_if(sessions_, [&](const auto& each) { return !are_few_ || now - each.second.at >= kLinger; });
  const double late = std::min(viewers, static_cast<double>(sessions_.size()));
  if (2 * late < viewers) return {};
  return {static_cast<std::uint32_t>(late),
          std::ranges::any_of(sessions_, [](const auto& each) { return each.second.is_starved; })};
}

}  // namespace tidewave::overload
