// What a rehearsal shares with the library that it preloads into a node: a small file that both map.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace tidewave::shim {

// The environment variable that names the file.
inline constexpr const char* kControlsVariable = "TIDEWAVE_SHIM_CONTROLS";

// All zeros changes nothing. The atomics may change while the node runs. Tests write fields by their offsets.
struct Controls {
  std::atomic<std::int64_t> sync_delay_us;
  std::atomic<std::int64_t> wall_clock_offset_s;
  std::atomic<bool> disk_full;

  // A connection to a port with a detour goes to that port instead, and comes from `source_address`
  // (IPv4, host byte order), by which the relay there knows the caller.
  std::uint32_t source_address;
  std::array<std::uint16_t, 65536> detours;

  std::atomic<double> share_of_prompt_syncs;  // These are spared the delay.
};

}  // namespace tidewave::shim
