// How far a relay can vouch for its cell's new segments, so that the origins may release them to its site
// (timeline/release.h). It says so in every poll. A full link holds the polls up too, which then errs on the
// safe side. Reads no clock.
#pragma once

#include <deque>

#include "timeline/entry.h"

namespace tidewave::cache {

// The fetches that players are about to need, of slots that the relay has not vouched for.
struct Backlog {
  timeline::Position first = 0;  // Of their slots.
  std::uint64_t missing = 0;     // In bytes. Zero: there are none.
  Duration age{};                // Of the oldest.
  std::uint64_t received = 0;    // From the shields, in that time.
};

class Readiness {
 public:
  void follow(timeline::Position position, Instant now);
  // Only entries that had come by `known_since` count.
  void update(const Backlog& backlog, Instant known_since);
  // True once, if the last update was held up by a backlog and the next will not be.
  bool has_caught_up(const Backlog& backlog);
  bool is_behind() const { return is_behind_; }
  // What entries up to here have published is fetched, if it is wanted, or about to be. It never falls.
  timeline::Position through() const { return through_; }

 private:
  struct Receipt {
    timeline::Position position = 0;
    Instant at;
  };

  timeline::Position through_ = 0;
  bool is_behind_ = false;
  std::deque<Receipt> positions_;  // Those after `through_`.
};

}  // namespace tidewave::cache
