// The processor time of an edge's loops: how much work it does, and how far behind it is.
//
// Its capacity is the work done over the time that took, so a rush of joins or a greedy client makes it
// busier, but no smaller. Work is counted in bytes, with kRequestBytes for each request. Does no I/O and
// reads no clock.
#pragma once

#include <vector>

#include "overload/admission/share_alarm.h"

namespace tidewave::overload {

inline double work_of(const Load& load) {
  return load.bytes + kRequestBytes * load.requests;
}

// If not, lowering saves little of the processor.
inline bool is_mostly_bytes(const Load& load) {
  return 2 * load.bytes > work_of(load);
}

// No quiet loop is taken to carry more than this. One core was measured at 1,300 to 2,000, at full size over
// TLS.
inline constexpr double kPlacesOfQuietLoop = 1000;

// Whether its `places` are extrapolated from what is mostly overhead.
inline bool is_quiet_processor(double viewers, double places, double loops) {
  return viewers < kFewestViewers * loops && 2 * viewers < places;
}

class Processor {
 public:
  explicit Processor(std::size_t loops) : loops_(loops) {}

  void add(std::size_t loop, const Usage& usage, Instant now);
  // Call every tick. `cost` is one viewer's now, and `full_cost` without a ceiling.
  void update(const Vitals& vitals, double viewers, const Load& cost, const Load& full_cost,
              bool newcomers_queue, Instant now);

  // How many viewers at full cost it carries. Steadier than supply(), since newcomers get in at each peak.
  double capacity() const { return capacity_; }
  Supply supply() const;
  // How many it could have, with those whom other edges move here.
  double capacity_for_moves(Instant now) const;
  // A new connection costs as much as serving a viewer for this long.
  Duration handshake_cost() const;
  // How many guests could connect in the time that its viewers and newcomers leave.
  double handshakes_a_second() const;
  // A crowd connects faster than it can be sent away.
  bool is_mobbed(Instant now) const { return now < mobbed_at_ + kSettling; }
  // The most work that this loop can do in a second.
  double work_rate(std::size_t loop) const;

 private:
  // A loop has a queue if this share of requests lay unread, while it is this busy. A request that follows a
  // reply at once is read in the same turn, however far behind the loop is.
  static constexpr double kQueuedShare = 0.4;
  static constexpr double kBusyShare = 0.75;
  // A tick that takes this long had a pause in it. A shorter one cannot leave that much lag by itself.
  static constexpr Duration kPause = kRecent / 2;

  // Since a loop last kept up with its viewers.
  struct Backlog {
    double owed = 0;     // Seconds of media, to each viewer. So those who leave take their part with them.
    double seconds = 0;  // Spent on viewers.
    double work = 0;
  };

  struct Loop {
    // Sums that fade with kLoadWindow. The first three are seconds.
    double seconds = 0;
    double busy = 0;
    double connecting = 0;  // For newcomers and guests, who get only spare time and connect only once.
    double work = 0;
    double accepted = 0;
    double guests = 0;

    double stopped = 0;           // The share of the time in late ticks, over kTrendWindow.
    double connecting_share = 0;  // Of the time awake, for anybody.
    Backlog backlog;
    ShareAlarm waits{kQueuedShare};
    LoopTotals totals;
    Instant paused_at = Instant::min();
    Instant rested_at;  // Its latest tick that was mostly idle.
    Instant worked_at;  // And the latest that was not.
  };

  double use(const Loop& loop) const;
  // The share of its time that goes on guests' connections.
  static double greeting_guests(const Loop& loop);
  double viewers_served(const Load& cost) const;
  bool has_queue(const Loop& loop) const { return loop.waits.is_on() && use(loop) >= kBusyShare; }
  double count() const { return static_cast<double>(loops_.size()); }

  std::vector<Loop> loops_;
  Vitals vitals_;
  double viewers_ = 0;
  Load cost_;
  Load full_cost_;
  double steady_ = kUnlimited;  // Viewers at full cost.
  double capacity_ = kUnlimited;
  double handshakes_ = 0;  // These two fade with each further handshake.
  double handshake_seconds_ = 0;
  Instant updated_at_;
  Instant full_until_ = Instant::min();
  Instant capped_at_ = Instant::min();  // By a quota that cannot be read.
  Instant mobbed_at_ = Instant::min();
};

}  // namespace tidewave::overload
