#include "edge/redirect/steering.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "edge/serve/replies.h"

namespace tidewave::edge {
namespace {

// Each is also the name of the steering URL's parameter that says where it leads.
constexpr std::string_view kMain = "main";
constexpr std::array<std::string_view, 2> kBackups{"backup", "backup2"};
constexpr std::string_view kCdnPathway = "cdn";
// The parameter that stands for `_HLS_pathway`, which Shaka Player leaves out of its first question.
constexpr std::string_view kBeginsOn = "first";
// An empty site gets back this share of its viewers at each of their questions, and a fuller one fewer. So it
// has the time to say when it is full.
constexpr double kMostReturning = 0.25;

// A player on a CDN gives up on one variant after another once that fails. It asks the edge for no segments,
// so it can ask for steering more often at no extra cost.
constexpr std::chrono::seconds kPeriodOnCdn = 2s;

// RFC 8216bis writes it in quotes, and most players leave them out.
std::string pathway_in_use(const http::Request& request) {
  std::string pathway =
      request.decoded_query("_HLS_pathway").value_or(std::string(request.query(kBeginsOn).value_or(kMain)));
  std::erase(pathway, '"');
  return pathway;
}

// From 0 to 1.
double fraction_of(std::uint64_t random) {
  return std::ldexp(static_cast<double>(random >> 11), -53);
}

}  // namespace

std::string Steering::cdn_by_share(SessionId id) const {
  double lot = fraction_of(id);
  for (const auto& [name, cdn] : redirector_.configuration().cdns) {
    lot -= cdn.share;
    if (lot < 0) return balancer_.cdn_health()[name] ? name : "";
  }
  return {};
}

std::string Steering::any_cdn(SessionId id) const {
  CdnHealth working = balancer_.cdn_health();
  std::erase_if(working, [](const auto& cdn) { return !cdn.second; });
  return working.empty()
             ? ""
             : std::next(working.begin(), static_cast<std::ptrdiff_t>(id % working.size()))->first;
}

manifest::Offer Steering::offer(const Route& session, SessionId id, const Join& join,
                                bool follows_backups) const {
  const Configuration& configuration = redirector_.configuration();
  manifest::Offer offer;
  std::vector<std::string> parameters;
  const auto add = [&](std::string_view pathway, std::string_view target, std::string_view base_url) {
    offer.pathways.emplace_back(session_pathway(session, base_url)).id = pathway;
    parameters.push_back(fmt::format("{}={}", pathway, target));
  };
  const auto add_cdn = [&](const std::string& name) {
    const auto cdn = configuration.cdns.find(name);
    if (cdn == configuration.cdns.end()) return;
    add(kCdnPathway, name, {});
    offer.pathways.back().after +=
        fmt::format("?{}={}", OverflowUrls::kTicket, overflow_urls_.ticket(session.channel, cdn->second.url));
  };

  add_cdn(join.cdn);
  // When any host fails, Shaka Player shuns all relative pathways for a minute, and so could not leave a CDN.
  const std::string own_url = join.suits_cdn && follows_backups ? redirector_.own_url(join.approach) : "";
  if (offer.pathways.empty() || follows_backups) add(kMain, configuration.site, own_url);
  if (!configuration.settings.backup_url.empty()) {
    add(kBackups[0], {}, configuration.settings.backup_url);
  } else if (follows_backups && !join.stays) {
    const auto backups =
        balancer_.dispatcher().backups(redirector_.guest(id, join.channel, join.approach), kBackups.size());
    for (std::size_t i = 0; i < backups.size(); ++i)
      add(kBackups.at(i), backups[i].site_name, redirector_.base_url(backups[i], join.approach));
  }
  if (join.cdn.empty() && join.suits_cdn && follows_backups) add_cdn(any_cdn(id));
  if (!join.cdn.empty()) parameters.push_back(fmt::format("{}={}", kBeginsOn, kCdnPathway));

  if (offer.pathways.size() == 1) {
    offer.pathways.front().id.clear();
  } else {
    offer.steering_uri = fmt::format("{}?{}", steering_uri(session.token), fmt::join(parameters, "&"));
  }
  return offer;
}

// The session's own site comes first.
std::vector<Steering::Way> Steering::site_ways(const http::Request& request, Self self) const {
  const Configuration& configuration = redirector_.configuration();
  const auto way_of = [&](std::string_view pathway) {
    const auto listed = configuration.directory->find(request.query(pathway).value_or(configuration.site));
    if (listed == configuration.directory->end()) return Way{.pathway = pathway, .is_down = true};
    const std::string& site = listed->first;
    // The viewer may have left that ISP's network, or the site may have become exclusive since.
    if (!balancer_.dispatcher().is_open_to(site, request.client)) return Way{pathway, site, site, true};
    const std::optional<double> vacancy = self.knows_the_fleet ? balancer_.dispatcher().vacancy_of(site) : 0;
    const bool returns =
        pathway == kMain && fraction_of(loop_.random()) < kMostReturning * vacancy.value_or(0);
    return Way{pathway, site, site, !vacancy, returns};
  };
  std::vector<Way> ways{way_of(kMain)};
  // `backup_url` stands in for this one edge, and only while it drains.
  if (!configuration.settings.backup_url.empty() && request.query(kBackups[0]).value_or("").empty()) {
    ways.front().is_down = self.is_draining;
    ways.front().is_wanted |= pathway_in_use(request) == kBackups[0];
    ways.push_back({kBackups[0]});
    return ways;
  }
  for (const std::string_view pathway : kBackups) {
    if (request.query(pathway)) ways.push_back(way_of(pathway));
  }
  return ways;
}

// While this edge has yet to hear from the CDN, a player that is there stays.
void Steering::add_cdn_way(std::vector<Way>& ways, const http::Request& request, SessionId id) const {
  const Cdns& cdns = redirector_.configuration().cdns;
  const auto cdn = cdns.find(request.query(kCdnPathway).value_or(""));
  if (cdn == cdns.end()) return;
  const CdnHealth health = balancer_.cdn_health();
  const auto works = health.find(cdn->first);
  const bool is_in_share = cdn_by_share(id) == cdn->first;
  Way& home = ways.front();
  home.is_wanted &= works != health.end() && !is_in_share;
  ways.push_back({kCdnPathway, cdn->first, home.site,
                  home.is_down || cdn->second.url.empty() || (works != health.end() && !works->second),
                  is_in_share});
}

// Empty if this edge goes on answering.
std::string Steering::next_server(const http::Request& request, const std::vector<Way>& ways,
                                  std::string_view current, SessionId id, Self self) const {
  const Approach approach = redirector_.approach_of(request);
  const auto playing = std::ranges::find(ways, current, &Way::pathway);
  // With no other left, the site that the player is on knows more than an edge that is cut off.
  for (const bool may_be_in_use : {false, !self.knows_the_fleet}) {
    for (const Way& way : ways) {
      const bool is_in_use =
          way.site == ways.front().site || (playing != ways.end() && way.site == playing->site);
      if (way.is_down || (is_in_use && !may_be_in_use)) continue;
      if (way.site == redirector_.configuration().site) {
        if (self.knows_the_fleet) return {};
      } else if (const auto server =
                     balancer_.dispatcher().entrance(way.site, redirector_.guest(id, {}, approach))) {
        return redirector_.base_url(*server, approach);
      }
    }
  }
  return {};
}

http::Response Steering::manifest(const http::Request& request, SessionId id, Self self) const {
  const std::string current = pathway_in_use(request);
  std::vector<Way> ways = site_ways(request, self);
  add_cdn_way(ways, request, id);
  std::ranges::stable_sort(ways, std::greater{}, [&](const Way& way) {
    return std::tuple(!way.is_down, way.is_wanted, way.pathway == current);
  });

  std::vector<std::string_view> pathways;
  std::vector<std::string> parameters;
  for (const Way& way : ways) {
    pathways.push_back(way.pathway);
    parameters.push_back(fmt::format("{}={}", way.pathway, way.target));
  }
  // The token's signature vouches for the whole path, and the names are those of the configuration.
  std::string reload = next_server(request, ways, current, id, self);
  if (!reload.empty())
    reload = fmt::format(R"("RELOAD-URI":"{}{}?{}",)", reload, request.path(), fmt::join(parameters, "&"));
  return private_reply("application/json",
                       fmt::format(R"({{"VERSION":1,"TTL":{},{}"PATHWAY-PRIORITY":["{}"]}})",
                                   (pathways.front() == kCdnPathway ? kPeriodOnCdn : kSteeringPeriod).count(),
                                   reload, fmt::join(pathways, R"(",")")),
                       false);
}

}  // namespace tidewave::edge
