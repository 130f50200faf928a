// Lowers the viewers who watch the past. Their entries are listed already, so no playlist can lower them.
// Instead their segments come no faster than the limit, and an adaptive player changes down by itself.
//
// A player that does not must not stall. So a segment is whole while the player, by the least that it can
// have buffered, still has one more to play. Belongs to one loop.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "base/http.h"
#include "base/ports.h"

namespace tidewave::edge {

class RewindThrottle {
 public:
  struct Segment {
    std::uint64_t number = 0;
    Duration duration{};
    std::size_t size = 0;
  };

  // `on_release` is told of the bytes as they are let go.
  RewindThrottle(Scheduler& loop, std::function<void(double)> on_release)
      : loop_(loop), on_release_(std::move(on_release)) {}

  // The BANDWIDTH that these viewers should keep to. Zero, as for `ceiling`, is no limit.
  static std::uint64_t limit_for(std::uint64_t ceiling, bool rewinds_are_late, std::uint64_t top_bandwidth);

  // Call for each old segment of a variant, with a limit or without. Gives the time to spread it over.
  Duration plan(std::uint64_t session, const Segment& segment, std::uint64_t limit, Instant now);
  // Call before the reply is sent.
  void spread(const http::Responder& responder, std::size_t size, Duration time, Instant now);
  void forget_idle(Instant now);

 private:
  struct Playback {
    std::uint64_t number = 0;  // Its last.
    Instant buffer_end;
  };
  struct Reply {
    http::Responder responder;
    std::size_t size = 0;
    Instant began;
    Duration time{};
    std::size_t released = 0;
  };

  void step();

  Scheduler& loop_;
  std::function<void(double)> on_release_;
  boost::unordered_flat_map<std::uint64_t, Playback> sessions_;
  std::vector<Reply> replies_;
  Handle timer_;
  Instant swept_at_;
};

}  // namespace tidewave::edge
