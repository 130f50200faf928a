// A TCP segment's fields, in host order and without its addresses.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidewave::net::tcp {

constexpr std::uint8_t kFin = 0x01;
constexpr std::uint8_t kSyn = 0x02;
constexpr std::uint8_t kRst = 0x04;
constexpr std::uint8_t kPsh = 0x08;
constexpr std::uint8_t kAck = 0x10;

// How far one sequence number or timestamp lies beyond another. Both wrap around.
constexpr std::int64_t distance(std::uint32_t from, std::uint32_t to) {
  return static_cast<std::int32_t>(to - from);
}

struct SackBlock {
  std::uint32_t from = 0;
  std::uint32_t to = 0;

  bool operator==(const SackBlock&) const = default;
};

struct Segment {
  std::uint32_t sequence = 0;
  std::uint32_t acknowledgement = 0;
  std::uint16_t window = 0;  // As on the wire, before scaling.
  std::uint8_t flags = 0;
  bool has_timestamps = false;
  std::uint32_t timestamp = 0;
  std::uint32_t timestamp_echo = 0;
  std::uint8_t sack_count = 0;  // At most three beside timestamps.
  std::array<SackBlock, 4> sacks{};
  std::string_view payload;  // Of an incoming segment only.
  std::uint16_t ip_id = 0;   // Of an outgoing one over IPv4. Offloads count on from it.

  bool operator==(const Segment&) const = default;
};

// With the options.
constexpr std::int64_t header_size(const Segment& segment) {
  return 20 + (segment.has_timestamps ? 12 : 0) + (segment.sack_count > 0 ? 4 + 8 * segment.sack_count : 0);
}

}  // namespace tidewave::net::tcp
