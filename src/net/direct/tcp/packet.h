// Reads and writes IPv4, IPv6 and TCP headers.
#pragma once

#include <optional>
#include <span>

#include "base/ip.h"
#include "net/direct/tcp/segment.h"

namespace tidewave::net::tcp {

constexpr std::size_t kMaxHeadersSize = 40 + 60;
constexpr std::size_t kChecksumOffset = 16;  // Within the TCP header.

struct Flow {
  IpAddress local;
  IpAddress remote;
  std::uint16_t local_port = 0;  // In host order.
  std::uint16_t remote_port = 0;

  auto operator<=>(const Flow&) const = default;
};

struct Incoming {
  Flow flow;
  std::string_view tcp;  // Header and payload.
};

// From the IP header on. Gives nothing for fragments, IPv6 extension headers and other protocols.
std::optional<Incoming> parse_ip(std::string_view packet);
// From the TCP header on.
std::optional<Segment> parse_segment(std::string_view tcp);
// A packet that has crossed only virtual devices still has the sum from write_headers(), which is valid too.
bool has_valid_checksum(const Incoming& packet);

// An ICMP "fragmentation needed" or ICMPv6 "packet too big" about a segment that we sent.
struct TooBig {
  Flow flow;
  std::uint32_t sequence = 0;
  std::uint32_t tcp_size = 0;  // The path's MTU less the IP header.
};
// From the outer IP header on.
std::optional<TooBig> parse_too_big(std::string_view packet);

std::size_t ip_header_size(const Flow& flow);
// Of IP and TCP together. It is the same for all of a connection's segments that carry data.
std::size_t headers_size(const Flow& flow, const Segment& segment);
// Writes headers_size() bytes. The TCP checksum holds only the pseudo-header's sum, as checksum offload
// wants.
void write_headers(const Flow& flow, const Segment& segment, std::size_t payload_size, char* out);
// Does what checksum offload would do, to a TCP header from write_headers() and its payload.
void finish_checksum(std::span<char> tcp);

}  // namespace tidewave::net::tcp
