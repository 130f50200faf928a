#include "origin/storage/fetch_counts.h"

#include <fmt/core.h>

namespace tidewave::origin {
namespace {

const metrics::CounterDef kFetches{"tidewave_origin_segment_fetches_total",
                                   "Requests from caches for segments, whatever the answer."};
const metrics::GaugeDef kMost{"tidewave_origin_fetches_per_segment_max",
                              "The most requests from caches for any one segment since the process began."};

constexpr Duration kMemory = 15min;
constexpr std::size_t kMaxObjects = 2'000'000;

}  // namespace

FetchCounts::FetchCounts(metrics::Registry& registry)
    : total_(registry.counter(kFetches)), most_(registry.gauge(kMost)) {}

void FetchCounts::count(const Digest& digest, Instant now) {
  while (!first_fetches_.empty() &&
         (now - first_fetches_.front().first > kMemory || counts_.size() > kMaxObjects)) {
    counts_.erase(first_fetches_.front().second);
    first_fetches_.pop_front();
  }
  const std::uint32_t count = ++counts_[digest];
  if (count == 1) first_fetches_.emplace_back(now, digest);
  total_.Increment();
  if (count > most_.Value()) most_.Set(count);
}

std::string FetchCounts::text() const {
  std::string lines;
  for (const auto& [digest, count] : counts_) lines += fmt::format("{} {}\n", digest.hex(), count);
  return lines;
}

}  // namespace tidewave::origin
