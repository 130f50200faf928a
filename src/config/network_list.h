// A site's `networks_file`: as an operator or a BGP daemon writes it, and as it travels to the nodes.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ip.h"
#include "base/result.h"

namespace tidewave::config {

// Reads a network a line, or the text of BIRD's `show route` or FRR's `show bgp`. Gives them sorted, each
// once. An error begins with the number of the line.
Result<std::vector<IpNetwork>> parse_network_list(std::string_view text);

using NetworkLists = std::map<std::string, std::vector<IpNetwork>, std::less<>>;  // By the file's name.

// Sorted lists take about a byte for each network.
std::string pack_network_lists(const NetworkLists& lists);
Result<NetworkLists> unpack_network_lists(std::string_view packed);

}  // namespace tidewave::config
