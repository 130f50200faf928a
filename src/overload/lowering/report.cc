#include "overload/lowering/report.h"

#include <algorithm>
#include <cmath>

namespace tidewave::overload {

void shorten_ladder(std::vector<Rung>& ladder) {
  // From 100 kbit/s to 100 Mbit/s these are a quarter apart, which is the governor's smallest step.
  constexpr std::size_t kMostRungs = 32;
  if (ladder.size() <= kMostRungs) return;
  std::ranges::sort(ladder, {}, &Rung::bandwidth);
  const auto height = [lowest = ladder.front()](const Rung& rung) {
    return std::log1p(rung.bandwidth) - std::log1p(lowest.bandwidth);
  };
  const double span = height(ladder.back());
  const auto band = [&](const Rung& rung) {
    return span == 0 ? 0 : std::ceil(height(rung) / span * (kMostRungs - 1));
  };
  std::vector<Rung> merged;
  for (const Rung& rung : ladder) {
    if (merged.empty() || band(rung) != band(merged.back())) merged.emplace_back();
    merged.back() = {rung.bandwidth, merged.back().viewers + rung.viewers};
  }
  ladder = std::move(merged);
}

}  // namespace tidewave::overload
