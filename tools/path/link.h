// One viewer's access link, towards the viewer: a rate, a drop-tail queue before it, a round trip, random
// loss, and perhaps a download that competes for it. Does no I/O and reads no clock.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "base/time.h"

namespace tidewave::path {

// A segment takes 12 us at 1 Gbit/s, so microseconds are too coarse.
using Time = std::chrono::nanoseconds;

struct LinkSpec {
  double mbit = 100;
  Duration round_trip = 20ms;
  Duration queue = 50ms;  // How long the link needs to empty its full queue.
  double loss = 0;        // The share of segments that are lost although the queue had room.
  bool shared = false;    // With a download that never ends.
};

// Home links in equal shares: every rate with every round trip.
struct LinkMix {
  std::vector<double> mbit{25, 50, 100, 200};
  std::vector<double> round_trip_ms{10, 20, 30};
  double queue_ms = 50;
  double loss = 0;
  bool shared = false;

  std::vector<LinkSpec> links() const;
};

class Link {
 public:
  Link(const LinkSpec& spec, Time now, std::uint32_t seed);

  // When a segment with this much payload, sent now, reaches the viewer. Nothing if it is lost.
  std::optional<Time> send(Time now, std::size_t payload);
  // The way back has no queue and no loss.
  Time delay() const { return spec_.round_trip / 2; }
  std::uint64_t competitor_bytes() const { return competitor_bytes_; }

 private:
  // The competing download is computed, so that thousands cost no traffic. It is a CUBIC sender (RFC 9438)
  // with the link's round trip, whose packets pass through the same queue as the viewer's.
  struct Competitor {
    struct Flight {
      Time sent;
      Time heard;  // When its acknowledgement comes, or its loss shows.
      bool lost;
    };
    std::deque<Flight> flights;
    double window = 0;  // In segments, like the next two.
    double window_at_loss = 0;
    double reno_window = 0;
    Time last_loss{};
  };

  std::optional<Time> enqueue(Time now, std::size_t payload, std::size_t segments);
  void run_competitor(Time until);
  void adjust_window(const Competitor::Flight& flight);
  void fill_window(Time now);

  LinkSpec spec_;
  Time empty_at_{};
  std::minstd_rand random_;
  std::optional<Competitor> competitor_;
  std::uint64_t competitor_bytes_ = 0;
};

}  // namespace tidewave::path
