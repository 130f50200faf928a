// Queues segments inside the edge while the link to the viewers is full.
//
// Left to itself, a full link drops packets, and TCP's timeouts then starve some viewers for seconds while
// others are served at once. The pacer keeps only as many bytes under way as arrive promptly, and serves the
// rest in order of need. Playlists are small, and pass it by.
//
// Deliveries can be late for reasons that look the same from here, and holding back then only does harm. So
// the window opens whenever some replies meet no queue, and the pacer stands down if even a trickle is late.
// Belongs to one loop.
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
    UsualDelivery usual;
    double bytes_per_second = 0;
  };

  explicit Pacer(Scheduler& loop) : loop_(loop) {}

  // Call every tick.
  void update(const Conditions& conditions);
  bool engaged() const { return engaged_; }
  // While engaged, call just before sending a segment. It goes ahead of those that have waited less than
  // `head_start`. Says whether it has to wait.
  bool sending(Delivery delivery, Duration head_start, Instant now);
  std::size_t waiting() const { return queue_.size(); }

 private:
  struct Reply {
    Delivery delivery;
    Instant since;        // Its last change: queued, given a sign of life, or let go.
    Duration at_least{};  // It was last seen under way this long after it was let go.
    bool has_head = false;
    bool overdue = false;
  };
  struct Round {
    Instant began;
    int on_target = 0;
    int overdue = 0;
    int unhindered = 0;  // Of those on target: so quick that they cannot have met a queue.
    bool window_was_full = false;
  };

  void engage(double bytes_per_second, Instant now);
  bool has_room(Instant now) const;
  bool is_trickling() const;
  void pump_soon();
  void pump();
  void let_go(Reply reply, Instant now);
  void follow_replies_under_way(Instant now);
  void note_arrival(const Reply& reply, Instant now);
  void adapt_window(Instant now);
  void give_signs_of_life(Instant now);

  Scheduler& loop_;
  bool engaged_ = false;
  bool clearing_ = false;  // Until one is on target, replies go singly.
  Duration target_{};      // Replies should be delivered within this time.
  Duration unhindered_{};
  double window_ = 0;   // The most bytes under way.
  double carried_ = 0;  // What was being delivered in one target time when pacing began.
  double usual_size_ = 0;
  double sizes_seen_ = 0;
  std::optional<Instant> trickling_since_;  // From its first arrival, which shows that older bytes are gone.
  Instant stood_down_until_;

  std::multimap<Instant, Reply> queue_;  // By arrival, less any head start.
  std::vector<Reply> under_way_;         // In the order in which they were let go.
  double bytes_under_way_ = 0;
  Instant last_let_go_;
  Instant overtaken_until_;  // A reply that was let go then has arrived.
  int patience_ = 1;         // In targets, between the replies that go although none arrives.
  Round round_;
  Handle timer_;
};

}  // namespace tidewave::edge
