// The backups that the client library is told of. It needs no list of variants for them, so every player and
// DASH get them, and they can be edges of the viewer's own site.
#include <fmt/ranges.h>

#include "edge/redirect/steering.h"

namespace tidewave::edge {

std::string Steering::backups_header(SessionId id, std::string_view channel, const Approach& approach) const {
  constexpr std::size_t kSites = 2;
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> urls;
  if (const std::string& fixed = redirector_.configuration().settings.backup_url; !fixed.empty())
    urls.push_back(fixed);
  const overload::Guest guest = redirector_.guest(id, channel, approach);
  // Other sites come first, as a player cannot tell a silent edge from a silent site.
  for (const overload::Destination& site : balancer_.dispatcher().backups(guest, kSites))
    urls.push_back(redirector_.base_url(site, approach));
  for (const overload::Destination& edge : balancer_.dispatcher().siblings(guest, kMostNamed - urls.size()))
    urls.push_back(redirector_.base_url(edge, approach));
  return urls.empty() ? "" : fmt::format("Tidewave-Backups: {}\r\n", fmt::join(urls, ", "));
}

}  // namespace tidewave::edge
