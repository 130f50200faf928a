// Tells when a shield keeps asking the origins for segments, and none arrives.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace tidewave::shield {

class FillWatch {
 public:
  // Both are totals. Call it whenever the timeline advances.
  void note(double requests, std::uint64_t verified_bytes, Instant now) {
    const bool has_asked = std::exchange(requests_, requests) != requests;
    if (std::exchange(verified_bytes_, verified_bytes) != verified_bytes || now > asked_at_ + kForgottenAfter)
      in_vain_since_.reset();
    if (!has_asked) return;
    asked_at_ = now;
    if (!in_vain_since_) in_vain_since_ = now;
  }

  bool is_stuck(std::uint64_t verified_bytes, Instant now) const {
    return in_vain_since_ && verified_bytes == verified_bytes_ &&
           asked_at_ >= *in_vain_since_ + kStuckAfter && now <= asked_at_ + kForgottenAfter;
  }

 private:
  static constexpr Duration kStuckAfter = 4s;
  static constexpr Duration kForgottenAfter = 30s;

  double requests_ = 0;
  std::uint64_t verified_bytes_ = 0;
  Instant asked_at_;
  std::optional<Instant> in_vain_since_;
};

}  // namespace tidewave::shield
