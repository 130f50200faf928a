// BBR congestion control, version 1, with the constants that Linux uses, so that both share a link evenly.
#pragma once

#include <array>
#include <optional>

#include "net/direct/tcp/policer.h"

namespace tidewave::net::tcp {

// Sizes are in bytes, and rates in bytes a microsecond.
class Bbr {
 public:
  // `seed` keeps connections from probing for bandwidth in step.
  Bbr(std::int64_t mss, Duration min_rtt, std::uint32_t seed, Instant now);

  std::int64_t window() const { return window_; }
  double bandwidth() const { return policer_.rate() > 0 ? policer_.rate() : max_rate_; }
  double pacing_rate() const { return pacing_rate_; }
  Duration min_rtt() const { return min_rtt_; }
  // Whether the window has yet to reach its goal.
  bool is_growing() const { return is_growing_; }
  bool is_probing_rtt() const { return mode_ == Mode::kProbeRtt; }

  void update(const Delivery& delivery, Instant now);
  void restart_from_idle(Instant now);
  // Before the update() that reports the first loss.
  void enter_recovery();
  void time_out();
  void leave_recovery();
  // The losses of the last recovery were none.
  void undo();

 private:
  enum class Mode : std::uint8_t { kStartup, kDrain, kProbeBandwidth, kProbeRtt };
  // For its first round trip, fast recovery sends only as much as is delivered.
  enum class Recovery : std::uint8_t { kNone, kEntering, kConserving, kGrowing };

  double pacing_gain() const;
  std::int64_t target(double gain) const;
  void save_window();
  void enter_probe_bandwidth(Instant now);
  void leave_probe_rtt(Instant now);

  void update_max_rate(const Delivery& delivery);
  void update_aggregation(const Delivery& delivery, bool begins_round, Instant now);
  void update_mode(const Delivery& delivery, bool begins_round, Instant now);
  void update_min_rtt(const Delivery& delivery, Instant now);
  void update_window(const Delivery& delivery);

  std::int64_t mss_;
  std::int64_t window_;
  std::int64_t saved_window_ = 0;
  double pacing_rate_;
  Duration min_rtt_;
  Instant min_rtt_at_;
  Instant busy_since_;
  std::uint32_t seed_;
  Mode mode_ = Mode::kStartup;
  Recovery recovery_ = Recovery::kNone;
  bool was_idle_ = false;
  bool has_filled_pipe_ = false;
  bool is_growing_ = true;

  std::int64_t round_ = 0;
  std::int64_t round_ends_at_total_ = 0;
  double max_rate_ = 0;
  std::int64_t last_sampled_round_ = 0;
  std::array<float, 11> round_rates_{};  // This round's highest, and the last ten's.

  int flat_rounds_ = 0;
  double plateau_rate_ = 0;
  std::size_t phase_ = 0;
  Instant phase_began_;

  // How far acknowledgements have run ahead of the bandwidth, as they do on Wi-Fi and cable.
  Instant epoch_began_;
  std::int64_t epoch_delivered_ = 0;
  std::array<std::int64_t, 2> excess_{};

  PolicerEstimate policer_;
  std::optional<Instant> probe_rtt_ends_;
  std::int64_t probe_rtt_round_ = 0;
};

}  // namespace tidewave::net::tcp
