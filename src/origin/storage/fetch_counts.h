// How often caches have asked for each object: the evidence for the bound on origin fetches.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/digest.h"
#include "base/metrics.h"
#include "base/time.h"

namespace tidewave::origin {

class FetchCounts {
 public:
  explicit FetchCounts(metrics::Registry& registry);

  void count(const Digest& digest, Instant now);

  double total() const { return total_.Value(); }
  double most() const { return most_.Value(); }
  // A line for each object first fetched in the last 15 minutes: its SHA-256 in hex, a space, the count.
  std::string text() const;

 private:
  metrics::Counter& total_;
  metrics::Gauge& most_;
  std::map<Digest, std::uint32_t> counts_;
  std::deque<std::pair<Instant, Digest>> first_fetches_;
};

}  // namespace tidewave::origin
