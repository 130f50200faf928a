// A mergeable distribution of durations, to within about 3%. The maximum is exact.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace tidewave::audience {

class Histogram {
 public:
  struct Bin {
    Duration value{};  // The highest that the bin holds, or the maximum if that is lower.
    std::uint64_t count = 0;
  };

  // A negative value counts as zero.
  void add(Duration value, std::uint64_t count = 1);
  // Adds all of `other`'s values, each lessened by `less`.
  void merge(const Histogram& other, Duration less = {});

  std::uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Never below the true quantile. Zero if empty.
  Duration quantile(double fraction) const;
  // Those that are not empty, lowest first.
  std::vector<Bin> bins() const;

 private:
  std::vector<std::uint64_t> counts_;  // From bin `first_` on.
  std::size_t first_ = 0;
  std::uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace tidewave::audience
