// What passes between an edge's control part and its workers, which run on other threads. All are plain
// values.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "manifest/playlist.h"
#include "overload/signals.h"
#include "overload/tuning.h"
#include "timeline/state.h"

namespace tidewave::edge {

using overload::kTick;

// One media playlist that viewers ask for.
struct PlaylistId {
  timeline::EventId event = 0;
  timeline::TrackId track = 0;
  bool rewind = false;
  std::string channel;
  std::string site;  // Empty: the player keeps its first init segment, and so is never lowered.
  bool for_chromium = false;
  bool for_gstreamer = false;

  manifest::View view(const timeline::State& state) const {
    return {track, state.site(site), rewind, site.empty(), for_chromium, false, for_gstreamer};
  }
  bool operator==(const PlaylistId&) const = default;
  bool operator<(const PlaylistId& other) const {
    return std::tie(event, track, rewind, channel, site, for_chromium, for_gstreamer) <
           std::tie(other.event, other.track, other.rewind, other.channel, other.site, other.for_chromium,
                    other.for_gstreamer);
  }
};

// From a worker, about its last tick.
struct Observation {
  struct Demand {
    PlaylistId playlist;
    std::uint32_t requests = 0;
  };

  overload::Usage usage;
  std::vector<Demand> demand;
  std::size_t waiting = 0;
};

// To the workers: how to treat viewers now.
struct OverloadActions {
  bool overloaded = false;  // Some viewers must move.
  bool draining = false;
  bool steady = false;      // It could take over another edge's viewers.
  bool evacuating = false;  // Its site is cut off, and requests that would wait go to another.

  bool operator==(const OverloadActions&) const = default;
};

}  // namespace tidewave::edge
