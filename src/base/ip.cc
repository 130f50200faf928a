#include "base/ip.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cassert>

#include "base/text.h"

namespace tidewave {
namespace {

constexpr std::array<std::uint8_t, 12> kV4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated{};
  if (text.size() >= terminated.size() || text.find('\0') != std::string_view::npos) return std::nullopt;
  text.copy(terminated.data(), text.size());
  const bool v6 = text.find(':') != std::string_view::npos;
  std::array<char, 16> packed{};
  if (inet_pton(v6 ? AF_INET6 : AF_INET, terminated.data(), packed.data()) != 1) return std::nullopt;
  return from_bytes({packed.data(), v6 ? packed.size() : 4});
}

IpAddress IpAddress::from_bytes(std::string_view packed) {
  assert(packed.size() == 4 || packed.size() == 16);
  IpAddress address;
  std::ranges::copy(kV4Prefix, address.bytes.begin());
  std::ranges::copy(packed, address.bytes.end() - packed.size());
  return address;
}

bool IpAddress::is_v4() const {
  return std::equal(kV4Prefix.begin(), kV4Prefix.end(), bytes.begin());
}

std::string IpAddress::text() const {
  std::array<char, INET6_ADDRSTRLEN> written{};
  return inet_ntop(is_v4() ? AF_INET : AF_INET6, &bytes[is_v4() ? kV4Prefix.size() : 0], written.data(),
                   written.size());
}

IpAddress IpAddress::first_bits(int bits) const {
  IpAddress kept = *this;
  for (std::uint8_t& byte : kept.bytes) {
    byte &= 0xff00 >> std::clamp(bits, 0, 8);
    bits -= 8;
  }
  return kept;
}

Result<IpNetwork> IpNetwork::parse(std::string_view text) {
  std::string_view length = text;
  const std::string_view written = take_until(length, '/');
  const std::optional<IpAddress> address = IpAddress::parse(written);
  const unsigned most = written.find(':') == std::string_view::npos ? 32 : 128;
  const std::optional<unsigned> bits = written == text ? most : parse_number<unsigned>(length);
  if (!address || !bits || *bits > most)
    return fail(R"("{}" is not a network like "192.0.2.0/24" or "2001:db8::/32")", text);
  const IpNetwork network{*address, static_cast<int>(128 - most + *bits)};
  if (const IpAddress first = address->first_bits(network.bits); first != *address)
    return fail(R"("{}" has bits set beyond its length: the network is "{}/{}")", text, first.text(), *bits);
  return network;
}

std::string IpNetwork::text() const {
  return fmt::format("{}/{}", first.text(), is_v4() ? bits - kBitsBeforeV4 : bits);
}

Result<NetworkSet> parse_networks(std::string_view list) {
  NetworkSet networks;
  for (std::string_view word; !(word = take_list_item(list)).empty();) {
    const Result<IpNetwork> network = IpNetwork::parse(word);
    if (!network) return fail(network.error());
    networks.add(*network, true);
  }
  return networks;
}

}  // namespace tidewave
