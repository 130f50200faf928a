// An open-loop load of ticks on one edge. A tick is what a viewer does every 2 s: it fetches its playlist,
// and then one of the three newest segments. Every reply is checked as the audience checks it.
#pragma once

#include <memory>
#include <vector>

#include "audience/plan.h"
#include "audience/tally.h"
#include "bench/machine.h"

namespace tidewave::bench {

// A player has 4 s in its buffer when it asks. Half of that is already counted as a stall.
inline constexpr Duration kStall = 2s;

// What happened since the last sample.
struct Sample {
  std::uint64_t ticks = 0;
  std::uint64_t joins = 0;
  std::uint64_t failures =
      0;  // Ticks that ended in a refusal, an error, a wrong reply or a broken connection.
  std::uint64_t received_kbit = 0;     // The rate of each segment's rendition, summed.
  audience::Histogram waits;           // From when a tick was due to its last verified byte.
  audience::Histogram playlist_times;  // From the request to the last byte, like the next.
  audience::Histogram segment_times;
  Duration segment_time{};       // Their sum.
  std::uint64_t slow_ticks = 0;  // Those that waited longer than kStall.
  Duration longest_open{};       // The wait so far of the oldest tick that is not done.
  std::string last_failure;
  std::vector<std::string> targets;  // If asked for: each tick's playlist, and then its segment.
  audience::Tally tally;
  Duration busiest_thread{};  // How long the load's own busiest thread had work to do.

  bool was_refused() const { return last_failure.starts_with("status 503"); }
  void merge(const Sample& other);
};

class Load {
 public:
  // When a connection is opened and a session begun.
  enum class Joining : std::uint8_t {
    kFirstTickAlone,  // In the first tick, which fetches no segment.
    kAhead,           // The first tick only gets a session, and the second connects again.
    kFirstTick,
    kEveryTick,
  };

  struct Options {
    audience::Plan plan;  // With one edge and one channel. Crowds are ignored.
    std::size_t connections = 1;
    Cores cores;  // A thread on each.
    Joining joining = Joining::kFirstTickAlone;
    bool record_targets = false;
    bool http2 = false;
  };

  // It sends nothing until it is given a pace.
  static Result<std::unique_ptr<Load>> start(Options options);
  ~Load();

  // The first `connections` take turns. With Joining::kAhead and all of them, only those without a session
  // do.
  void pace(double ticks_per_second, std::size_t connections);
  Sample take_sample();

 private:
  class Thread;

  explicit Load(Options options);

  Options options_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tidewave::bench
