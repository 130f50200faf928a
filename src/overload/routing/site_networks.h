// Which sites list an address among their networks. It holds millions of networks in two flat tables, so a
// lookup touches a few cache lines. Immutable once made, and so safe on any thread.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/ip.h"
#include "overload/routing/directory.h"

namespace tidewave::overload {

class SiteNetworks {
 public:
  // One site's listing of an address.
  struct Match {
    std::string site;
    int bits = 0;  // Of its narrowest network that holds the address, as in IpNetwork.

    auto operator<=>(const Match&) const = default;
  };
  using BySite = std::map<std::string, std::vector<IpNetwork>, std::less<>>;

  // From the sites' `networks`, and `more`. Networks may repeat and overlap, also between sites.
  explicit SiteNetworks(const Directory& directory, BySite more = {});

  // The narrowest first.
  std::span<const Match> find(const IpAddress& address) const;
  bool empty() const { return matches_.size() == 1; }

 private:
  // Disjoint ranges of addresses that cover all of one family.
  template <class Number>
  struct Ranges {
    struct Range {
      Number first = 0;
      std::uint32_t matches = 0;
    };
    std::vector<Range> ranges;
    std::vector<std::uint32_t> index;  // By an address's first 16 bits: the range in which those begin.

    std::uint32_t find(Number address) const;
  };
  class Builder;

  Ranges<std::uint32_t> v4_;
  Ranges<__uint128_t> v6_;
  std::vector<std::vector<Match>> matches_;  // The first is empty.
};

}  // namespace tidewave::overload
