// What passes between the controller and an edge's loops, which run on other threads. All are plain values.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "overload/tuning.h"

namespace tidewave::overload {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// What keeps newcomers out.
enum class Limit : std::uint8_t {
  kViewers,
  kProcessor,
  kLink,
  kMemory,
  kDescriptors,
  kDraining,
  kArchive,
  kFills,
  kReserve,  // The vacant places are held for another channel.
  kQueue     // Or for those who are ahead.
};
inline constexpr std::array<std::string_view, 10> kLimitNames = {
    "viewers",  "processor", "link",  "memory",  "descriptors",
    "draining", "archive",   "fills", "reserve", "queue"};

constexpr std::string_view to_string(Limit limit) {
  return kLimitNames.at(static_cast<std::size_t>(limit));
}

// What the operating system says of the whole process. The shares run from 0 to 1.
struct Vitals {
  double cores_busy = 0;  // Of the cores that it may run on, with anybody's work.
  double interrupts = 0;  // Of those cores, with work that is charged to no process.
  double quota = 0;       // Of the processor time that its cgroup allows.
  double memory = 0;
  double socket_memory = 0;  // Of what the kernel lets all TCP sockets hold.
  double connections = 0;
  double most_connections = kUnlimited;
};

// A loop's totals since it began.
struct LoopTotals {
  Duration awake{};       // Running, or waiting for a core.
  Duration connecting{};  // The part of that which went on new connections.
  double accepted = 0;
  double bytes_sent = 0;
  std::size_t ready = 0;  // Connections that now wait for their turn.
  Duration waiting{};     // The part of `awake` in which it had no core.
  double ungreeted = 0;   // Of the accepted connections, those that now wait for their handshake.
};

// Sampled deliveries that met a queue, and that did not. Each session has one vote for each segment.
struct Votes {
  double queued = 0;
  double clear = 0;

  void cast(bool met_queue) { ++(met_queue ? queued : clear); }
  double count() const { return queued + clear; }
  Votes& operator+=(const Votes& more) {
    queued += more.queued;
    clear += more.clear;
    return *this;
  }
};

// Stands for one address, or one IPv6 prefix, whose sessions share a link of their own.
using Subscriber = std::uint64_t;

// A verdict on one session's segment.
struct Delivery {
  std::uint64_t session = 0;
  Subscriber subscriber = 0;
  bool is_late = false;
  bool is_starved = false;  // The session loses buffer over it, though it once kept up.
};

// What one loop did in one tick.
struct Usage {
  Duration elapsed{};
  LoopTotals totals;
  double joins = 0;          // Newcomers that asked for their first segment.
  double reloads = 0;        // Playlist requests that were not redirected.
  double reconnections = 0;  // New connections of sessions that had begun earlier.
  double guests = 0;         // Such sessions that are new to this edge.

  // Requests within their sessions' shares, and the segment bytes that those asked for.
  double requests = 0;
  double bytes = 0;
  double needed_bytes = 0;  // The part that moved their sessions on, and by how much.
  double media_seconds = 0;
  bool has_players = false;  // Some session took no more than a player does.
  // Served beyond anybody's share.
  double excess_requests = 0;
  double excess_bytes = 0;
  double waiting_excess = 0;  // Bytes that have yet to be.

  double released_bytes = 0;   // Of all segments, to the link.
  double delivered_bytes = 0;  // Likewise, as acknowledged by the viewers.
  double paced_bytes = 0;      // Waiting for the link.
  Duration paced_for{};        // The longest that any of them has waited.

  Votes in_loop;  // The request lay unread.
  Votes on_link;  // The segment took longer than is usual for its connection.
  Votes lossy;    // Its bytes had to be sent again, more than is usual for its connection.
  std::vector<Delivery> deliveries;
};

// What viewers take each second.
struct Load {
  double bytes = 0;
  double requests = 0;

  Load operator*(double viewers) const { return {viewers * bytes, viewers * requests}; }
};

// What the processor or the link says of itself.
struct Supply {
  double viewers = kUnlimited;  // How many it can serve at their present bitrates.
  double bytes = kUnlimited;    // What it can send each second to those whom it has.
  // What it owes them, over the rate at which it serves: the time by which their buffers have shrunk.
  Duration lag{};
  bool has_queue = false;
  Duration tolerated_lag = kRecent;  // While it is plainly too small for them.
};

// How fast one loop may send, in bytes a second.
struct Rates {
  double segments = kUnlimited;
  double excess = kUnlimited;  // Each request counts as kRequestBytes more.
  bool link_is_idle = false;   // The next segment need not wait for the time that the last was given.
  // While the processor is behind, segments wait by deadline. They go at this rate of work, and besides
  // whenever fewer than so many connections are ready, so the loop is never idle.
  double work = kUnlimited;
  std::size_t least_ready = 0;
  double link = kUnlimited;                   // As declared. No single segment goes faster.
  double excess_bytes = kUnlimited;           // Without the requests, which take next to nothing of the link.
  std::optional<Subscriber> slow_subscriber;  // Its deliveries say nothing of the edge's link.
};

}  // namespace tidewave::overload
