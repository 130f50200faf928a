#include "router/router.h"

namespace tidewave::router {
namespace {

// The longest that a refused newcomer stays away.
constexpr Duration kRefusalsAreToldFor = 15s;

const metrics::GaugeDef kFreePlaces{"tidewave_router_free_places",
                                    "Newcomers that the edges would admit now, as far as this router knows."};
const metrics::GaugeDef kReachesNoRoom{
    "tidewave_router_reaches_no_room",
    "1 while neither this router nor any viewer reaches the public URL of an edge that has room."};

constexpr Duration kCutOffAfter = 3s;
constexpr Duration kTick = 100ms;
constexpr Duration kSettingsCurrentFor = 1s;

}  // namespace

Router::Router(const std::vector<Scheduler*>& loops, Transport& shields, edge::PublicNetwork edges,
               const Fleet& fleet, edge::Configuration configuration, metrics::Registry& registry,
               std::function<bool()> awaits_settings)
    : loop_(*loops.front()),
      registry_(registry),
      reachability_(loop_, edges, balancer_.dispatcher(), edge::Reachability::Asks::kEveryEdge),
      follower_(loop_, shields, registry, fleet, configuration.name,
                [this, awaits_settings = std::move(awaits_settings)](const cache::Refresh& refresh) {
                  if (!awaits_settings()) refreshed_at_ = std::max(refreshed_at_, refresh.began);
                  on_refresh();
                }),
      probe_(loop_, edges.http),
      cdns_(loop_, edges) {
  reachability_.reconfigure(configuration.keys.session);
  balancer_.reconfigure(configuration);
  probe_.reconfigure(fleet, configuration.keys.session);
  configuration.leaves_entry_to_edges = may_lack_settings(configuration);
  const auto shared = configuration_ = std::make_shared<const edge::Configuration>(std::move(configuration));
  for (Scheduler* loop : loops)
    workers_.push_back(std::make_unique<Worker>(*loop, balancer_, registry, shared));
  tick();
}

// As a router does that has just started, or is cut off.
bool Router::may_lack_settings(const edge::Configuration& configuration) {
  return configuration.follows_rules() &&
         (state().position() == 0 || loop_.now() > refreshed_at_ + kSettingsCurrentFor);
}

void Router::follow_settings() {
  if (state().stored_settings().version != configuration_->stored_version ||
      may_lack_settings(*configuration_) != configuration_->leaves_entry_to_edges)
    configure_workers(*configuration_);
}

void Router::tick() {
  timer_ = loop_.after(kTick, [this] { tick(); });
  guess_if_cut_off();
  follow_settings();
  if (!is_guessing_)
    follower_.places().report_cutoffs(edge::find_cutoffs(balancer_, loop_.now()), loop_.now());
  edge::CdnHealth health = cdns_.update(*configuration_, true);
  has_cdn_ = std::ranges::any_of(health, &edge::CdnHealth::value_type::second);
  balancer_.set_cdn_health(std::move(health));
  if (const double refused = Worker::refused(registry_); std::exchange(refused_, refused) != refused)
    refusing_until_ = loop_.now() + kRefusalsAreToldFor;
}

void Router::guess_if_cut_off() {
  const overload::PlacesTable& places = follower_.places();
  // Early, so that the edges have answered before their figures expire.
  if (loop_.now() < places.heard_at() + places.lifetime() / 3) {
    if (std::exchange(is_guessing_, false)) probe_.forget();
    // Tables also come while the timeline is behind, and no refresh then follows them.
    return balancer_.follow(places, reachability_, loop_.random(), loop_.now());
  }
  // A router that has only just started hears within a tick.
  if (std::exchange(is_guessing_, true)) probe_.ask_some();
  balancer_.dispatcher().update(probe_.guess(places), loop_.random(), loop_.now());
}

void Router::on_refresh() {
  follow_settings();
  if (configuration_->follows_rules()) {
    for (const auto& worker : workers_)
      worker->loop().post([&worker = *worker, at = refreshed_at_] { worker.settle_denials(at); });
  }
  balancer_.follow(follower_.places(), reachability_, loop_.random(), loop_.now());
}

void Router::reconfigure(const Fleet& fleet, const edge::Configuration& configuration) {
  follower_.reconfigure(fleet);
  reachability_.reconfigure(configuration.keys.session);
  probe_.reconfigure(fleet, configuration.keys.session);
  balancer_.reconfigure(configuration);
  configure_workers(configuration);
}

void Router::configure_workers(const edge::Configuration& configuration) {
  edge::Configuration merged = configuration.with(state().stored_settings());
  merged.leaves_entry_to_edges = may_lack_settings(merged);
  const auto shared = configuration_ = std::make_shared<const edge::Configuration>(std::move(merged));
  for (const auto& worker : workers_)
    worker->loop().post([&worker = *worker, shared] { worker.reconfigure(shared); });
}

void Router::command(const Command& command, CommandDone done) {
  if (command.name == "route") {
    const auto given = command.arguments.find("address");
    const auto address = IpAddress::parse(given == command.arguments.end() ? "" : given->second);
    if (!address) return done(fail("this needs an IP address"));
    overload::Dispatcher& dispatcher = balancer_.dispatcher();
    overload::Explanation told = dispatcher.explain(*address);
    told.has_cdn = has_cdn_ && told.sites.empty() &&
                   dispatcher.host_of(dispatcher.site_for(*address),
                                      {.constraints = {.reaches_this_machine = true}, .address = address});
    return done(to_json(told, *address));
  }
  if (command.name != "drain" && command.name != "undrain") return Node::command(command, std::move(done));
  is_draining_ = command.name == "drain";
  done(is_draining_ ? "draining" : "taking viewers");
}

Result<> Router::ready() const {
  if (is_draining_) return fail("an operator is draining this router");
  if (loop_.now() < follower_.places().heard_at() + kCutOffAfter) return {};
  const std::string& error = follower_.last_error();
  return fail("waiting to hear of free places ({})", error.empty() ? "no edge has reported any" : error);
}

NodeStatus Router::status() const {
  const auto totals = balancer_.dispatcher().totals();
  NodeStatus status{.figures = {{"free_places_max", static_cast<double>(totals.free)},
                                {"edges_heard_max", static_cast<double>(totals.edges)},
                                {"redirected", edge::redirected_newcomers(registry_)},
                                {"refused", Worker::refused(registry_)}}};
  edge::add_queue_figures(balancer_.waiting_list(), loop_.now(), status.figures);
  if (is_draining_) {
    status.figures["draining"] = 1;
    status.problems.push_back({Problem::Severity::kNotice, "is draining"});
  }
  if (const auto& urls = reachability_.unreachable(); !urls.empty()) {
    status.problems.push_back(
        {reachability_.reaches_no_room() ? Problem::Severity::kCritical : Problem::Severity::kWarning,
         fmt::format("cannot reach {}{}, where no viewer arrives either{}", urls.front(),
                     urls.size() > 1 ? fmt::format(" and {} more", urls.size() - 1) : "",
                     reachability_.reaches_no_room()
                         ? ". No other edge has room, so newcomers may be unable to play: check the edges' "
                           "public names, firewalls and certificates"
                         : "")});
  }
  if (ready() && totals.free == 0) {
    status.problems.push_back({.text = has_cdn_ ? "sends newcomers to a CDN: no edge has room"
                                                : "refuses newcomers: no edge has room"});
  } else if (loop_.now() < refusing_until_) {
    status.problems.push_back({.text = "refuses some newcomers, or did a moment ago: the vacant places are "
                                       "reserved, kept for the queue, or at sites that they may not use"});
  }
  return status;
}

void Router::collect_metrics() {
  edge::set_queue_gauge(balancer_.waiting_list(), loop_.now(), registry_);
  registry_.gauge(kReachesNoRoom).Set(reachability_.reaches_no_room() ? 1 : 0);
  registry_.gauge(kFreePlaces).Set(static_cast<double>(balancer_.dispatcher().totals().free));
}

}  // namespace tidewave::router
