#include "edge/redirect/steering.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "edge/serve/replies.h"

namespace tidewave::edge {
namespace {

using overload::SiteHealth;

// Each is also the name of the steering URL's parameter that says which site it leads to.
constexpr std::array<std::string_view, 3> kPathways{"main", "backup", "backup2"};
// A site that is back gets one in so many of its viewers at each of their questions, so it can say when it is
// full.
constexpr std::uint64_t kReturnOneIn = 4;

http::Response steering_reply(const std::vector<std::string_view>& pathways,
                              const std::string& reload_uri = {}) {
  return private_reply(
      "application/json",
      fmt::format(R"({{"VERSION":1,"TTL":{},{}"PATHWAY-PRIORITY":["{}"]}})", kSteeringPeriod.count(),
                  reload_uri.empty() ? "" : fmt::format(R"("RELOAD-URI":"{}",)", reload_uri),
                  fmt::join(pathways, R"(",")")),
      false);
}

}  // namespace

manifest::Offer Steering::offer(const Route& session, SessionId id, const Join& join,
                                bool follows_backups) const {
  const Configuration& configuration = redirector_.configuration();
  manifest::Offer offer{.pathways = {session_pathway(session)}};
  std::string query;
  if (!configuration.settings.backup_url.empty()) {
    offer.pathways.push_back(session_pathway(session, configuration.settings.backup_url));
  } else if (follows_backups && !join.stays) {
    query = fmt::format("?{}={}", kPathways[0], configuration.site);
    for (const overload::Destination& backup :
         dispatcher_.backups(redirector_.guest(id, join.channel, join.approach), kPathways.size() - 1)) {
      query += fmt::format("&{}={}", kPathways.at(offer.pathways.size()), backup.site_name);
      offer.pathways.push_back(session_pathway(session, redirector_.base_url(backup, join.approach)));
    }
  }
  if (offer.pathways.size() == 1) return offer;
  for (std::size_t i = 0; i < offer.pathways.size(); ++i) offer.pathways[i].id = kPathways.at(i);
  offer.steering_uri = steering_uri(session.token) + query;
  return offer;
}

// A player stays where it is while that site lives, until its own has room for it again.
std::vector<Steering::Way> Steering::by_priority(const http::Request& request, std::string_view current,
                                                 Self self) const {
  std::vector<Way> ways;
  const overload::Directory& directory = *redirector_.configuration().directory;
  for (const std::string_view pathway : kPathways) {
    const auto site = directory.find(request.query(pathway).value_or(""));
    if (site == directory.end()) continue;
    ways.push_back({pathway, site->first});
    if (self.knows_the_fleet) ways.back().health = dispatcher_.health_of(site->first);
  }
  const bool may_return = !ways.empty() && loop_.random() % kReturnOneIn == 0;
  std::ranges::stable_sort(ways, std::greater{}, [&](const Way& way) {
    return std::tuple(way.health != SiteHealth::kDown,
                      may_return && way.pathway == kPathways[0] && way.health == SiteHealth::kHasRoom,
                      way.pathway == current);
  });
  return ways;
}

// Empty if this edge goes on answering.
std::string Steering::next_server(const http::Request& request, const std::vector<Way>& ways,
                                  std::string_view current, SessionId id, Self self) const {
  const Approach approach = redirector_.approach_of(request);
  // With no other left, the site that the player is on knows more than an edge that is cut off.
  for (const bool may_be_in_use : {false, !self.knows_the_fleet}) {
    for (const Way& way : ways) {
      const bool is_in_use = way.pathway == current || &way == &ways.front();
      if (way.health == SiteHealth::kDown || (is_in_use && !may_be_in_use)) continue;
      if (way.site == redirector_.configuration().site) {
        if (self.knows_the_fleet) return {};
      } else if (const auto server = dispatcher_.entrance(way.site, redirector_.guest(id, {}, approach))) {
        return redirector_.base_url(*server, approach);
      }
    }
  }
  return {};
}

http::Response Steering::manifest(const http::Request& request, SessionId id, Self self) const {
  const std::string current(request.query("_HLS_pathway").value_or(std::string(kPathways[0])));
  const std::vector<Way> ways = by_priority(request, current, self);
  // The session's backup is `backup_url`, which stands in for this one edge.
  if (ways.empty())
    return steering_reply({kPathways[self.is_draining ? 1 : 0], kPathways[self.is_draining ? 0 : 1]});

  std::vector<std::string_view> pathways;
  std::vector<std::string> parameters;
  for (const Way& way : ways) {
    pathways.push_back(way.pathway);
    parameters.push_back(fmt::format("{}={}", way.pathway, way.site));
  }
  const std::string server = next_server(request, ways, current, id, self);
  // The token's signature vouches for the whole path.
  return steering_reply(
      pathways,
      server.empty() ? "" : fmt::format("{}{}?{}", server, request.path(), fmt::join(parameters, "&")));
}

}  // namespace tidewave::edge
