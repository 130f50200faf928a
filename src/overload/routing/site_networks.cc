#include "overload/routing/site_networks.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>
#include <utility>

namespace tidewave::overload {
namespace {

constexpr int kIndexBits = 16;

template <class Number>
constexpr int kBitsOf = 8 * sizeof(Number);

// The address's last bytes.
template <class Number>
Number as_number(const IpAddress& address) {
  Number number = 0;
  for (const std::uint8_t byte : std::span(address.bytes).last(sizeof(Number))) number = number << 8 | byte;
  return number;
}

}  // namespace

class SiteNetworks::Builder {
 public:
  Builder(const BySite& networks, std::vector<std::vector<Match>>& matches)
      : networks_(networks), matches_(matches) {}

  // Two networks are disjoint, or one holds the other. So in order they open and close like brackets.
  template <class Number>
  Ranges<Number> ranges() {
    struct Open {
      Number last;
      std::uint32_t matches;
    };
    Ranges<Number> made{{{}}};
    const auto begin_range = [&ranges = made.ranges](Number first, std::uint32_t matches) {
      if (ranges.back().first == first) ranges.pop_back();
      if (ranges.empty() || ranges.back().matches != matches) ranges.push_back({first, matches});
    };
    constexpr Number kLast = ~Number{0};
    std::vector<Open> open{{kLast, 0}};
    const auto close_before = [&](Number address) {
      while (open.back().last < address) {
        const Number after = open.back().last + 1;
        open.pop_back();
        begin_range(after, open.back().matches);
      }
    };
    for (const auto& [first, bits, site] : sorted<Number>()) {
      close_before(first);
      const int host_bits = 128 - bits;
      const Number last = host_bits == kBitsOf<Number> ? kLast : first | ((Number{1} << host_bits) - 1);
      open.push_back({last, with(open.back().matches, *site, bits)});
      begin_range(first, open.back().matches);
    }
    close_before(kLast);
    made.ranges.shrink_to_fit();
    if (made.ranges.size() == 1) return made;

    std::uint32_t at = 0;
    for (std::uint32_t top = 0; top < 1U << kIndexBits; ++top) {
      const Number first = Number{top} << (kBitsOf<Number> - kIndexBits);
      while (at + 1 < made.ranges.size() && made.ranges[at + 1].first <= first) ++at;
      made.index.push_back(at);
    }
    made.index.push_back(made.ranges.size() - 1);
    return made;
  }

 private:
  template <class Number>
  struct Listed {
    Number first;
    int bits;
    const std::string* site;
  };

  template <class Number>
  std::vector<Listed<Number>> sorted() const {
    std::vector<Listed<Number>> all;
    for (const auto& [site, networks] : networks_) {
      for (const IpNetwork& network : networks) {
        if (network.is_v4() == (sizeof(Number) == 4))
          all.push_back({as_number<Number>(network.first), network.bits, &site});
      }
    }
    std::ranges::stable_sort(all, [](const auto& a, const auto& b) {
      return a.first != b.first ? a.first < b.first : a.bits < b.bits;
    });
    return all;
  }

  // The matches within a network of that site, which lies where there were `outer`.
  std::uint32_t with(std::uint32_t outer, const std::string& site, int bits) {
    const auto [known, is_new] = derived_.try_emplace({outer, &site, bits});
    if (!is_new) return known->second;
    std::vector<Match> inner{{site, bits}};
    for (const Match& match : matches_[outer]) {
      if (match.site != site) inner.push_back(match);
    }
    const auto [same, is_first] = numbers_.try_emplace(inner, matches_.size());
    if (is_first) matches_.push_back(std::move(inner));
    return known->second = same->second;
  }

  const BySite& networks_;
  std::vector<std::vector<Match>>& matches_;
  boost::unordered_flat_map<std::tuple<std::uint32_t, const std::string*, int>, std::uint32_t> derived_;
  std::map<std::vector<Match>, std::uint32_t> numbers_;
};

template <class Number>
std::uint32_t SiteNetworks::Ranges<Number>::find(Number address) const {
  if (index.empty()) return ranges.front().matches;
  const auto top = static_cast<std::size_t>(address >> (kBitsOf<Number> - kIndexBits));
  const auto after = std::ranges::upper_bound(
      ranges.begin() + index[top], ranges.begin() + index[top + 1] + 1, address, {}, &Range::first);
  return std::prev(after)->matches;
}

SiteNetworks::SiteNetworks(const Directory& directory, BySite more) : matches_(1) {
  for (const auto& [name, site] : directory) {
    for (const std::string& text : site.settings.networks) {
      if (const auto network = IpNetwork::parse(text)) more[name].push_back(*network);
    }
  }
  Builder builder(more, matches_);
  v4_ = builder.ranges<std::uint32_t>();
  v6_ = builder.ranges<__uint128_t>();
}

std::span<const SiteNetworks::Match> SiteNetworks::find(const IpAddress& address) const {
  return matches_[address.is_v4() ? v4_.find(as_number<std::uint32_t>(address))
                                  : v6_.find(as_number<__uint128_t>(address))];
}

}  // namespace tidewave::overload
