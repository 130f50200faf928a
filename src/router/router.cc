#include "router/router.h"

namespace tidewave::router {
namespace {

const metrics::GaugeDef kFreePlaces{"tidewave_router_free_places",
                                    "Newcomers that the edges would admit now, as far as this router knows."};

constexpr Duration kCutOffAfter = 3s;

// Until it has heard, and while it is cut off, a router takes every edge to have some room: a refusal would
// be final, and a guess is not.
constexpr std::uint32_t kFree = 100;

overload::Places assumed_places(const overload::Directory& directory) {
  overload::Places places;
  for (const auto& [name, site] : directory) {
    places.push_back({.site = name, .free = kFree * site.edges.size()});
    for (const overload::EdgeListing& edge : site.edges)
      places.back().edges.push_back({overload::edge_id(edge.name), kFree});
  }
  return places;
}

}  // namespace

Router::Router(const std::vector<Scheduler*>& loops, Transport& shields, const Fleet& fleet,
               edge::Configuration configuration, metrics::Registry& registry)
    : loop_(*loops.front()),
      registry_(registry),
      follower_(loop_, shields, registry, fleet, configuration.name,
                [this](const cache::Refresh&) { follow_places(); }) {
  balancer_.reconfigure(configuration);
  balancer_.dispatcher().update(assumed_places(*configuration.directory), loop_.random(), loop_.now());
  const auto shared = std::make_shared<const edge::Configuration>(std::move(configuration));
  for (Scheduler* loop : loops)
    workers_.push_back(std::make_unique<Worker>(*loop, balancer_, registry, shared));
  guess_if_cut_off();
}

void Router::guess_if_cut_off() {
  timer_ = loop_.after(kCutOffAfter / 3, [this] { guess_if_cut_off(); });
  if (ready() || follower_.places().heard_at() == Instant::min()) return;
  overload::Places places = follower_.places().live();
  for (overload::SitePlaces& site : places) {
    site.free = std::max<std::uint64_t>(site.free, kFree * site.edges.size());
    for (overload::EdgePlaces& edge : site.edges) edge.free = std::max(edge.free, kFree);
  }
  balancer_.dispatcher().update(std::move(places), loop_.random(), loop_.now());
}

void Router::follow_places() {
  balancer_.follow(follower_.places(), loop_.random(), loop_.now());
}

void Router::reconfigure(const Fleet& fleet, edge::Configuration configuration) {
  follower_.reconfigure(fleet);
  balancer_.reconfigure(configuration);
  const auto shared = std::make_shared<const edge::Configuration>(std::move(configuration));
  for (const auto& worker : workers_)
    worker->loop().post([&worker = *worker, shared] { worker.reconfigure(shared); });
}

Result<> Router::ready() const {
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
  if (ready() && totals.free == 0) status.problems.push_back({.text = "refuses newcomers: no edge has room"});
  return status;
}

void Router::collect_metrics() {
  registry_.gauge(kFreePlaces).Set(static_cast<double>(balancer_.dispatcher().totals().free));
}

}  // namespace tidewave::router
