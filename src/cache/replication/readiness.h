// How far a relay can vouch for its cell's new segments, so that the origins may release them to its site
// (timeline/release.h). It says so in every query. A full link holds those up too, which then errs on the
// safe side. Reads no clock.
#pragma once

#include <deque>

#include "cache/replication/ready.h"

namespace tidewave::cache {

// The fetches that players are about to need, of slots that the relay has not vouched for.
struct Backlog {
  timeline::Position first = 0;  // Of their slots.
  std::uint64_t missing = 0;     // In bytes. Zero: there are none.
  Duration age{};                // Of the oldest.
  std::uint64_t received = 0;    // From the shields, in that time.
  timeline::ChannelPositions first_by_channel;
};

class Readiness {
 public:
  void follow(timeline::Position position, Instant now);
  // Only entries that had come by `known_since` count.
  void update(const Backlog& backlog, Instant known_since);
  // When the oldest entry came that does not count yet.
  std::optional<Instant> oldest_uncounted() const;
  // As Ready::through. It never falls.
  timeline::Position through() const { return through_; }
  // Of the channel's newest slot that is ready, if the site has yet to be given it. Other channels' fetches
  // do not hold it up.
  std::optional<timeline::Position> awaiting_release(const timeline::Event& event,
                                                     const timeline::Site& site) const;

 private:
  struct Receipt {
    timeline::Position position = 0;
    Instant at;
  };

  timeline::Position through_ = 0;
  timeline::Position counted_ = 0;
  timeline::ChannelPositions first_missing_;
  std::deque<Receipt> positions_;  // Those after `counted_`.
};

}  // namespace tidewave::cache
