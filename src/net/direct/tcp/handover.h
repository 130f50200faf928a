// The state in which the kernel hands over an established connection.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidewave::net::tcp {

struct Handover {
  std::uint32_t send_sequence = 0;     // SND.UNA, which becomes offset 0 of the stream that we send.
  std::uint32_t receive_sequence = 0;  // RCV.NXT.
  std::uint32_t send_window = 0;       // In bytes, from send_sequence.
  std::uint8_t send_scale = 0;         // Shifts the peer's windows.
  std::uint8_t receive_scale = 0;      // Shifts ours.
  std::uint32_t mss = 0;               // The payload of a full segment, with room for timestamps taken off.
  bool has_timestamps = false;
  std::uint32_t timestamp = 0;  // Our timestamp clock now, which must count milliseconds.
  Duration rtt{};
  Duration rtt_variation{};
  Duration min_rtt{};
};

}  // namespace tidewave::net::tcp
