// Where a newcomer from some address would be sent, and why. `tidewave route` prints it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ip.h"
#include "overload/routing/locator.h"

namespace tidewave::overload {

// Why a group of sites is offered a newcomer.
enum class Reason : std::uint8_t { kHome, kAlsoClaims, kOverflow, kNearest, kAnywhere };

struct Explanation {
  Whereabouts viewer;
  std::vector<std::string> sites;  // Those that share such newcomers. The first has the most room.
  Reason reason = Reason::kAnywhere;
  std::vector<std::string> full;  // Of the sites that are meant for it, like the next.
  std::vector<std::string> down;
  std::vector<std::string> backups;  // Of one session at the first site.
  bool has_cdn = false;              // No site has room, and one would give it an overflow CDN.
};

std::string to_json(const Explanation& told, const IpAddress& address);

}  // namespace tidewave::overload
