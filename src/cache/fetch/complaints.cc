#include "cache/fetch/complaints.h"

#include "cache/fetch/parent_links.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kCommonOneIn = 4;
// Each cache asks a given shield for only some of the segments.
constexpr Duration kCallerCountsFor = 30s;
constexpr Duration kBetweenSweeps = 250ms;

}  // namespace

bool Complaints::are_common(const Caller& caller, bool complains, Instant now) {
  Callers& callers = by_role_[caller.role];
  if (now >= callers.next_sweep) {
    callers.next_sweep = now + kBetweenSweeps;
    std::erase_if(callers.all, [now](const auto& one) { return one.second < now - kCallerCountsFor; });
    std::erase_if(callers.complaining,
                  [now](const auto& one) { return one.second < now - ParentLinks::kQueueCountsFor; });
  }
  callers.all[caller.name] = now;
  if (!complains) return false;
  callers.complaining[caller.name] = now;
  return kCommonOneIn * callers.complaining.size() >= callers.all.size();
}

}  // namespace tidewave::cache
