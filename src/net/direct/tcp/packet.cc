#include "net/direct/tcp/packet.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cassert>
#include <cstring>

namespace tidewave::net::tcp {
namespace {

constexpr std::size_t kIpv4Size = 20;
constexpr std::size_t kIpv6Size = 40;
constexpr std::size_t kLeastIpv6Mtu = 1280;  // RFC 8201, section 4.
constexpr std::size_t kTcpSize = 20;
constexpr std::size_t kIcmpSize = 8;
constexpr std::uint8_t kProtocolIcmp = 1;
constexpr std::uint8_t kProtocolTcp = 6;
constexpr std::uint8_t kProtocolIcmpv6 = 58;
constexpr std::uint8_t kHopLimit = 64;
constexpr std::uint16_t kDontFragment = 0x4000;
constexpr std::uint16_t kFragmentBits = 0x3fff;
constexpr std::uint16_t kFragmentationNeeded = 0x0304;  // ICMP's type and code.
constexpr std::uint8_t kPacketTooBig = 2;               // ICMPv6's type.
constexpr std::uint8_t kOptionEnd = 0;
constexpr std::uint8_t kOptionNop = 1;
constexpr std::uint8_t kOptionSack = 5;
constexpr std::uint8_t kOptionTimestamps = 8;

std::uint8_t get8(std::string_view bytes, std::size_t at) {
  return bytes[at];
}

std::uint16_t get16(std::string_view bytes, std::size_t at) {
  return get8(bytes, at) << 8 | get8(bytes, at + 1);
}

std::uint32_t get32(std::string_view bytes, std::size_t at) {
  std::uint32_t value = 0;
  std::memcpy(&value, &bytes[at], sizeof value);
  return ntohl(value);
}

void put16(char*& out, std::uint16_t value) {
  value = htons(value);
  out = std::copy_n(reinterpret_cast<const char*>(&value), sizeof value, out);
}

void put32(char*& out, std::uint32_t value) {
  value = htonl(value);
  out = std::copy_n(reinterpret_cast<const char*>(&value), sizeof value, out);
}

// Two NOPs come first, to align what follows.
void put_option(char*& out, std::uint8_t kind, std::uint8_t size) {
  put32(out, kOptionNop << 24 | kOptionNop << 16 | kind << 8 | size);
}

std::string_view packed(const IpAddress& address, bool is_v4) {
  return std::string_view(reinterpret_cast<const char*>(address.bytes.data()), 16).substr(is_v4 ? 12 : 0);
}

// The one's complement sum of RFC 1071.
std::uint16_t sum_of(std::string_view bytes, std::uint64_t sum = 0) {
  std::size_t at = 0;
  for (; at + 4 <= bytes.size(); at += 4) sum += get32(bytes, at);
  for (; at < bytes.size(); ++at) sum += get8(bytes, at) << (at % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// The ffff before an IPv4 address adds nothing to such a sum, so both families are alike here.
std::uint16_t pseudo_header_sum(const Flow& flow, std::size_t tcp_size) {
  return sum_of(packed(flow.local, false), sum_of(packed(flow.remote, false), kProtocolTcp + tcp_size));
}

struct IpHeader {
  std::string_view source;
  std::string_view destination;
  std::uint8_t protocol = 0;
  std::string_view payload;  // As much of it as there is.
  bool is_whole = false;
};

std::optional<IpHeader> parse_ip_header(std::string_view packet) {
  if (packet.size() >= kIpv6Size && get8(packet, 0) >> 4 == 6) {
    const std::size_t size = get16(packet, 4);
    // A mapped address on the wire could pose as an IPv4 peer.
    if (IpAddress::from_bytes(packet.substr(8, 16)).is_v4()) return std::nullopt;
    return IpHeader{packet.substr(8, 16), packet.substr(24, 16), get8(packet, 6),
                    packet.substr(kIpv6Size, size), kIpv6Size + size <= packet.size()};
  }
  if (packet.size() < kIpv4Size || get8(packet, 0) >> 4 != 4) return std::nullopt;
  const std::size_t header = 4 * (get8(packet, 0) & 0xf);
  const std::size_t total = get16(packet, 2);
  if (header < kIpv4Size || header > std::min(total, packet.size()) || (get16(packet, 6) & kFragmentBits)) {
    return std::nullopt;
  }
  return IpHeader{packet.substr(12, 4), packet.substr(16, 4), get8(packet, 9),
                  packet.substr(header, total - header), total <= packet.size()};
}

bool parse_options(std::string_view options, Segment& segment) {
  while (!options.empty() && get8(options, 0) != kOptionEnd) {
    const std::uint8_t kind = get8(options, 0);
    if (kind == kOptionNop) {
      options.remove_prefix(1);
      continue;
    }
    const std::size_t size = options.size() < 2 ? 0 : get8(options, 1);
    if (size < 2 || size > options.size()) return false;
    if (kind == kOptionTimestamps && size == 10) {
      segment.has_timestamps = true;
      segment.timestamp = get32(options, 2);
      segment.timestamp_echo = get32(options, 6);
    } else if (kind == kOptionSack && size % 8 == 2) {
      // Forty bytes of options hold four blocks at most.
      segment.sack_count = size / 8;
      segment.sacks = {};  // The last such option counts.
      for (std::size_t i = 0; i < segment.sack_count; ++i) {
        segment.sacks[i] = {get32(options, 2 + 8 * i), get32(options, 6 + 8 * i)};
      }
    }
    options.remove_prefix(size);
  }
  return true;
}

void put_ip_header(char*& out, const Flow& flow, std::size_t tcp_size, std::uint16_t id) {
  char* const begin = out;
  const bool is_v4 = flow.remote.is_v4();
  if (is_v4) {
    put16(out, 0x4500);
    put16(out, kIpv4Size + tcp_size);
    put16(out, id);  // Some tunnels fragment regardless, and then need it (RFC 4963).
    put16(out, kDontFragment);
    put16(out, kHopLimit << 8 | kProtocolTcp);
    put16(out, 0);
  } else {
    put32(out, 6 << 28);
    put16(out, tcp_size);
    put16(out, kProtocolTcp << 8 | kHopLimit);
  }
  out = std::ranges::copy(packed(flow.local, is_v4), out).out;
  out = std::ranges::copy(packed(flow.remote, is_v4), out).out;
  if (char* checksum = begin + 10; is_v4) put16(checksum, ~sum_of({begin, kIpv4Size}));
}

}  // namespace

std::optional<Incoming> parse_ip(std::string_view packet) {
  const auto ip = parse_ip_header(packet);
  if (!ip || !ip->is_whole || ip->protocol != kProtocolTcp || ip->payload.size() < kTcpSize)
    return std::nullopt;
  return Incoming{{IpAddress::from_bytes(ip->destination), IpAddress::from_bytes(ip->source),
                   get16(ip->payload, 2), get16(ip->payload, 0)},
                  ip->payload};
}

std::optional<Segment> parse_segment(std::string_view tcp) {
  if (tcp.size() < kTcpSize) return std::nullopt;
  const std::size_t header = 4 * (get8(tcp, 12) >> 4);
  if (header < kTcpSize || header > tcp.size()) return std::nullopt;
  Segment segment{.sequence = get32(tcp, 4),
                  .acknowledgement = get32(tcp, 8),
                  .window = get16(tcp, 14),
                  .flags = get8(tcp, 13),
                  .payload = tcp.substr(header)};
  if (!parse_options(tcp.substr(kTcpSize, header - kTcpSize), segment)) return std::nullopt;
  return segment;
}

bool has_valid_checksum(const Incoming& packet) {
  const std::uint16_t partial = pseudo_header_sum(packet.flow, packet.tcp.size());
  return sum_of(packet.tcp, partial) == 0xffff || get16(packet.tcp, kChecksumOffset) == partial;
}

std::optional<TooBig> parse_too_big(std::string_view packet) {
  const auto outer = parse_ip_header(packet);
  if (!outer || outer->payload.size() < kIcmpSize) return std::nullopt;
  const std::string_view icmp = outer->payload;
  const bool is_v4 = outer->source.size() == 4;
  if (is_v4 ? outer->protocol != kProtocolIcmp || get16(icmp, 0) != kFragmentationNeeded
            : outer->protocol != kProtocolIcmpv6 || get8(icmp, 0) != kPacketTooBig) {
    return std::nullopt;
  }
  // The message quotes our packet at least as far as its sequence number.
  const auto ours = parse_ip_header(icmp.substr(kIcmpSize));
  if (!ours || ours->source.size() != outer->source.size() || ours->protocol != kProtocolTcp ||
      ours->payload.size() < 8) {
    return std::nullopt;
  }
  const Flow flow{IpAddress::from_bytes(ours->source), IpAddress::from_bytes(ours->destination),
                  get16(ours->payload, 0), get16(ours->payload, 2)};
  const std::uint32_t mtu = is_v4 ? get16(icmp, 6) : get32(icmp, 4);
  if (!is_v4 && mtu < kLeastIpv6Mtu) return std::nullopt;
  return TooBig{flow, get32(ours->payload, 4), mtu - std::min<std::uint32_t>(mtu, ip_header_size(flow))};
}

std::size_t ip_header_size(const Flow& flow) {
  return flow.remote.is_v4() ? kIpv4Size : kIpv6Size;
}

std::size_t headers_size(const Flow& flow, const Segment& segment) {
  return ip_header_size(flow) + header_size(segment);
}

void write_headers(const Flow& flow, const Segment& segment, std::size_t payload_size, char* out) {
  const std::size_t header = header_size(segment);
  assert(kIpv6Size + header <= kMaxHeadersSize && kIpv4Size + header + payload_size <= 0xffff);
  put_ip_header(out, flow, header + payload_size, segment.ip_id);
  put16(out, flow.local_port);
  put16(out, flow.remote_port);
  put32(out, segment.sequence);
  put32(out, segment.acknowledgement);
  put16(out, header / 4 << 12 | segment.flags);
  put16(out, segment.window);
  put16(out, pseudo_header_sum(flow, header + payload_size));
  put16(out, 0);
  if (segment.has_timestamps) {
    put_option(out, kOptionTimestamps, 10);
    put32(out, segment.timestamp);
    put32(out, segment.timestamp_echo);
  }
  if (segment.sack_count > 0) put_option(out, kOptionSack, 2 + 8 * segment.sack_count);
  for (const SackBlock& block : std::span(segment.sacks).first(segment.sack_count)) {
    put32(out, block.from);
    put32(out, block.to);
  }
}

void finish_checksum(std::span<char> tcp) {
  char* checksum = &tcp[kChecksumOffset];
  put16(checksum, ~sum_of({tcp.data(), tcp.size()}));
}

}  // namespace tidewave::net::tcp
