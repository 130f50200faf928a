#include "edge/redirect/steering.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/text.h"
#include "edge/serve/replies.h"

namespace tidewave::edge {
namespace {

// Each is also the name of the steering URL's parameter that says where it leads.
constexpr std::string_view kMain = "main";
constexpr std::array<std::string_view, 2> kBackups{"backup", "backup2"};
constexpr std::string_view kCdnPathway = "cdn";
// The parameter that stands for `_HLS_pathway`, which Shaka Player leaves out of its first question.
constexpr std::string_view kBeginsOn = "first";
// An empty site gets back this share of its viewers in each second, and a fuller one fewer. So it
// has the time to say when it is full.
constexpr double kMostReturning = 0.05;

// A player on a CDN gives up on one variant after another once that fails. It asks the edge for no segments,
// so it can ask for steering more often at no extra cost.
constexpr std::chrono::seconds kPeriodOnCdn = 2s;

// dash.js must have been told by the time that it has played all that its last MPD lists, and a player with a
// short buffer before that is empty. See journal/steering-from-silence.md.
constexpr std::chrono::seconds kShortPeriod = 1s;
constexpr std::string_view kIsDash = "dash";
constexpr std::string_view kBuffersLittle = "short";

bool asks_often(const http::Request& request) {
  return request.query(kIsDash) || request.query(kBuffersLittle);
}

// RFC 8216bis writes it in quotes, and most players leave them out. DASH lists all that were lately used.
std::string pathway_in_use(const http::Request& request) {
  std::string pathway = request.decoded_query(request.query(kIsDash) ? "_DASH_pathway" : "_HLS_pathway")
                            .value_or(std::string(request.query(kBeginsOn).value_or(kMain)));
  std::erase(pathway, '"');
  return pathway.substr(pathway.rfind(',') + 1);
}

// Says in a steering URL where a pathway leads. An `edge` of 0: to any edge there.
std::string parameter_of(std::string_view pathway, std::string_view target, overload::EdgeId edge) {
  return edge == 0 ? fmt::format("{}={}", pathway, target)
                   : fmt::format("{0}={1}&{0}_edge={2}", pathway, target, edge);
}

overload::EdgeId edge_of(const http::Request& request, std::string_view pathway) {
  return parse_number<overload::EdgeId>(request.query(fmt::format("{}_edge", pathway)).value_or(""))
      .value_or(0);
}

// From 0 to 1.
double fraction_of(std::uint64_t random) {
  return std::ldexp(static_cast<double>(random >> 11), -53);
}

}  // namespace

std::string Steering::cdn_by_share(SessionId id, const Approach& approach) const {
  double lot = fraction_of(id);
  for (const auto& [name, cdn] : redirector_.configuration().cdns) {
    lot -= cdn.share;
    if (lot < 0) return redirector_.cdn_health(approach)[name] ? name : "";
  }
  return {};
}

std::string Steering::any_cdn(SessionId id, const Approach& approach) const {
  CdnHealth working = redirector_.cdn_health(approach);
  std::erase_if(working, [](const auto& cdn) { return !cdn.second; });
  return working.empty()
             ? ""
             : std::next(working.begin(), static_cast<std::ptrdiff_t>(id % working.size()))->first;
}

manifest::Offer Steering::offer(const Route& session, SessionId id, const Join& join, bool follows_backups,
                                bool buffers_little) const {
  const Configuration& configuration = redirector_.configuration();
  manifest::Offer offer;
  std::vector<std::string> parameters;
  const auto add = [&](std::string_view pathway, std::string_view target, std::string_view base_url,
                       overload::EdgeId edge = 0) {
    offer.pathways.emplace_back(session_pathway(session, base_url)).id = pathway;
    parameters.push_back(parameter_of(pathway, target, edge));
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
  if (offer.pathways.empty() || follows_backups)
    add(kMain, configuration.site, own_url, overload::edge_id(configuration.name));
  if (!configuration.settings.backup_url.empty()) {
    add(kBackups[0], {}, configuration.settings.backup_url);
  } else if (follows_backups && !join.stays) {
    const auto backups =
        balancer_.dispatcher().backups(redirector_.guest(id, join.channel, join.approach), kBackups.size());
    for (std::size_t i = 0; i < backups.size(); ++i)
      add(kBackups.at(i), backups[i].site_name, redirector_.base_url(backups[i], join.approach),
          backups[i].id);
  }
  if (join.cdn.empty() && join.suits_cdn && follows_backups) add_cdn(any_cdn(id, join.approach));
  if (!join.cdn.empty()) parameters.push_back(fmt::format("{}={}", kBeginsOn, kCdnPathway));
  if (buffers_little) parameters.emplace_back(kBuffersLittle);

  if (offer.pathways.size() == 1) {
    offer.pathways.front().id.clear();
  } else {
    offer.steering_uri = fmt::format("{}?{}", steering_uri(session.token), fmt::join(parameters, "&"));
  }
  return offer;
}

std::string Steering::mpd_query(SessionId id, const Join& join) const {
  const Configuration& configuration = redirector_.configuration();
  if (join.stays || !configuration.settings.backup_url.empty()) return {};
  const auto backups =
      balancer_.dispatcher().backups(redirector_.guest(id, join.channel, join.approach), kBackups.size());
  if (backups.empty()) return {};
  std::string query = "?" + parameter_of(kMain, configuration.site, overload::edge_id(configuration.name));
  for (std::size_t i = 0; i < backups.size(); ++i)
    query += "&" + parameter_of(kBackups.at(i), backups[i].site_name, backups[i].id);
  return query;
}

std::optional<manifest::MpdPathways> Steering::mpd_pathways(const http::Request& request,
                                                            const Route& session) const {
  if (!request.query(kMain)) return std::nullopt;
  const Approach approach = redirector_.approach_of(request);
  std::vector<std::pair<std::string_view, std::string>> base_urls;
  std::vector<std::string> parameters;
  for (const std::string_view pathway : {kMain, kBackups[0], kBackups[1]}) {
    const std::string_view site = request.query(pathway).value_or("");
    const overload::EdgeId edge = edge_of(request, pathway);
    std::string url;
    // This stands for a relative URL, which dash.js does not take beside others. So a redirect moves it.
    if (site == redirector_.configuration().site) {
      url = redirector_.own_url(approach);
      if (url.empty()) return std::nullopt;
    } else if (balancer_.dispatcher().is_open_to(site, request.client)) {
      auto way = balancer_.dispatcher().way_to(site, 0);
      if (!way) way = balancer_.dispatcher().way_to(site, edge);
      if (way) url = redirector_.base_url(*way, approach);
    }
    if (url.empty() || (approach.secure && !overload::is_https(url))) continue;
    base_urls.emplace_back(pathway, std::move(url));
    parameters.push_back(parameter_of(pathway, site, edge));
  }
  if (base_urls.size() < 2) return std::nullopt;

  const std::string query = fmt::format("?{}", fmt::join(parameters, "&"));
  manifest::MpdPathways all{.steering_url =
                                fmt::format("{}/live/{}/{}{}&{}", base_urls[1].second, session.channel,
                                            steering_uri(session.token), query, kIsDash)};
  for (const auto& [pathway, url] : base_urls) {
    const std::string folder = session_pathway(session, url).before;
    all.pathways.push_back({std::string(pathway), folder, fmt::format("{}{}{}", folder, kMpdFile, query)});
  }
  return all;
}

// The session's own site comes first.
std::vector<Steering::Way> Steering::site_ways(const http::Request& request, std::string_view channel,
                                               Self self) const {
  const Configuration& configuration = redirector_.configuration();
  const overload::Dispatcher& dispatcher = balancer_.dispatcher();
  const double returning = kMostReturning * to_seconds(asks_often(request) ? kShortPeriod : kSteeringPeriod);
  const auto way_of = [&](std::string_view pathway) {
    const auto listed = configuration.directory->find(request.query(pathway).value_or(configuration.site));
    if (listed == configuration.directory->end()) return Way{.pathway = pathway, .is_down = true};
    const std::string& site = listed->first;
    // The viewer may have left that ISP's network, or the site may have become exclusive since.
    if (!dispatcher.is_open_to(site, request.client)) return Way{pathway, site, site, true};
    const std::optional<double> vacancy =
        self.knows_the_fleet ? dispatcher.vacancy_of(site, overload::channel_mark(channel)) : 0;
    Way way{pathway, site, site, !vacancy};
    way.edge = edge_of(request, pathway);
    way.is_silent = self.knows_the_fleet && dispatcher.strands_its_viewers(site, way.edge);
    way.is_gone = way.edge != 0 && !dispatcher.has_member(site, way.edge);
    way.is_full = self.knows_the_fleet && pathway != kMain && !dispatcher.has_spare_place(site);
    way.is_wanted = pathway == kMain && fraction_of(loop_.random()) < returning * vacancy.value_or(0) &&
                    !way.is_silent && !way.is_gone;
    return way;
  };
  std::vector<Way> ways{way_of(kMain)};
  // `backup_url` stands in for this one edge, and only while it drains.
  if (!configuration.settings.backup_url.empty() && request.query(kBackups[0]).value_or("").empty()) {
    ways.front().is_down = self.is_draining;
    ways.front().is_silent = false;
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
  const Approach approach = redirector_.approach_of(request);
  const CdnHealth health = redirector_.cdn_health(approach);
  const auto works = health.find(cdn->first);
  const bool is_in_share = cdn_by_share(id, approach) == cdn->first;
  Way& home = ways.front();
  home.is_wanted &= works != health.end() && !is_in_share;
  ways.push_back({kCdnPathway, cdn->first, home.site,
                  home.is_down || cdn->second.url.empty() || (works != health.end() && !works->second),
                  is_in_share && !home.is_silent && !home.is_gone, 0, home.is_silent, home.is_gone});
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
      if (way.is_down || way.is_silent || (is_in_use && !may_be_in_use)) continue;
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

http::Response Steering::manifest(const http::Request& request, std::string_view channel, SessionId id,
                                  Self self) const {
  const std::string current = pathway_in_use(request);
  std::vector<Way> ways = site_ways(request, channel, self);
  add_cdn_way(ways, request, id);
  // A lost site has no more viewers than places, but a CDN can have any number.
  if (Way& home = ways.front(); home.is_wanted && current == kCdnPathway) {
    home.is_wanted = balancer_.dispatcher().calls_home(home.site, overload::channel_mark(channel),
                                                       fraction_of(loop_.random()), loop_.now());
  }
  std::ranges::stable_sort(ways, std::greater{}, [&](const Way& way) {
    const bool is_current = way.pathway == current;
    // A silent edge is left only for a site that can take the player, as it may well be playing.
    const bool is_sound = !way.is_silent && (is_current || !(way.is_full || way.is_gone));
    return std::tuple(!way.is_down, way.is_wanted, is_sound, is_current, !way.is_silent && !way.is_gone);
  });

  std::vector<std::string_view> pathways;
  std::vector<std::string> parameters;
  for (const Way& way : ways) {
    pathways.push_back(way.pathway);
    parameters.push_back(parameter_of(way.pathway, way.target, way.edge));
  }
  std::chrono::seconds period = pathways.front() == kCdnPathway ? kPeriodOnCdn : kSteeringPeriod;
  if (asks_often(request)) {
    parameters.emplace_back(request.query(kIsDash) ? kIsDash : kBuffersLittle);
    period = kShortPeriod;
  }
  // The token's signature vouches for the whole path, and the names are those of the configuration.
  std::string reload = next_server(request, ways, current, id, self);
  // Without one, dash.js goes back to the MPD's, which may be the site that it plays from.
  if (reload.empty() && request.query(kIsDash))
    reload = redirector_.own_url(redirector_.approach_of(request));
  if (!reload.empty())
    reload = fmt::format(R"("RELOAD-URI":"{}{}?{}",)", reload, request.path(), fmt::join(parameters, "&"));
  return private_reply("application/json",
                       fmt::format(R"({{"VERSION":1,"TTL":{},{}"PATHWAY-PRIORITY":["{}"]}})", period.count(),
                                   reload, fmt::join(pathways, R"(",")")),
                       false);
}

}  // namespace tidewave::edge
