#include "overload/places.h"

#include <algorithm>

#include "base/codec.h"
#include "base/digest.h"

namespace tidewave::overload {
namespace {

// How often figures travel each way. A large fleet's table is large, so it travels less often.
constexpr Duration kShortestPeriod = 90ms;
constexpr Duration kPeriodPerEdge = 50us;
constexpr Duration kLongestCalmPeriod = 290ms;
// Figures wait for a period at each of the nodes that they pass. They count for that long and this much more.
constexpr int kLongestWay = 5;
constexpr Duration kSlack = 600ms;
// An edge is told of about this many edges outside its site, and of at least one in each site.
constexpr std::size_t kSampleSize = 128;
// The other sites are most of an edge's table. While its site redirects nobody, it asks for them this seldom.
constexpr int kPeriodsForOtherSites = 10;

struct Table {
  Places places;
};

// `size` of the edges, beginning with the nth such group, so that all get their turn. Those with room come
// first.
std::vector<EdgePlaces> sample_of(const std::vector<EdgePlaces>& edges, std::size_t size, std::size_t nth) {
  if (edges.size() <= size) return edges;
  std::vector<EdgePlaces> sample;
  for (const bool with_room : {true, false}) {
    for (std::size_t i = 0; i < edges.size() && sample.size() < size; ++i) {
      const EdgePlaces& edge = edges[(nth * size + i) % edges.size()];
      if ((edge.free > 0) == with_room) sample.push_back(edge);
    }
  }
  std::ranges::sort(sample, {}, &EdgePlaces::id);
  return sample;
}

}  // namespace

EdgeId edge_id(std::string_view name) {
  return static_cast<EdgeId>(Digest::of(name).prefix());
}

void PlacesTable::reconfigure(const Fleet& fleet, std::string site) {
  own_site_ = std::move(site);
  period_ = std::max<Duration>(kShortestPeriod, kPeriodPerEdge * fleet.edges.size());
  calm_period_ = std::min<Duration>(kLongestCalmPeriod, 3 * kPeriodPerEdge * fleet.edges.size());
  for (auto& [name, site] : sites_) {
    site.listed.clear();
    site.most_free = 0;
  }
  for (const Member& edge : fleet.edges) {
    const std::uint32_t most = edge.max_viewers == 0 ? kMostFree : std::min(edge.max_viewers, kMostFree);
    Site& site = sites_[edge.site];
    site.listed[edge_id(edge.name)] = most;
    site.most_free += most;
  }
  std::erase_if(sites_, [](const auto& site) { return site.second.listed.empty(); });
  for (auto& known : sites_) {
    Site& site = known.second;
    const auto gone = std::remove_if(site.edges.begin(), site.edges.end(),
                                     [&](const auto& edge) { return !site.listed.contains(edge.first); });
    site.edges.erase(gone, site.edges.end());
  }
}

Duration PlacesTable::lifetime() const {
  return kLongestWay * period_ + kSlack;
}

void PlacesTable::report(const EdgePlaces& own, Instant now) {
  const auto site = sites_.find(own_site_);
  if (site != sites_.end()) site->second.edges[own.id] = {own, now, true};
}

bool PlacesTable::needs_other_sites(Instant now) const {
  const auto own = sites_.find(own_site_);
  if (own == sites_.end() || now >= heard_of_others_at_ + kPeriodsForOtherSites * period_) return true;
  return std::ranges::any_of(own->second.edges,
                             [](const auto& edge) { return edge.second.figures.redirecting; });
}

PlacesQuery PlacesTable::ask(Instant now) {
  if (now < asked_at_ + period_) return {};
  asked_at_ = now;
  PlacesQuery query{.wants_table = true, .site = own_site_, .own_site_only = !needs_other_sites(now)};
  for (auto& [name, site] : sites_) {
    SitePlaces news{name};
    for (auto& [id, entry] : site.edges) {
      if (!std::exchange(entry.to_pass_on, false)) continue;
      news.edges.emplace_back(entry.figures).age_ms = std::min(now - entry.measured_at, lifetime()) / 1ms;
    }
    if (!news.edges.empty()) query.heard.push_back(std::move(news));
  }
  return query;
}

bool PlacesTable::take_turn_at_shield(Instant now) {
  const auto site = sites_.find(own_site_);
  const bool calm = site != sites_.end() && std::ranges::none_of(site->second.edges, [](const auto& edge) {
                      return edge.second.figures.redirecting || edge.second.figures.free == 0;
                    });
  if (calm && now < shield_asked_at_ + calm_period_) return false;
  shield_asked_at_ = now;
  return true;
}

void PlacesTable::hear(const Bytes& table, Instant now) {
  if (table.view().empty()) return;
  const auto decoded = codec::decode<Table>(table.view());
  if (!decoded || decoded->places.empty()) return;
  heard_at_ = now;
  if (std::ranges::any_of(decoded->places, [&](const SitePlaces& told) { return told.site != own_site_; }))
    heard_of_others_at_ = now;
  merge(decoded->places, false, now);
}

Bytes PlacesTable::answer(const PlacesQuery& query, Instant now) {
  merge(query.heard, true, now);
  if (!query.wants_table || !(query.site.empty() || sites_.contains(query.site))) return {};
  if (now >= answers_made_at_ + period_ / 4) {
    answers_.clear();
    selected_ = select(now);
    answers_made_at_ = now;
  }
  const auto [answer, is_new] = answers_.try_emplace({query.site, query.own_site_only});
  if (!is_new) return answer->second;

  Table table;
  samples_drawn_ += query.own_site_only ? 0 : 1;
  for (const SitePlaces& site : selected_) {
    const bool in_full = query.site.empty() || site.site == query.site;
    if (!in_full && query.own_site_only) continue;
    const std::size_t size =
        in_full ? site.edges.size() : std::max<std::size_t>(1, kSampleSize / selected_.size());
    table.places.push_back(
        {site.site, sample_of(site.edges, size, samples_drawn_), site.free, site.redirecting});
  }
  return answer->second = Bytes(codec::encode(table));
}

void PlacesTable::merge(const Places& places, bool from_below, Instant now) {
  const Instant oldest = now - lifetime();
  for (const SitePlaces& told : places) {
    const auto found = sites_.find(told.site);
    if (found == sites_.end()) continue;
    Site& site = found->second;
    if (!from_below) {
      site.free = std::min(told.free, site.most_free);
      site.redirecting = std::min<std::size_t>(told.redirecting, site.listed.size());
      // Edges that were only sampled once make way for others.
      const auto dead = std::remove_if(site.edges.begin(), site.edges.end(),
                                       [&](const auto& edge) { return edge.second.measured_at < oldest; });
      site.edges.erase(dead, site.edges.end());
    }
    for (EdgePlaces figures : told.edges) {
      const auto listed = site.listed.find(figures.id);
      if (listed == site.listed.end()) continue;
      figures.free = std::min(figures.free, listed->second);
      figures.vacant = std::min(figures.vacant, listed->second);
      figures.spare = std::min(figures.spare, listed->second);
      const Instant measured_at = now - std::chrono::milliseconds(figures.age_ms);
      const auto known = site.edges.find(figures.id);
      if (known == site.edges.end()) {
        site.edges[figures.id] = {figures, measured_at, from_below};
      } else if (from_below ? measured_at + period_ > known->second.measured_at
                            : !known->second.to_pass_on && measured_at > known->second.measured_at) {
        // Ages leave out the time in transit, so figures that have come the long way round seem too young.
        known->second = {figures, measured_at, from_below};
      }
    }
  }
}

Places PlacesTable::select(Instant now) const {
  Places places;
  for (const auto& [name, site] : sites_) {
    SitePlaces live{name};
    const bool is_sampled = !own_site_.empty() && name != own_site_;
    // Figures that were not asked for do not age.
    const Instant at = is_sampled && heard_at_ != Instant::min()
                           ? std::max(heard_of_others_at_, now - kPeriodsForOtherSites * period_)
                           : now;
    for (const auto& [id, entry] : site.edges) {
      if (entry.measured_at + lifetime() <= at) continue;
      live.edges.emplace_back(entry.figures).age_ms = std::max<Duration>(at - entry.measured_at, 0s) / 1ms;
      live.free += entry.figures.free;
      live.redirecting += entry.figures.redirecting ? 1 : 0;
    }
    if (live.edges.empty()) continue;
    if (is_sampled) {
      live.free = site.free;
      live.redirecting = site.redirecting;
    }
    places.push_back(std::move(live));
  }
  return places;
}

}  // namespace tidewave::overload
