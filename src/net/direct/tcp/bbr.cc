#include "net/direct/tcp/bbr.h"

#include <algorithm>

namespace tidewave::net::tcp {
namespace {

constexpr double kStartupGain = 2.885;  // 2 / ln 2, which doubles the rate in each round trip.
constexpr double kWindowGain = 2;
constexpr std::array kGainCycle{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
constexpr double kPacingMargin = 0.99;
constexpr double kStartupGrowth = 1.25;
constexpr int kStartupFlatRounds = 3;
constexpr int kInitialSegments = 10;
constexpr int kMinSegments = 4;
constexpr int kExcessRounds = 5;
constexpr Duration kMaxExcess = 100ms;
constexpr Duration kMinRttLifetime = 10s;
constexpr Duration kProbeRttLength = 200ms;

std::int64_t bytes_in(Duration span, double rate) {
  return static_cast<std::int64_t>(std::min(rate * span.count(), 1e15));
}

}  // namespace

Bbr::Bbr(std::int64_t mss, Duration min_rtt, std::uint32_t seed, Instant now)
    : mss_(mss),
      window_(kInitialSegments * mss),
      pacing_rate_(kStartupGain * window_ / min_rtt.count()),
      min_rtt_(min_rtt),
      min_rtt_at_(now),
      busy_since_(now),
      seed_(seed),
      epoch_began_(now) {}

double Bbr::pacing_gain() const {
  if (mode_ == Mode::kProbeRtt || policer_.rate() > 0) return 1;
  if (mode_ == Mode::kProbeBandwidth) return kGainCycle[phase_];
  return mode_ == Mode::kStartup ? kStartupGain : 1 / kStartupGain;
}

// A multiple of the bandwidth-delay product, with room for the batches that offloads hold at both ends.
std::int64_t Bbr::target(double gain) const {
  const std::int64_t batch =
      std::max(std::min<std::int64_t>(bytes_in(1ms, pacing_rate_), 64 << 10), 2 * mss_);
  return bytes_in(min_rtt_, gain * bandwidth()) + 3 * batch + mss_;
}

void Bbr::save_window() {
  const bool is_reduced = recovery_ != Recovery::kNone || mode_ == Mode::kProbeRtt;
  saved_window_ = is_reduced ? std::max(saved_window_, window_) : window_;
}

void Bbr::enter_recovery() {
  save_window();
  recovery_ = Recovery::kEntering;
}

void Bbr::time_out() {
  save_window();
  recovery_ = Recovery::kGrowing;
  window_ = mss_;
  plateau_rate_ = 0;
}

void Bbr::leave_recovery() {
  recovery_ = Recovery::kNone;
  window_ = std::max(window_, saved_window_);
}

void Bbr::undo() {
  plateau_rate_ = 0;
  flat_rounds_ = 0;
  policer_ = {};
}

void Bbr::restart_from_idle(Instant now) {
  was_idle_ = true;
  busy_since_ = now;
  epoch_began_ = now;
  epoch_delivered_ = 0;
  if (mode_ == Mode::kProbeBandwidth) pacing_rate_ = kPacingMargin * bandwidth();
  if (mode_ == Mode::kProbeRtt && probe_rtt_ends_ && now > *probe_rtt_ends_) leave_probe_rtt(now);
}

void Bbr::enter_probe_bandwidth(Instant now) {
  mode_ = Mode::kProbeBandwidth;
  // Any phase but the one that drains.
  phase_ = (2 + (seed_ + round_) % (kGainCycle.size() - 1)) % kGainCycle.size();
  phase_began_ = now;
}

void Bbr::leave_probe_rtt(Instant now) {
  min_rtt_at_ = now;
  window_ = std::max(window_, saved_window_);
  mode_ = Mode::kStartup;
  if (has_filled_pipe_) enter_probe_bandwidth(now);
}

void Bbr::update(const Delivery& delivery, Instant now) {
  const bool begins_round = delivery.delivered > 0 && delivery.total_when_sent >= round_ends_at_total_;
  if (begins_round) {
    ++round_;
    round_ends_at_total_ = delivery.total;
    if (recovery_ == Recovery::kConserving) recovery_ = Recovery::kGrowing;
  }
  policer_.update(delivery, begins_round, now);
  if (delivery.rate > 0) {
    update_max_rate(delivery);
    update_aggregation(delivery, begins_round, now);
  }
  update_mode(delivery, begins_round, now);
  update_min_rtt(delivery, now);
  const double rate = kPacingMargin * pacing_gain() * bandwidth();
  if (has_filled_pipe_ || rate > pacing_rate_) pacing_rate_ = rate;
  update_window(delivery);
}

void Bbr::update_max_rate(const Delivery& delivery) {
  if (delivery.app_limited && delivery.rate < max_rate_) return;
  const std::int64_t slots = std::ssize(round_rates_);
  if (last_sampled_round_ != round_) {
    for (std::int64_t round = round_; round > std::max(last_sampled_round_, round_ - slots); --round) {
      round_rates_[round % slots] = 0;
    }
    last_sampled_round_ = round_;
    max_rate_ = std::ranges::max(round_rates_);
  }
  float& highest = round_rates_[round_ % slots];
  highest = std::max(highest, static_cast<float>(delivery.rate));
  max_rate_ = std::max(max_rate_, delivery.rate);
}

void Bbr::update_aggregation(const Delivery& delivery, bool begins_round, Instant now) {
  if (begins_round && round_ % kExcessRounds == 0) excess_ = {0, excess_[0]};
  std::int64_t expected = bytes_in(now - epoch_began_, bandwidth());
  if (epoch_delivered_ <= expected) {
    epoch_began_ = now;
    epoch_delivered_ = expected = 0;
  }
  epoch_delivered_ += delivery.delivered;
  excess_[0] = std::max(excess_[0], std::min(epoch_delivered_ - expected, window_));
}

void Bbr::update_mode(const Delivery& delivery, bool begins_round, Instant now) {
  if (mode_ == Mode::kProbeBandwidth) {
    const double gain = pacing_gain();
    bool is_over = now - phase_began_ > min_rtt_;
    if (gain > 1) is_over = is_over && (delivery.lost > 0 || delivery.in_flight_before >= target(gain));
    if (gain < 1) is_over = is_over || delivery.in_flight_before <= target(1);
    if (is_over) {
      phase_ = (phase_ + 1) % kGainCycle.size();
      phase_began_ = now;
    }
    return;
  }
  if (!has_filled_pipe_ && begins_round && !delivery.app_limited) {
    if (max_rate_ >= kStartupGrowth * plateau_rate_) {
      plateau_rate_ = max_rate_;
      flat_rounds_ = 0;
    } else {
      has_filled_pipe_ = ++flat_rounds_ >= kStartupFlatRounds;
    }
  }
  if (mode_ == Mode::kStartup && has_filled_pipe_) mode_ = Mode::kDrain;
  if (mode_ == Mode::kDrain && delivery.in_flight <= target(1)) enter_probe_bandwidth(now);
}

void Bbr::update_min_rtt(const Delivery& delivery, Instant now) {
  // A pause drains our share of the queue as a probe would, at no cost. So the estimate is renewed after the
  // next pause, unless there has been none for its whole lifetime.
  const bool has_expired =
      now > min_rtt_at_ + kMinRttLifetime && (was_idle_ || now > busy_since_ + kMinRttLifetime);
  if (delivery.rtt > 0us && (delivery.rtt < min_rtt_ || has_expired)) {
    min_rtt_ = delivery.rtt;
    min_rtt_at_ = now;
  }
  if (has_expired && !was_idle_ && mode_ != Mode::kProbeRtt) {
    save_window();
    mode_ = Mode::kProbeRtt;
    probe_rtt_ends_.reset();
  }
  if (delivery.delivered > 0) was_idle_ = false;
  if (mode_ != Mode::kProbeRtt) return;
  if (probe_rtt_ends_) {
    if (round_ > probe_rtt_round_ && now > *probe_rtt_ends_) leave_probe_rtt(now);
  } else if (delivery.in_flight <= kMinSegments * mss_) {
    probe_rtt_ends_ = now + kProbeRttLength;
    probe_rtt_round_ = round_;
    round_ends_at_total_ = delivery.total;
  }
}

void Bbr::update_window(const Delivery& delivery) {
  window_ = std::max(window_ - delivery.lost, mss_);
  if (recovery_ == Recovery::kEntering) {
    recovery_ = Recovery::kConserving;
    round_ends_at_total_ = delivery.total;
    window_ = delivery.in_flight + mss_;
  }
  if (recovery_ == Recovery::kConserving) {
    window_ = std::max(window_, delivery.in_flight + delivery.delivered);
  } else if (delivery.delivered > 0) {
    const std::int64_t goal = target(mode_ == Mode::kProbeBandwidth ? kWindowGain : kStartupGain);
    if (has_filled_pipe_) {
      const std::int64_t excess =
          std::min(std::max(excess_[0], excess_[1]), bytes_in(kMaxExcess, bandwidth()));
      window_ = std::min(window_ + delivery.delivered, goal + excess);
      is_growing_ = window_ < goal + excess;
    } else {
      is_growing_ = window_ < goal || delivery.total < kInitialSegments * mss_;
      if (is_growing_) window_ += delivery.delivered;
    }
    window_ = std::max(window_, kMinSegments * mss_);
  }
  if (mode_ == Mode::kProbeRtt) window_ = std::min(window_, kMinSegments * mss_);
}

}  // namespace tidewave::net::tcp
