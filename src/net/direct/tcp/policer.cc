#include "net/direct/tcp/policer.h"

#include <cstdlib>

namespace tidewave::net::tcp {
namespace {

constexpr int kMinIntervalRounds = 4;
constexpr int kMaxIntervalRounds = 16;
constexpr int kPolicedRounds = 48;
constexpr double kPolicedLoss = 0.2;
constexpr double kSteadyWithin = 0.125;

}  // namespace

void PolicerEstimate::begin_interval(const Delivery& delivery, Instant now) {
  is_sampling_ = true;
  rounds_ = 0;
  began_ = now;
  total_then_ = delivery.total;
  lost_ = 0;
}

void PolicerEstimate::sample(const Delivery& delivery, bool begins_round, Instant now) {
  if (!is_sampling_) return begin_interval(delivery, now);
  rounds_ += begins_round;
  lost_ += delivery.lost;
  if (rate_ > 0 ? rounds_ >= kPolicedRounds : delivery.app_limited || rounds_ > kMaxIntervalRounds) {
    *this = {};
    return;
  }
  // An interval runs from one loss to another, so that the bucket is empty at both ends.
  if (rate_ > 0 || rounds_ < kMinIntervalRounds || delivery.lost == 0 || now - began_ < 1ms) return;
  const auto delivered = static_cast<double>(delivery.total - total_then_);
  if (lost_ < kPolicedLoss * delivered) return;
  const double rate = delivered / (now - began_).count();
  if (std::abs(rate - last_interval_rate_) <= kSteadyWithin * last_interval_rate_) {
    rate_ = (rate + last_interval_rate_) / 2;
  }
  last_interval_rate_ = rate;
  begin_interval(delivery, now);
}

}  // namespace tidewave::net::tcp
