// How bytes cross the simulated network: the queues of narrow links, and one direction of a stream.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "sim/world/host.h"

namespace tidewave::sim {

// Where the connections from one host to another take turns, a burst at a time.
struct Bottleneck {
  static Bottleneck of_requests(Host& from, Host& to);
  static Bottleneck of_replies(Host& from, Host& to);

  bool is_narrow() const { return bytes_per_second > 0; }
  // Puts that many bytes at the end of the queue.
  void pass(std::size_t bytes, std::function<void()> passed) const;

  World& world;
  std::size_t burst = 0;
  double bytes_per_second = 0;
  Duration* free_at = nullptr;
};

// Behaves as TCP does: what is lost holds up all that follows. It is sent again when a later packet is
// acknowledged, or else after a timeout, which doubles each time. Destroying it drops what is under way.
class Flow : public std::enable_shared_from_this<Flow> {
 public:
  // Told how much of the message has arrived, the last time all of it.
  using Progress = std::function<void(std::size_t arrived)>;

  Flow(Host& from, Host& to, Bottleneck (*bottleneck)(Host&, Host&))
      : from_(from), to_(to), bottleneck_(bottleneck) {}

  void send(std::size_t size, Progress progress);

 private:
  static constexpr Duration kFirstTimeout = 200ms;

  struct Message {
    std::size_t size = 0;
    Progress progress;
    std::size_t sent = 0;
  };
  struct Packet {
    std::function<void()> deliver;
    enum class Fate : std::uint8_t { kUnderWay, kLost, kArrived } fate = Fate::kUnderWay;
  };

  void fill_bottleneck();
  void transmit(std::size_t index);
  void arrive(std::size_t index);
  void resend_lost();
  void time_out();
  // The result does nothing once this flow is gone.
  std::function<void()> while_open(std::function<void()> task);

  Host& from_;
  Host& to_;
  Bottleneck (*bottleneck_)(Host&, Host&);
  std::deque<Message> unsent_;
  std::size_t queued_ = 0;  // Bytes at the bottleneck.
  std::deque<Packet> undelivered_;
  std::size_t delivered_ = 0;  // Packets.
  Duration timeout_ = kFirstTimeout;
  bool is_timing_ = false;
};

}  // namespace tidewave::sim
