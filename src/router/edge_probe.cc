#include "router/edge_probe.h"

#include <algorithm>
#include <map>

#include "edge/site_watch.h"

namespace tidewave::router {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kTimeout = 1s;  // Enough to connect across the world.
constexpr std::size_t kMostAtOnce = 400;
constexpr std::uint32_t kLeastFree = 100;

}  // namespace

void EdgeProbe::reconfigure(const Fleet& fleet, std::vector<std::string> keys) {
  keys_ = std::move(keys);
  edges_.clear();
  for (const Member& edge : fleet.edges) edges_.push_back({edge, overload::edge_id(edge.name)});
  std::ranges::sort(edges_, {}, [](const Edge& edge) { return std::tie(edge.member.site, edge.id); });
}

void EdgeProbe::ask_some() {
  const Instant now = loop_.now();
  for (std::size_t left = std::min(edges_.size(), kMostAtOnce); left > 0; --left) {
    Edge& edge = edges_[next_++ % edges_.size()];
    if (edge.call || now < edge.ask_at) continue;
    edge.ask_at = now + kPeriod;
    const auto note = [&edge](std::optional<bool> steady) {
      edge.health = !steady ? Health::kSilent : *steady ? Health::kSteady : Health::kUnsteady;
      edge.call.reset();
    };
    edge.call = edge::ask_if_steady(loop_, transport_, edge.member.address, keys_, kTimeout, note);
  }
}

void EdgeProbe::forget() {
  for (Edge& edge : edges_) {
    edge.health = Health::kUnknown;
    edge.call.reset();
  }
}

overload::Places EdgeProbe::guess(const overload::Places& known) const {
  std::map<std::pair<std::string_view, overload::EdgeId>, overload::EdgePlaces> figures;
  for (const overload::SitePlaces& site : known) {
    for (const overload::EdgePlaces& edge : site.edges) figures[{site.site, edge.id}] = edge;
  }
  Health best = Health::kSilent;
  for (const Edge& edge : edges_) best = std::max(best, edge.health);

  overload::Places places;
  for (const Edge& edge : edges_) {
    const auto heard = figures.find({edge.member.site, edge.id});
    const bool was_alive = known.empty() || heard != figures.end();
    const bool is_unrefuted = edge.health == Health::kUnknown || best == Health::kSilent;
    if (is_unrefuted ? !was_alive : edge.health != best) continue;
    if (places.empty() || places.back().site != edge.member.site) places.push_back({edge.member.site});
    overload::EdgePlaces& guessed = places.back().edges.emplace_back(
        heard == figures.end() ? overload::EdgePlaces{edge.id} : heard->second);
    guessed.free = std::max(guessed.free, kLeastFree);
    guessed.vacant = std::max(guessed.vacant, kLeastFree);
    places.back().free += guessed.free;
  }
  return places;
}

}  // namespace tidewave::router
