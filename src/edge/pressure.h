// Decides from what an edge measures how many newcomers it takes, and when its viewers need relief.
//
// Each resource is measured as the share of it in use. The answers to a rising share, in order: newcomers get
// a shorter ladder; they are refused, which keeps a reserve for viewers who fail over; repeats and rewinds
// wait; and playing viewers are lowered. Does no I/O and reads no clock.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "edge/link_gauge.h"
#include "edge/session_table.h"

namespace tidewave::edge {

// Shares in use, from 0 to 1, as the operating system tells them.
struct Vitals {
  double processor = 0;  // Since they were last read, of the cores that the loops can have.
  double quota = 0;      // Likewise, of what the cgroup allows.
  double memory = 0;
  double descriptors = 0;
};

struct Signs {
  Vitals vitals;
  Duration timer_delay{};  // Of the worst loop, as is the next.
  Duration request_wait{};
  std::size_t viewers = 0;
  std::uint64_t admitted = 0;  // Ever, as is the next.
  std::uint64_t refused = 0;
  std::size_t max_viewers = 0;  // Zero: not configured.
  bool lowered = false;         // The site has an automatic ceiling.
  bool draining = false;
  bool mobbed = false;  // Newcomers come faster than the processor can take them.
};

struct Assessment {
  std::array<double, kLimitNames.size()> use{};  // By Limit.
  Allowance allowance;
  bool short_ladder = false;
  bool rationing = false;
  bool pacing = false;
  bool strained = false;  // Playing viewers will stall unless they are lowered.

  double& operator[](Limit limit) { return use.at(static_cast<std::size_t>(limit)); }
  double operator[](Limit limit) const { return use.at(static_cast<std::size_t>(limit)); }
  Limit tightest() const;
  // The share in use of the tightest resource, at most 1.
  double level() const;
};

class Pressure {
 public:
  static constexpr double kAdmissionShare = 0.85;

  // Call every tick.
  Assessment assess(const Signs& signs, const LinkGauge& link, Instant now);

 private:
  struct Past {
    Instant at;
    std::size_t viewers = 0;
    std::uint64_t admitted = 0;
    std::uint64_t refused = 0;
    Duration timer_delay{};
    Duration request_wait{};
  };

  // The recent moment at which joins made up most of the load.
  struct Rush {
    Instant at;
    double steady_share = 1;
  };

  // How many viewers the processor was seen to have room for.
  struct Room {
    std::size_t places = 0;
    Instant shown_at;
  };

  void remember(const Signs& signs, Instant now);
  Duration usual_loop_delay() const;
  bool keeps_being_stopped() const;
  bool keeps_being_late() const;
  void learn_room(const Signs& signs, Instant now);
  bool must_pace(const Assessment& assessment, Instant now) const;
  bool processor_is_strained() const;
  bool link_is_strained(const Signs& signs, const LinkGauge& link, Instant now);
  Allowance allowance(const Signs& signs, const LinkGauge& link, const Assessment& assessment,
                      Instant now) const;

  std::deque<Past> past_;
  double processor_ = 0;  // Smoothed, as is the next.
  double quota_ = 0;
  Rush rush_;
  std::optional<Room> room_;
  std::optional<Instant> delayed_at_;
  std::optional<Instant> slightly_delayed_at_;
  std::optional<Instant> crowded_at_;
  std::optional<Instant> link_full_at_;
  std::optional<Instant> lowered_at_;
  std::optional<std::size_t> viewers_when_lowered_;
};

}  // namespace tidewave::edge
