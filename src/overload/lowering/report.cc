#include "overload/lowering/report.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tidewave::overload {

std::uint64_t ceiling_for(const std::vector<Rung>& ladder, double unlowerable, double share) {
  const auto bits_under = [&](std::uint64_t ceiling) {
    double bits = unlowerable;
    for (const Rung& rung : ladder)
      bits += rung.viewers * static_cast<double>(std::min(rung.bandwidth, ceiling));
    return bits;
  };
  const double most = share * bits_under(std::numeric_limits<std::uint64_t>::max());
  std::uint64_t ceiling = ladder.empty() ? 0 : ladder.front().bandwidth;
  for (const Rung& rung : ladder) {
    if (bits_under(rung.bandwidth) <= most) ceiling = std::max(ceiling, rung.bandwidth);
  }
  return ceiling;
}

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
