// Keeps every session's playlists from going backwards, across edges, with no state per viewer.
//
// Two rules, for a channel whose staleness bound is delta:
//   The floor.   A request that arrives at time a gets at least the version of a refresh that began at
//                a - delta or later.
//   The settling. A version is served only 1.2 delta after this edge first received it or a later one.
// Whatever any edge served before a was thus committed by a - delta, and lies under every edge's floor.
//
// A session may have a home, the edge that admitted it. Then only its requests elsewhere wait:
//   At home.     The floor holds, but no settling: it gets the HomeTimeline, raised to the floor.
//   Away.        The floor is a refresh that began after the request arrived, and so holds all that home has
//                served. The settling holds, so home's next floor holds all that was served away. It may be
//                skipped once home has said that it has reached the floor.
// A home whose refreshes come quickly gives its sessions a shorter bound in place of delta. That costs them
// nothing at home, and shortens their wait for the settling once home is dead.
//
// Belongs to one loop. Does no I/O and reads no clock.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "base/time.h"
#include "edge/home_timeline.h"
#include "timeline/state.h"

namespace tidewave::edge {

// Where a request is, as seen from its session's home.
enum class Locality : std::uint8_t { kNoHome, kAtHome, kAway };

class ReadBarrier {
 public:
  explicit ReadBarrier(HomeTimeline& home) : home_(home) {}

  // `state` holds everything that was committed before `began`. Refreshes may come in any order.
  void add(const timeline::State& state, Instant began, Instant received);

  // The state from which to answer a request, or null while it must wait. `version_of` gives the optional
  // version of the one playlist asked for, so that a change to another holds nothing up. If the playlist is
  // missing from the state returned, it does not exist.
  template <class VersionOf>
  const timeline::State* pass(Duration delta, Instant arrived, Instant now, VersionOf version_of,
                              Locality locality = Locality::kNoHome) {
    if (locality == Locality::kAtHome) return pass_at_home(delta, arrived);
    const timeline::State* least = floor_for(locality, delta, arrived);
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
  // The state that sessions at home get from now on: `least`, if that is given and higher than they had.
  // Valid until the next call of this or of pass().
  const timeline::State& at_home(const timeline::State* least);
  // The highest state received, settled or not. Empty before the first refresh.
  const timeline::State& newest() const { return newest_; }
  // When settled() will next change for some channel.
  std::optional<Instant> next_settling(Instant now) const;

  // Whether no request at home would lately have waited under the short bound.
  bool keeps_short_bound(Duration delta) const { return peak_age_ <= short_bound(delta); }

  static constexpr Duration short_bound(Duration delta) { return delta * 2 / 3; }
  static constexpr Duration settling_time(Duration delta) { return allowing_for_slew(delta); }

 private:
  struct Stamped {
    timeline::State state;
    Instant at;
  };

  const timeline::State* floor_for(Locality locality, Duration delta, Instant arrived) const;
  const timeline::State* pass_at_home(Duration delta, Instant arrived);
  void add_floor(const timeline::State& state, Instant began);
  void note_age(Instant began, Instant received);
  void note_deltas();
  void forget(Instant now);

  HomeTimeline& home_;
  timeline::State at_home_;  // This loop's copy.
  // In both, times and positions rise together.
  std::deque<Stamped> floors_;    // By when the refresh began.
  std::deque<Stamped> receipts_;  // By when the state was first received.
  timeline::State newest_;
  std::set<Duration> deltas_;  // Of the channels, and their short bounds.
  Duration peak_age_{};        // The oldest that the freshest refresh has lately become.
  Instant peak_at_;
};

}  // namespace tidewave::edge
