// A site's networks_file, as text and as it is packed.
#include <cassert>
#include <cstdint>
#include <tuple>

#include "config/network_list.h"
#include "overload/routing/site_networks.h"

using namespace tidewave;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  std::ignore = config::unpack_network_lists(input);
  const auto networks = config::parse_network_list(input);
  if (!networks) return 0;
  const config::NetworkLists lists{{"a", *networks}};
  assert(config::unpack_network_lists(config::pack_network_lists(lists)) == lists);
  const overload::SiteNetworks table({}, lists);
  for (const IpNetwork& network : *networks)
    assert(network.is_v4() != network.first.is_v4() || table.find(network.first).size() == 1);
  return 0;
}
