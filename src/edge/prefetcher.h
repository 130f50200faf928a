// Fetches each new state's watched segments, and lists the state at home once they have come, so that a
// viewer who is told of a segment finds it here. A slow fill holds up no playlist for long: a request raises
// the home timeline by itself when the staleness bound demands it.
//
// Belongs to the edge's first loop.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>

#include "cache/segment_cache.h"
#include "edge/home_timeline.h"

namespace tidewave::edge {

class Prefetcher {
 public:
  // Calls `listed` whenever it has raised `home`.
  Prefetcher(cache::SegmentCache& segments, HomeTimeline& home, std::function<void()> listed)
      : segments_(segments), home_(home), listed_(std::move(listed)) {}

  // States come in rising order.
  void fetch_and_list(const timeline::State& state, std::span<const cache::ObjectRef> objects);

 private:
  struct Unlisted {
    timeline::State state;
    std::size_t missing = 0;
  };

  void list_what_has_come();

  cache::SegmentCache& segments_;
  HomeTimeline& home_;
  std::function<void()> listed_;
  std::deque<std::shared_ptr<Unlisted>> unlisted_;
};

}  // namespace tidewave::edge
