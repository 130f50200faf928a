// IP addresses and networks of both families, and a table that finds the narrowest network of an address.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tidewave {

// An IPv4 address is kept as ::ffff:a.b.c.d, so it is the same on an IPv4 and on a dual-stack socket.
struct IpAddress {
  std::array<std::uint8_t, 16> bytes{};  // All zero if unknown.

  static std::optional<IpAddress> parse(std::string_view text);
  // From 4 or 16 bytes in network order.
  static IpAddress from_bytes(std::string_view packed);

  bool is_v4() const;
  std::string text() const;
  // With all but the first `bits` of the 128 cleared.
  IpAddress first_bits(int bits) const;

  auto operator<=>(const IpAddress&) const = default;
};

struct IpNetwork {
  static constexpr int kBitsBeforeV4 = 96;

  IpAddress first;
  int bits = 128;  // Of the 128, also for IPv4.

  // "192.0.2.0/24", "2001:db8::/32", or one address.
  static Result<IpNetwork> parse(std::string_view text);

  bool is_v4() const { return bits >= kBitsBeforeV4 && first.is_v4(); }
  std::string text() const;

  auto operator<=>(const IpNetwork&) const = default;
};

// "0.0.0.0/0" holds every IPv4 address, and "::/0" every IPv6 address.
template <class Value>
class NetworkTable {
 public:
  // Gives false, and changes nothing, if the table has that very network.
  bool add(const IpNetwork& network, Value value) {
    return by_length_[network.bits].try_emplace(network.first, std::move(value)).second;
  }

  // The value of the narrowest network that holds the address, or null.
  const Value* find(const IpAddress& address) const {
    for (const auto& [bits, networks] : by_length_) {
      if (bits < IpNetwork::kBitsBeforeV4 && address.is_v4()) break;
      const auto found = networks.find(address.first_bits(bits));
      if (found != networks.end()) return &found->second;
    }
    return nullptr;
  }

  bool contains(const IpAddress& address) const { return find(address) != nullptr; }
  bool empty() const { return by_length_.empty(); }

 private:
  std::map<int, std::map<IpAddress, Value>, std::greater<>> by_length_;
};

using NetworkSet = NetworkTable<bool>;

// Networks separated by commas or white space.
Result<NetworkSet> parse_networks(std::string_view list);

}  // namespace tidewave
