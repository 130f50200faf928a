// How far a relay can vouch for its cell's new segments, so that the origins may release them to its site
// (timeline/release.h). It says so in every poll. A full link holds the polls up too, which then errs on the
// safe side. Reads no clock.
#pragma once

#include <deque>
#include <optional>

#include "timeline/entry.h"

namespace tidewave::cache {

// The fetches that players are about to need, of slots that the relay has not vouched for.
struct Backlog {
  std::optional<timeline::Position> first;  // Of their slots. None: there are none.
  std::uint64_t missing = 0;                // In bytes.
  std::uint64_t received = 0;               // From the shields, ever.
};

class Readiness {
 public:
  void follow(timeline::Position position, Instant now);
  // Call once for each poll. Only entries that came at least `known_for` ago count.
  void update(const Backlog& backlog, Duration known_for, Instant now);
  // What entries up to here have published is fetched, if it is wanted, or about to be. It never falls.
  timeline::Position through() const { return through_; }

 private:
  struct Mark {
    std::uint64_t count = 0;
    Instant at;
  };

  bool is_on_course(const Backlog& backlog, Instant now);

  timeline::Position through_ = 0;
  std::deque<Mark> positions_;  // Those after `through_`, and when they came.
  std::deque<Mark> received_;   // Since there has been a backlog.
};

}  // namespace tidewave::cache
