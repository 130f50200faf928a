#include "net/http/forwarding.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace tidewave::net {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kTextSignature = "PROXY ";
constexpr std::string_view kBinarySignature = "\r\n\r\n\0\r\nQUIT\n"sv;

// Some balancers add the port: "192.0.2.1:4711" or "[2001:db8::1]:4711".
std::optional<IpAddress> parse_hop(std::string_view text) {
  if (take_prefix(text, "[")) return IpAddress::parse(take_until(text, ']'));
  return IpAddress::parse(std::ranges::count(text, ':') == 1 ? take_until(text, ':') : text);
}

// "PROXY TCP4 source destination source-port destination-port\r\n"
Result<ProxyHeader> read_text_header(std::string_view bytes) {
  constexpr std::size_t kLongestLine = 107;
  const std::size_t end = bytes.substr(0, kLongestLine).find("\r\n");
  if (end == std::string_view::npos) {
    if (bytes.size() < kLongestLine) return ProxyHeader{};
    return fail("the PROXY line is longer than {} bytes", kLongestLine);
  }
  std::string_view words = bytes.substr(kTextSignature.size(), end - kTextSignature.size());
  const std::string_view family = take_until(words, ' ');
  if (family == "UNKNOWN") return ProxyHeader{.size = end + 2};
  const std::optional<IpAddress> client = IpAddress::parse(take_until(words, ' '));
  const bool valid =
      (family == "TCP4" || family == "TCP6") && client && IpAddress::parse(take_until(words, ' ')) &&
      parse_number<std::uint16_t>(take_until(words, ' ')) && parse_number<std::uint16_t>(words);
  if (!valid) return fail("the PROXY line is malformed");
  return ProxyHeader{end + 2, client};
}

// Each extension has a type, two bytes of length, and a value. That of PP2_TYPE_SSL begins with
// PP2_CLIENT_SSL.
bool has_tls_extension(std::string_view extensions) {
  constexpr char kSslType = 0x20;
  constexpr unsigned kClientSsl = 0x01;
  while (extensions.size() > 3) {
    const auto octet = [&](std::size_t index) -> unsigned {
      return static_cast<unsigned char>(extensions[index]);
    };
    const std::size_t size = octet(1) << 8 | octet(2);
    if (extensions[0] == kSslType && size > 0) return (octet(3) & kClientSsl) != 0;
    extensions.remove_prefix(std::min(3 + size, extensions.size()));
  }
  return false;
}

// RFC 7239: `for=192.0.2.1;proto=https`, where a value may be in quotes.
bool has_https_proto(std::string_view element) {
  while (!element.empty()) {
    const std::string_view pair = trim(take_until(element, ';'));
    if (equal_ignoring_case(pair, "proto=https") || equal_ignoring_case(pair, "proto=\"https\"")) return true;
  }
  return false;
}

// The signature, version and command, family and transport, the length of the rest, both addresses, both
// ports, and extensions.
Result<ProxyHeader> read_binary_header(std::string_view bytes) {
  constexpr std::size_t kFixedSize = 16;
  constexpr unsigned kLocal = 0x20;
  constexpr unsigned kProxy = 0x21;
  constexpr unsigned kTcp4 = 0x11;
  constexpr unsigned kTcp6 = 0x21;
  if (bytes.size() < kFixedSize) return ProxyHeader{};
  const auto octet = [&](std::size_t index) -> unsigned { return static_cast<unsigned char>(bytes[index]); };
  if (octet(12) != kLocal && octet(12) != kProxy) return fail("the PROXY header has an unknown command");
  const std::size_t size = kFixedSize + (octet(14) << 8 | octet(15));
  if (size > ProxyHeader::kLargest)
    return fail("the PROXY header is longer than {} bytes", ProxyHeader::kLargest);
  if (bytes.size() < size) return ProxyHeader{};
  if (octet(12) == kLocal || (octet(13) != kTcp4 && octet(13) != kTcp6)) return ProxyHeader{.size = size};
  const std::size_t width = octet(13) == kTcp4 ? 4 : 16;
  const std::size_t extensions = kFixedSize + 2 * width + 4;
  if (size < extensions) return fail("the PROXY header is too short for its addresses");
  return ProxyHeader{size, IpAddress::from_bytes(bytes.substr(kFixedSize, width)),
                     has_tls_extension(bytes.substr(extensions, size - extensions))};
}

}  // namespace

IpAddress forwarded_client(IpAddress peer, std::span<const http::Header> headers, const NetworkSet& trusted) {
  for (std::size_t index = headers.size(); index-- > 0;) {
    if (!equal_ignoring_case(headers[index].name, "X-Forwarded-For")) continue;
    for (std::string_view hops = headers[index].value; !hops.empty();) {
      const std::size_t comma = hops.rfind(',');
      const bool is_first = comma == std::string_view::npos;
      const std::optional<IpAddress> hop = parse_hop(trim(is_first ? hops : hops.substr(comma + 1)));
      if (!hop) return peer;
      peer = *hop;
      if (!trusted.contains(peer)) return peer;
      hops = hops.substr(0, is_first ? 0 : comma);
    }
  }
  return peer;
}

bool forwarded_https(std::span<const http::Header> headers) {
  static constexpr std::array<http::Header, 5> kSigns{{{"X-Forwarded-Proto", "https"},
                                                       {"X-Forwarded-Scheme", "https"},
                                                       {"CloudFront-Forwarded-Proto", "https"},
                                                       {"X-Forwarded-Ssl", "on"},
                                                       {"Front-End-Https", "on"}}};
  for (auto [name, value] : headers) {
    const auto first = [](std::string_view list) { return trim(take_until(list, ',')); };
    if (equal_ignoring_case(name, "Forwarded") && has_https_proto(first(value))) return true;
    for (const http::Header& sign : kSigns) {
      if (equal_ignoring_case(name, sign.name) && equal_ignoring_case(first(value), sign.value)) return true;
    }
  }
  return false;
}

Result<ProxyHeader> read_proxy_header(std::string_view bytes) {
  if (bytes.starts_with(kTextSignature)) return read_text_header(bytes);
  if (bytes.starts_with(kBinarySignature)) return read_binary_header(bytes);
  if (kTextSignature.starts_with(bytes) || kBinarySignature.starts_with(bytes)) return ProxyHeader{};
  return fail("a connection from an address in proxy_protocol_from did not begin with a PROXY header");
}

}  // namespace tidewave::net
