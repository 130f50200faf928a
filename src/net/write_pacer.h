// Hands the kernel each large packet just when BBR would send it.
//
// Given a whole segment, the kernel sets a timer for every packet, and each timer is an interrupt. A packet
// that is written when it is due leaves at once, and one tick of the loop serves all connections. The kernel
// still decides the rate and the window, and still paces whatever is written early.
//
// BBR learns that a path has become slower only while it has data waiting. So on a loss, or when the window
// holds data back, the kernel gets the rest of the reply. Does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tidewave::net {

// What the kernel says of a connection's sending side.
struct SendState {
  std::size_t segment_size = 0;
  std::size_t window = 0;  // The congestion window, in segments.
  std::size_t unsent = 0;
  std::uint64_t pacing_rate = 0;  // Bytes a second, like the next.
  std::uint64_t delivery_rate = 0;
  Duration round_trip{};  // The least seen.
  bool recovering = false;
  bool starting = false;  // BBR is still looking for the path's rate.
  double lost = 0;        // The share of all segments so far that were sent again.
};

class WritePacer {
 public:
  // Less than this, with nothing before it, is not worth asking the kernel about.
  static constexpr std::size_t kSmallReply = 16 << 10;
  static constexpr std::size_t kLargestPacket = 65'200;

  // Write nothing before this. It has a value while a reply is being paced.
  std::optional<Instant> due() const { return due_; }
  // The kernel paces the rest of this reply.
  bool stands_aside() const { return stands_aside_; }

  // How many bytes to write now, at or after due(). No value: all.
  std::optional<std::size_t> allow(const SendState& state, Instant now);
  // Nothing is left to write.
  void finish() { *this = {}; }

 private:
  std::optional<Instant> due_;
  bool stands_aside_ = false;
};

}  // namespace tidewave::net
