#include "overload/routing/site_networks.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace tidewave::overload {
namespace {

// Few distinct bytes, so that networks nest, touch, repeat and reach both ends of the address space.
IpAddress crowded_address(std::mt19937& dice) {
  std::string bytes(dice() % 2 == 0 ? 4 : 16, '\0');
  for (char& byte : bytes) byte = "\x00\xff\x80\x01"[dice() % 4];
  return IpAddress::from_bytes(bytes);
}

TEST(SiteNetworks, AgreesWithASearchThroughEveryNetwork) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937 dice(seed);
    SiteNetworks::BySite lists;
    std::vector<IpAddress> asked;
    for (int i = 0; i < seed; ++i) {
      const IpAddress address = asked.emplace_back(crowded_address(dice));
      const auto bits = static_cast<int>(128 - dice() % (address.is_v4() ? 33 : 129));
      lists[std::string(1, "abc"[dice() % 3])].push_back({address.first_bits(bits), bits});
    }
    for (int i = 0; i < 200; ++i) asked.push_back(crowded_address(dice));
    const SiteNetworks table({}, lists);
    for (const IpAddress& address : asked) {
      std::vector<SiteNetworks::Match> expected;
      for (const auto& [site, networks] : lists) {
        int narrowest = -1;
        for (const IpNetwork& one : networks) {
          if (one.is_v4() == address.is_v4() && address.first_bits(one.bits) == one.first)
            narrowest = std::max(narrowest, one.bits);
        }
        if (narrowest >= 0) expected.push_back({site, narrowest});
      }
      const auto found = table.find(address);
      ASSERT_THAT(found, testing::UnorderedElementsAreArray(expected)) << seed << ' ' << address.text();
      ASSERT_TRUE(std::ranges::is_sorted(found, std::greater(), &SiteNetworks::Match::bits));
    }
  }
}

}  // namespace
}  // namespace tidewave::overload
