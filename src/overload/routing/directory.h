// Where viewers can be sent: the sites, their edges, and the names by which viewers reach them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/text.h"

namespace tidewave::overload {

inline bool is_https(std::string_view url) {
  return equal_ignoring_case(url.substr(0, 6), "https:");
}

// In degrees.
struct Location {
  double latitude = 0;
  double longitude = 0;

  bool operator==(const Location&) const = default;
};

// One [sites.NAME] table.
struct SiteSettings {
  std::string url;                    // A name with the addresses of all its edges.
  std::vector<std::string> networks;  // Routers send viewers from these here first.
  // The sites that take its newcomers when it is full, in order. No value: all, by their free places.
  std::optional<std::vector<std::string>> overflow;
  std::string region;               // Empty if none is set.
  std::vector<std::uint32_t> asns;  // These two add to `networks`.
  std::string networks_file;
  std::optional<Location> location;
  // Keeps all other viewers away: an ISP's cache got 11 of 60 strangers without it. Off, as the site's room
  // is then lost to the rest of the fleet. Set it for a site inside an ISP. See journal/routing-by-isp.md.
  bool exclusive = false;
  // Keeps its newcomers from all sites but those in `overflow`. Off, as they are then refused while others
  // have room: 2.5% in one run. Set it where a contract or a law says where they may be served. See
  // journal/last-resort.md.
  bool overflow_only = false;

  bool operator==(const SiteSettings&) const = default;
};

// How viewers reach one edge. With neither `url` nor `host`, only through its site's name.
struct EdgeListing {
  std::string name;
  std::string url;   // Wins over the rest.
  std::string host;  // A floating address, or the machine's own name if the cluster has just one.
  bool on_this_machine = false;
  std::uint16_t port = 0;
  std::uint16_t tls_port = 0;

  bool has_own_name() const { return !url.empty() || !host.empty(); }
  // A certificate names no floating address.
  bool has_https_name() const { return url.empty() ? on_this_machine && tls_port != 0 : is_https(url); }
};

struct SiteListing {
  SiteSettings settings;
  std::vector<EdgeListing> edges;
};

// By the site's name.
using Directory = std::map<std::string, SiteListing, std::less<>>;

}  // namespace tidewave::overload
