// Queues segments inside the edge while the link to the viewers is full.
//
// Left to itself, a full link drops packets, and TCP's timeouts then starve some viewers for seconds while
// others are served at once. The pacer keeps only as many bytes under way as arrive promptly, and serves the
// rest in order of need. Playlists are small, and pass it by. Belongs to one loop.
#pragma once

#include <map>
#include <vector>

#include "base/ports.h"
#include "edge/delivery.h"

namespace tidewave::edge {

class Pacer {
 public:
  struct Conditions {
    bool link_is_tight = false;
    Duration usual_delivery{};  // Of the audience's slower deliveries, when the link is not full.
    double bytes_per_second = 0;
  };

  explicit Pacer(Scheduler& loop) : loop_(loop) {}

  // Call every tick.
  void update(const Conditions& conditions);
  bool engaged() const { return engaged_; }
  // While engaged, call just before sending a segment. It goes ahead of those that have waited less than
  // `head_start`.
  void sending(Delivery delivery, Duration head_start, Instant now);
  std::size_t waiting() const { return queue_.size(); }

 private:
  struct Reply {
    Delivery delivery;
    Instant since;  // Its last change: queued, given a sign of life, or let go.
    bool has_head = false;
  };
  struct Round {
    Instant began;
    int on_target = 0;
    int overdue = 0;
    int unhindered = 0;  // Of those on target: so quick that they cannot have met a queue.
    bool window_was_full = false;
  };

  bool has_room(Instant now) const;
  void pump_soon();
  void pump();
  void let_go(Reply reply, Instant now);
  void follow_replies_under_way(Instant now);
  void adapt_window(Instant now);
  void give_signs_of_life(Instant now);

  Scheduler& loop_;
  bool engaged_ = false;
  Instant clearing_until_;  // Until then, or until one is on target, replies go singly.
  Duration target_{};       // Replies should be delivered within this time.
  double window_ = 0;       // The most bytes under way.
  double least_window_ = 0;
  double usual_size_ = 0;
  double sizes_seen_ = 0;
  double patience_ = 1;  // In targets. Above 1 while replies are written off and none arrives.

  std::multimap<Instant, Reply> queue_;  // By arrival, less any head start.
  std::vector<Reply> under_way_;
  double bytes_under_way_ = 0;
  Round round_;
  Instant pump_due_;
  Handle timer_;
};

}  // namespace tidewave::edge
