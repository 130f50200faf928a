#include "audience/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidewave::audience {
namespace {

// Each doubling of the value is split into 2^kPrecision bins.
constexpr int kPrecision = 5;

std::size_t bin_of(std::uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecision - 1);
  return (static_cast<std::size_t>(shift) << kPrecision) + (value >> shift);
}

Duration highest_in(std::size_t bin) {
  const std::size_t shift = std::max<std::size_t>(bin >> kPrecision, 1) - 1;
  return Duration(((bin - (shift << kPrecision) + 1) << shift) - 1);
}

}  // namespace

void Histogram::add(Duration value, std::uint64_t count) {
  if (count == 0) return;
  value = std::max(value, Duration::zero());
  const std::size_t bin = bin_of(value.count());
  if (counts_.empty()) first_ = bin;
  if (bin < first_) {
    counts_.insert(counts_.begin(), first_ - bin, 0);
    first_ = bin;
  }
  if (bin - first_ >= counts_.size()) counts_.resize(bin - first_ + 1);
  counts_[bin - first_] += count;
  count_ += count;
  max_ = std::max(max_, value);
}

void Histogram::merge(const Histogram& other, Duration less) {
  for (const Bin& bin : other.bins()) add(bin.value - less, bin.count);
}

Duration Histogram::quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::uint64_t seen = 0;
  for (const Bin& bin : bins()) {
    seen += bin.count;
    if (seen >= rank) return bin.value;
  }
  return max_;
}

std::vector<Histogram::Bin> Histogram::bins() const {
  std::vector<Bin> filled;
  for (std::size_t i = 0; i < counts_.size(); ++i) {
    if (counts_[i] != 0) filled.push_back({std::min(highest_in(first_ + i), max_), counts_[i]});
  }
  return filled;
}

}  // namespace tidewave::audience
