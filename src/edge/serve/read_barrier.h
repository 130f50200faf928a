// Keeps every session's playlists from going backwards, across edges, with no state per viewer.
//
// Two rules, for a channel whose staleness bound is delta:
//   The floor.   A request that arrives at time a gets at least the version of a refresh that began at
//                a - delta or later.
//   The settling. A version is served only 1.2 delta after this edge first received it or a later one.
// Whatever any edge served before a was thus committed by a - delta, and lies under every edge's floor.
//
// With a delta of zero no span of time is trusted: the floor is a refresh that is proven to be later than a.
//
// Belongs to one loop. Does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <set>

#include "base/time.h"
#include "timeline/state.h"

namespace tidewave::edge {

class ReadBarrier {
 public:
  // `state` holds everything that was committed before `began`. Refreshes may come in any order.
  void add(const timeline::State& state, Instant began, Instant received);

  // What has been added holds everything that was committed before `proven`, whatever any clock has done.
  void prove(Instant proven) { proven_ = std::max(proven_, proven); }

  // The clock may have stood still until then, so nobody knows how old earlier refreshes are.
  void distrust_until(Instant thaw) { thaw_ = thaw; }

  // The state from which to answer a request, or null while it must wait. `version_of` gives the optional
  // version of the one playlist asked for, so that a change to another holds nothing up. If the playlist is
  // missing from the state returned, it does not exist.
  template <class VersionOf>
  const timeline::State* pass(Duration delta, Instant arrived, Instant now, VersionOf version_of) const {
    const timeline::State* least = floor(delta, arrived);
    if (least == nullptr) return nullptr;
    const timeline::State* most = settled(delta, now);
    if (most != nullptr && most->position() >= least->position()) return most;
    const auto needed = version_of(*least);
    if (!needed) return least;
    return most != nullptr && version_of(*most) >= needed ? most : nullptr;
  }

  // The lowest state that is fresh enough for a request, or null. Waiting for the newest to settle could take
  // for ever.
  const timeline::State* floor(Duration delta, Instant arrived) const;
  // The highest state that may be served, or null.
  const timeline::State* settled(Duration delta, Instant now) const;
  // The highest state received, settled or not. Empty before the first refresh.
  const timeline::State& newest() const { return newest_; }
  // When the newest refresh that floor() knows of began, and how late that must be for a request.
  Instant newest_mark() const { return floors_.empty() ? Instant::min() : floors_.back().at; }
  Instant mark_needed(Duration delta, Instant arrived) const {
    return std::max(arrived - delta, thaw_ + 1us);
  }
  // When settled() will next change: for that delta, or for some channel's.
  std::optional<Instant> next_settling(Duration delta, Instant now) const;
  std::optional<Instant> next_settling(Instant now) const;

  static constexpr Duration settling_time(Duration delta) { return allowing_for_slew(delta); }

 private:
  struct Stamped {
    timeline::State state;
    Instant at;
  };

  void add_floor(const timeline::State& state, Instant began);
  void note_deltas();
  void forget(Instant now);

  // In both, times and positions rise together.
  std::deque<Stamped> floors_;    // By when the refresh began.
  std::deque<Stamped> receipts_;  // By when the state was first received.
  timeline::State newest_;
  Instant proven_ = Instant::min();
  Instant thaw_ = Instant::min();
  std::set<Duration> deltas_;  // Of the channels.
};

}  // namespace tidewave::edge
