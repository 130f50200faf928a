#include "router/edge_probe.h"

#include <algorithm>
#include <map>

#include "edge/redirect/site_watch.h"

namespace tidewave::router {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kTimeout = 1s;  // Enough to connect across the world.
constexpr std::size_t kMostAtOnce = 200;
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
    const auto note = [this, &edge, now](std::optional<bool> steady) {
      if (steady) {
        edge.health = *steady ? Health::kSteady : Health::kUnsteady;
        edge.answered_at = loop_.now();
      } else {
        edge.health = loop_.now() - now < kTimeout / 2 ? Health::kRefusing : Health::kSilent;
      }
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

// An edge that is being asked gets no longer to answer than it would have had to report.
EdgeProbe::Health EdgeProbe::health_of(const Edge& edge, Instant measured_at, Duration lifetime) const {
  const bool is_overdue = edge.call && loop_.now() >= std::max(edge.answered_at, measured_at) + lifetime;
  return is_overdue ? std::min(edge.health, Health::kSilent) : edge.health;
}

overload::Places EdgeProbe::guess(const overload::PlacesTable& heard) const {
  const bool has_expired = loop_.now() >= heard.heard_at() + heard.lifetime();
  const overload::Places known = heard.heard_at() == Instant::min() ? overload::Places() : heard.live();
  std::map<std::pair<std::string_view, overload::EdgeId>, overload::EdgePlaces> figures;
  for (const overload::SitePlaces& site : known) {
    for (const overload::EdgePlaces& edge : site.edges) figures[{site.site, edge.id}] = edge;
  }
  const auto was_alive = [&](const Edge& edge) {
    return known.empty() || figures.contains({edge.member.site, edge.id});
  };
  const auto health = [&](const Edge& edge) {
    const auto last = figures.find({edge.member.site, edge.id});
    const Instant measured_at = last == figures.end()
                                    ? Instant::min()
                                    : heard.heard_at() - std::chrono::milliseconds(last->second.age_ms);
    const Health shown = health_of(edge, measured_at, heard.lifetime());
    return has_expired ? shown : std::min(shown, Health::kUnknown);
  };
  // One that was dead counts again only once it answers.
  const auto counts = [&](const Edge& edge) { return was_alive(edge) || health(edge) > Health::kUnknown; };
  Health best = Health::kRefusing;
  for (const Edge& edge : edges_) best = counts(edge) ? std::max(best, health(edge)) : best;

  overload::Places places;
  for (const Edge& edge : edges_) {
    if (!counts(edge) || (health(edge) != best && health(edge) != Health::kUnknown)) continue;
    if (places.empty() || places.back().site != edge.member.site) places.push_back({edge.member.site});
    const auto last = figures.find({edge.member.site, edge.id});
    overload::EdgePlaces& guessed = places.back().edges.emplace_back(
        last == figures.end() ? overload::EdgePlaces{edge.id} : last->second);
    if (has_expired) {
      guessed.free = std::max(guessed.free, kLeastFree);
      guessed.vacant = std::max(guessed.vacant, kLeastFree);
    }
    places.back().free += guessed.free;
  }
  return places;
}

}  // namespace tidewave::router
