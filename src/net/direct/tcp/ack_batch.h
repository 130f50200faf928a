// Collects a connection's plain acknowledgements until one of them gives it something to do. It then gets
// them all, each with its time of arrival, so it learns what it would have learnt one by one. But its state,
// which has left the processor's cache meanwhile, is fetched only once. See journal/edge-roofline.md.
#pragma once

#include "net/direct/tcp/connection.h"

namespace tidewave::net::tcp {

// The bare acknowledgements with the peer's own `sequence` that lie after `from`, by less than `span`.
struct AckRange {
  std::uint32_t sequence = 0;
  std::uint32_t from = 0;
  std::uint32_t span = 0;
};

class AckBatch {
 public:
  // After each Connection::run().
  void begin(const Connection& connection);
  // False if the segment cannot wait. Then call give_to() before the connection gets it.
  [[nodiscard]] bool add(const Segment& segment, Instant arrived);
  // The connection should run, though its own time has not come.
  bool is_due() const {
    return count_ == kCapacity || (count_ > 0 && distance(wanted_.enough, wanted_.after) >= 0);
  }
  // Those that may be dropped unread, as a later one must follow. It changes with each of the other calls.
  AckRange redundant() const;
  // Before each Connection::run(). Nothing is added from now until the next begin().
  void give_to(Connection& connection);

 private:
  static constexpr std::uint32_t kCapacity = 19;

  struct Ack {
    Instant arrived;
    std::uint32_t acknowledgement;
    std::uint32_t timestamp;
    std::uint32_t timestamp_echo;
    std::uint16_t window;
    bool has_timestamps;
  };

  AwaitedAcks wanted_;  // `after` follows the last one that was added.
  std::uint32_t count_ = 0;
  std::array<Ack, kCapacity> acks_{};
};

}  // namespace tidewave::net::tcp
