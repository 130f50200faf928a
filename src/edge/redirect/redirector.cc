#include "edge/redirect/redirector.h"

#include <fmt/compile.h>

#include <algorithm>

#include "base/text.h"
#include "edge/auth/tls_proxy.h"
#include "edge/serve/replies.h"
#include "edge/serve/web_origins.h"
#include "overload/tuning.h"

namespace tidewave::edge {
namespace {

const metrics::CounterDef kNewcomers{"tidewave_redirected_newcomers_total",
                                     "Newcomers that this edge or router sent to an edge or site with room."};
const metrics::CounterDef kMoved{"tidewave_edge_moved_viewers_total",
                                 "Playing viewers that this edge moved to another edge."};
const metrics::CounterDef kEvacuated{
    "tidewave_edge_evacuated_requests_total",
    "Requests that this edge redirected to another site, as its own was cut off."};

constexpr std::string_view kGrant = "grant";
constexpr std::string_view kVia = "via";
// A turn can add a second. ExoPlayer, the least patient, gives a master playlist 8 s.
constexpr Duration kLongestWait = 6s;
// Players leave a silent connection after 2 s. Whoever has waited for room here has had that much of its
// turn.
constexpr Duration kLatestTurn = 1500ms;

// The request's target without one parameter, and ending in "?" or "&".
std::string target_without(const http::Request& request, std::string_view name) {
  std::string_view query = request.target;
  std::string target;
  target.reserve(query.size() + 1);  // Its connection is charged for this much, and growing would double it.
  target = take_until(query, '?');
  target += '?';
  while (!query.empty()) {
    const std::string_view parameter = take_until(query, '&');
    if (!parameter.empty() && parameter.substr(0, parameter.find('=')) != name) (target += parameter) += '&';
  }
  return target;
}

bool has_flag(const http::Request& request, std::string_view name) {
  return request.query(name).has_value();
}

bool is_plain_host(std::string_view host) {
  return host.size() <= 253 && std::ranges::all_of(host, [](unsigned char c) {
           return std::isalnum(c) != 0 || std::string_view("-._:[]").find(c) != std::string_view::npos;
         });
}

std::string bracketed(const std::string& host) {
  return host.find(':') == std::string::npos ? host : "[" + host + "]";
}

bool came_by_own_name(const Configuration& self, const Approach& approach) {
  return approach.host == bracketed(self.host) || approach.host == "localhost";
}

// Edges that have one port, each at an address of its own, can share a name. A viewer who came by that would
// lose the other addresses at a redirect to one edge, and stop when that edge dies.
bool came_by_shared_name(const Configuration& self, const Approach& approach) {
  const auto site = self.directory->find(self.site);
  if (site == self.directory->end() || came_by_own_name(self, approach)) return false;
  return std::ranges::any_of(site->second.edges, [&](const overload::EdgeListing& edge) {
    return edge.on_this_machine && edge.name != self.name && edge.port == self.port;
  });
}

http::Response redirect(int status, std::string_view base, std::string_view target, std::string_view name,
                        std::string_view value, std::string_view headers = "") {
  return {status, Bytes(fmt::format(FMT_COMPILE("Location: {}{}{}={}\r\nCache-Control: no-store\r\n{}{}"),
                                    base, target, name, value, kCorsHeaders, headers))};
}

bool is_in_the_clear(const Approach& approach, const Configuration& node) {
  static const NetworkSet kLoopback = parse_networks("127.0.0.0/8 ::1").value();
  const bool crossed_a_network = approach.client != IpAddress() && !kLoopback.contains(approach.client);
  return crossed_a_network && !approach.secure && !approach.via_proxy && !is_behind_tls_proxy(node);
}

}  // namespace

Redirector::Redirector(Scheduler& loop, Balancer& balancer, metrics::Registry& registry,
                       std::shared_ptr<const Configuration> configuration)
    : loop_(loop),
      balancer_(balancer),
      newcomers_(registry.counter(kNewcomers)),
      moved_(registry.counter(kMoved)),
      evacuated_(registry.counter(kEvacuated)),
      configuration_(std::move(configuration)),
      grants_(configuration_->keys.session),
      access_tokens_(configuration_),
      queue_(loop, balancer, configuration_),
      id_(overload::edge_id(configuration_->name)) {}

void Redirector::reconfigure(std::shared_ptr<const Configuration> configuration) {
  configuration_ = std::move(configuration);
  grants_ = Grants(configuration_->keys.session);
  access_tokens_ = AccessTokens(configuration_);
  queue_.reconfigure(configuration_);
}

Approach Redirector::approach_of(const http::Request& request) const {
  std::string_view host = request.header("Host");
  std::optional<std::uint16_t> port = request.secure ? 443 : 80;
  if (const std::size_t colon = host.rfind(':'); colon != std::string_view::npos && !host.ends_with(']')) {
    port = parse_number<std::uint16_t>(host.substr(colon + 1));
    host = host.substr(0, colon);
  }
  const bool proxied = request.via_proxy || request.secure_at_proxy || !request.header("Forwarded").empty() ||
                       !request.header("X-Forwarded-For").empty();
  return {.secure = request.secure || request.secure_at_proxy,
          .host = is_plain_host(host) ? std::string(host) : "",
          .direct = !proxied && port == (request.secure ? configuration_->tls_port : configuration_->port),
          .client = request.client,
          .via_proxy = request.via_proxy};
}

std::string Redirector::base_url(const overload::Destination& to, const Approach& approach) const {
  if (to.edge == nullptr) return to.site->settings.url;
  if (!to.edge->url.empty()) return to.edge->url;
  const bool secure = approach.secure && to.edge->tls_port != 0;
  // The viewer knows best what this machine is called.
  const bool same_name =
      to.edge->on_this_machine && to.edge->host == configuration_->host && !approach.host.empty();
  return fmt::format(FMT_COMPILE("{}://{}:{}"), secure ? "https" : "http",
                     same_name ? approach.host : bracketed(to.edge->host),
                     secure ? to.edge->tls_port : to.edge->port);
}

std::string Redirector::own_url(const Approach& approach) const {
  if (approach.host.empty()) return {};
  const std::string called = fmt::format("{}://{}", approach.secure ? "https" : "http", approach.host);
  if (approach.direct)
    return fmt::format("{}:{}", called, approach.secure ? configuration_->tls_port : configuration_->port);
  const auto site = configuration_->directory->find(configuration_->site);
  if (site == configuration_->directory->end()) return {};
  const auto self = std::ranges::find(site->second.edges, configuration_->name, &overload::EdgeListing::name);
  if (self != site->second.edges.end() && self->url.starts_with(called)) return self->url;
  return site->second.settings.url.starts_with(called) ? site->second.settings.url : "";
}

Join Redirector::read_unchecked_join(const http::Request& request, std::string_view channel) const {
  const auto grant = request.query(kGrant);
  Join join{.target = target_without(request, kGrant),
            .channel = std::string(channel),
            .client = request.client,
            .approach = approach_of(request),
            .grant = grant ? grants_.read(channel, *grant, loop_.wall_time()) : Grant{},
            .stays = has_flag(request, "stay"),
            .read_at = loop_.now(),
            .place = queue_.read_place(request, channel),
            .leaves = request.decoded_query("leaves").value_or(""),
            .renews = has_flag(request, "renews")};
  const Route route = parse_route(request.path());
  join.may_suit_cdn = !route.rewind && !route.is_dash && !has_flag(request, "start") && !join.stays;
  // A grant may seem old because its writer's clock is slow. Its token has an expiry of its own.
  if (grant && !join.grant.is_valid && access_token_of(request).empty())
    join.grant.access_token = grants_.read(channel, *grant, std::nullopt).access_token;
  join.token_is_in_url = has_flag(request, "entry");
  join.access_token = join.token_is_in_url || join.grant.access_token.empty() ? access_token_of(request)
                                                                              : join.grant.access_token;
  // The next edge may know of newer settings that ask for a token.
  if (configuration_->channel(channel).require_entry || configuration_->follows_rules())
    join.grant.access_token = join.token_is_in_url ? "" : join.access_token;
  return join;
}

Result<Join> Redirector::read_join(const http::Request& request, std::string_view channel) const {
  Join join = read_unchecked_join(request, channel);
  return check_entry(join).map([&] { return std::move(join); });
}

Result<> Redirector::check_entry(Join& join) const {
  const bool is_paid = configuration_->channel(join.channel).require_entry;
  if (is_paid) join.grant.access_token = join.token_is_in_url ? "" : join.access_token;
  if (is_paid && is_in_the_clear(join.approach, *configuration_))
    return fail("this channel needs an access token, which only HTTPS may carry");
  if (!is_paid || configuration_->leaves_entry_to_edges) return {};
  Result<AccessClaims> claims = access_tokens_.check(join.access_token, join.channel, loop_.wall_time());
  if (!claims) return fail("this channel needs an access token, and {}", claims.error().message);
  join.grant.has_access = true;
  join.grant.expires = std::min(join.grant.expires, claims->expires);
  join.claims = *std::move(claims);
  return {};
}

void Redirector::note_arrival(Join& join) {
  if (join.grant.is_valid && !std::exchange(join.has_arrived, true)) balancer_.note_arrival();
}

bool Redirector::is_stranger(const Join& join) const {
  return !join.stays && !balancer_.dispatcher().is_open_to(configuration_->site, join.client);
}

std::optional<http::Response> Redirector::send_elsewhere(Join& join, Instant now, bool must_wait) {
  if (join.turn_at > now) return std::nullopt;
  const bool has_waited = std::exchange(join.turn_at, std::nullopt).has_value();
  const bool is_router = configuration_->site.empty();
  if (!is_router && join.stays) return std::nullopt;
  if (!is_router && !has_waited && !is_stranger(join))
    balancer_.note_turned_away(join.grant.is_valid && !join.meets_reserve);
  if (join.grant.hops.size() >= kMostHops) return std::nullopt;

  const bool reaches_this_machine =
      is_router || (join.approach.direct && !came_by_shared_name(*configuration_, join.approach));
  const ChannelSettings& channel = configuration_->channel(join.channel);
  const overload::Choice choice = balancer_.dispatcher().place_newcomer(
      {.constraints = {.passed = join.grant.hops,
                       .reaches_this_machine = reaches_this_machine,
                       // Its access token and its session must not travel in the clear.
                       .secure = join.approach.secure ? std::optional(true) : std::nullopt},
       .address = join.client,
       .channel = join.channel,
       .max_sites = static_cast<std::size_t>(channel.max_sites),
       .has_waited = std::exchange(join.has_turn, false),
       // An edge cannot afford to hold a crowd, but those who were sent to it are few.
       .may_wait_long = (is_router || join.grant.is_valid) && now < join.read_at + kLongestWait,
       .reserve = channel.reserve.empty() ? 0 : overload::channel_mark(join.channel),
       .is_listed = join.has_rank(),
       .must_wait = must_wait},
      now);
  if (choice.wait > 0s) {
    join.turn_at = now + choice.wait;
    join.has_turn = choice.is_turn;
    if (join.has_turn && join.grant.is_valid)
      join.turn_at = std::clamp(join.read_at + kLatestTurn, now, *join.turn_at);
  }
  if (!choice.destination) return std::nullopt;
  if (!is_router) balancer_.note_sent_to(*choice.destination);
  queue_.serve(join, true);
  return send_newcomer(join, *choice.destination);
}

http::Response Redirector::send_newcomer(Join& join, const overload::Destination& to) {
  newcomers_.Increment();
  join.grant.hops.push_back(id_);
  // The newcomer has no more use for its connection, and a full edge has none to spare.
  return redirect(302, base_url(to, join.approach), join.target, kGrant,
                  grants_.write(join.channel, join.grant, loop_.wall_time()),
                  configuration_->site.empty() ? "" : "Connection: close\r\n");
}

// A viewer who cannot follow would stop playing. So it keeps its scheme, which ExoPlayer insists on, and is
// sent to another port only if it called this machine by the name that the cluster knows.
overload::Constraints Redirector::constraints_of_move(const Approach& approach, const Hops& hops) const {
  return {hops, approach.direct && came_by_own_name(*configuration_, approach), approach.secure};
}

bool Redirector::can_move(const http::Request& request) const {
  const Hops hops = read_hops(request.query(kVia).value_or(""));
  return !has_flag(request, "stay") && hops.size() < kMostMoves &&
         balancer_.dispatcher().allows_any_move(constraints_of_move(approach_of(request), hops));
}

std::optional<http::Response> Redirector::move(const http::Request& request, const PlayingViewer& viewer,
                                               overload::SessionTable& sessions, Instant now) {
  const SessionId session = viewer.session;
  if (now >= next_sample_at_) {
    next_sample_at_ = now + overload::kTick;
    sessions.note_mobility(session, can_move(request));
  }
  if (!balancer_.is_moving() || has_flag(request, "stay")) return std::nullopt;
  const Hops hops = read_hops(request.query(kVia).value_or(""));
  // It has come back, as when this machine has taken over the address of the edge that it was sent to.
  if (std::ranges::count(hops, id_) > 0) {
    balancer_.forget(session);
    return std::nullopt;
  }
  if (hops.size() >= kMostMoves) return std::nullopt;

  const Approach approach = approach_of(request);
  overload::Guest moving = guest(session, viewer.channel, approach);
  moving.constraints = constraints_of_move(approach, hops);
  auto destination = balancer_.moved_to(moving, viewer.home, now);
  if (!destination && sessions.counts(session)) {
    // An MPD that names its main site leads back there from any other, so all of those are too far.
    const Duration round_trip = request.query("main") ? Duration::max() : viewer.round_trip;
    destination = balancer_.move(moving, viewer.home, round_trip, now);
    if (!destination) return std::nullopt;
    sessions.release(session, now);
    moved_.Increment();
  }
  if (!destination) return std::nullopt;
  balancer_.note_sent_to(*destination);
  return send_viewer({target_without(request, kVia), approach, hops}, *destination);
}

http::Response Redirector::send_viewer(Visit visit, const overload::Destination& to) const {
  visit.hops.push_back(id_);
  return redirect(307, base_url(to, visit.approach), visit.target, kVia, write_hops(visit.hops));
}

overload::Guest Redirector::guest(SessionId session, std::string_view channel,
                                  const Approach& approach) const {
  return {.lot = session,
          .constraints = {.reaches_this_machine = configuration_->site.empty() || approach.direct,
                          .secure = approach.secure ? std::optional(true) : std::nullopt},
          .channel = channel,
          .max_sites = static_cast<std::size_t>(configuration_->channel(channel).max_sites),
          .address = approach.client};
}

std::optional<Visit> Redirector::read_visit(const http::Request& request) const {
  Hops hops = read_hops(request.query(kVia).value_or(""));
  if (has_flag(request, "stay") || hops.size() >= kMostMoves || std::ranges::count(hops, id_) > 0)
    return std::nullopt;
  return Visit{target_without(request, kVia), approach_of(request), std::move(hops)};
}

std::optional<http::Response> Redirector::evacuate(Join& join) {
  if (join.stays || join.grant.hops.size() >= kMostHops) return std::nullopt;
  const auto to = balancer_.backup_site(guest(loop_.random(), join.channel, join.approach));
  if (!to) return std::nullopt;
  evacuated_.Increment();
  return send_newcomer(join, *to);
}

std::optional<http::Response> Redirector::evacuate(const Visit& visit, SessionId session) {
  const auto to = balancer_.backup_site(guest(session, {}, visit.approach));
  if (!to) return std::nullopt;
  evacuated_.Increment();
  return send_viewer(visit, *to);
}

std::optional<http::Response> Redirector::send_to_overflow(Join& join) {
  // One that an edge has sent back, as for want of processor time, waits in the queue.
  if (!join.may_suit_cdn || join.place.ticket.issue > 0 || join.grant.hops.size() >= kMostHops ||
      std::ranges::none_of(cdn_health(join.approach), &CdnHealth::value_type::second))
    return std::nullopt;
  const overload::Dispatcher& dispatcher = balancer_.dispatcher();
  const auto to = dispatcher.host_of(dispatcher.site_for(join.client),
                                     guest(loop_.random(), join.channel, join.approach));
  if (!to) return std::nullopt;
  join.grant.is_for_cdn = true;
  return send_newcomer(join, *to);
}

CdnHealth Redirector::cdn_health(const Approach& approach) const {
  CdnHealth health = balancer_.cdn_health();
  for (const auto& [name, cdn] : configuration_->cdns) {
    if (cdn.url.empty() || (approach.secure && !overload::is_https(cdn.url))) health[name] = false;
  }
  return health;
}

std::optional<http::Response> Redirector::send_home(const http::Request& request, std::string_view channel,
                                                    const Session& session) const {
  const Approach approach = approach_of(request);
  const auto to = balancer_.dispatcher().host_of(session.site, guest(session.id, channel, approach));
  if (!to) return std::nullopt;
  return send_viewer({target_without(request, kVia), approach}, *to);
}

std::string Redirector::cors_headers_for(const http::Request& request, const Route& route) const {
  const std::string& origins = configuration_->channel(route.channel).web_origins;
  if (origins.empty()) return {};
  // A session's URL holds its token, so whoever can ask for it has nothing more to learn.
  const bool redirected =
      request.header("Origin") == "null" &&
      (!route.token.empty()
           ? has_flag(request, kVia)
           : grants_.read(route.channel, request.query(kGrant).value_or(""), std::nullopt).is_valid);
  return edge::cors_headers_for(request, redirected ? "null" : std::string_view(origins));
}

double redirected_newcomers(metrics::Registry& registry) {
  return registry.counter(kNewcomers).Value();
}

double moved_viewers(metrics::Registry& registry) {
  return registry.counter(kMoved).Value();
}

}  // namespace tidewave::edge
