// What passes between an edge's control part and its workers, which run on other threads. All are plain
// values.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "timeline/playlist.h"

namespace tidewave::edge {

// How often a worker reports, and the control part takes stock.
inline constexpr Duration kTick = 50ms;
// How often players that follow content steering ask where to go.
inline constexpr std::chrono::seconds kSteeringPeriod = 5s;

// One media playlist that viewers ask for.
struct PlaylistId {
  timeline::EventId event = 0;
  timeline::TrackId track = 0;
  bool rewind = false;
  std::string channel;
  std::string site;

  timeline::View view() const { return {track, site, rewind}; }
  bool operator==(const PlaylistId&) const = default;
  bool operator<(const PlaylistId& other) const {
    return std::tie(event, track, rewind, channel, site) <
           std::tie(other.event, other.track, other.rewind, other.channel, other.site);
  }
};

// What became of the sampled segments that were sent to viewers who keep up.
struct Deliveries {
  std::uint32_t prompt = 0;
  std::uint32_t late = 0;
  std::uint32_t unhindered = 0;  // Of the prompt ones: so quick that they cannot have met a queue.
  // Verdicts of a loop that was behind, and so may have made deliveries late by itself. Not counted above.
  std::uint32_t doubtful_prompt = 0;
  std::uint32_t doubtful_late = 0;
  double bytes_served = 0;     // Of all segments.
  double bytes_delivered = 0;  // Of all segments, estimated from the sample.
};

// From a worker, about its last tick.
struct Observation {
  struct Demand {
    PlaylistId playlist;
    std::uint32_t requests = 0;
  };

  Duration timer_delay{};
  Duration request_wait{};  // How long one request lay in the kernel before it was read.
  Deliveries deliveries;
  std::vector<Demand> demand;
  std::size_t waiting = 0;
};

// To the workers: how to treat viewers now.
struct OverloadActions {
  bool short_ladder = false;  // Offer newcomers less.
  bool rationing = false;     // Put repeats and rewinds behind live requests.
  bool pacing = false;        // The link is full, or may be at any moment.
  bool draining = false;
  bool steady = false;  // It could take over another edge's viewers.

  bool operator==(const OverloadActions&) const = default;
};

}  // namespace tidewave::edge
