// Decides what to do for playing viewers when an edge cannot serve them all: move some to other edges of the
// site, or, if that is not enough or does not work, have the site lowered. Does no I/O and reads no clock.
#pragma once

#include <optional>

#include "overload/signals.h"

namespace tidewave::overload {

class Relief {
 public:
  struct Audience {
    double viewers = 0;
    double room_in_site = 0;  // Places at other edges to which they can be moved.
    double cannot_move = 0;   // The share of them whom no redirect can take there.
  };

  struct Plan {
    double to_move = 0;
    double room = 0;  // How many viewers moves can be counted on to take away.
    Duration short_for{};
  };

  // Each playlist request was a chance to move somebody.
  void note_reloads(double reloads);
  // Call every tick. `capacity` is that of the resources which have a queue, in viewers.
  Plan plan(const Audience& audience, double capacity, Instant now);

 private:
  // The latest stretch of time in which viewers were to be moved.
  struct Attempt {
    Instant since;
    double viewers = 0;  // At its start.
    bool has_failed = false;
    double chances = 0;  // Reloads that should have been redirected.
  };

  void follow_moves(double viewers, Instant now);
  double usable_room(const Audience& audience, Instant now) const;

  double to_move_ = 0;
  std::optional<Instant> short_since_;
  std::optional<Attempt> attempt_;
  Instant worked_at_ = Instant::min();  // When moves last took viewers away.
  Audience at_onset_;                   // Of the latest shortage, and of those that follow it closely.
  Instant onset_expires_;
};

}  // namespace tidewave::overload
