#include "overload/routing/places.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/digest.h"
#include "overload/tuning.h"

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
constexpr int kRelaysOnTheWay = 2;

// Two processes of an edge are taken for one, once in so many restarts.
constexpr std::uint32_t kMostRuns = (1U << 21) - 1;
// TCP goes on repeating a request for minutes after its caller has given up.
constexpr Duration kLongestOvertaking = 5min;
// An edge's earlier processes are forgotten in the end, as a new one may be taken for one of them.
constexpr std::size_t kMostEarlierRuns = 4;
constexpr Duration kEarlierRunsKept = 5min;

// Figures that expire sooner than this show a dead site by themselves.
constexpr Duration kLongestUnwatchedLifetime = 1500ms;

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

std::optional<std::vector<Cutoff>> cutoffs_to_send(std::initializer_list<const Cutoffs*> sources,
                                                   std::string_view site, Instant now) {
  std::vector<Cutoff> listed;
  for (const Cutoffs* source : sources) source->list(site, now, listed);
  return listed.empty() ? std::nullopt : std::optional(std::move(listed));
}

}  // namespace

EdgeId edge_id(std::string_view name) {
  return static_cast<EdgeId>(Digest::of(name).prefix());
}

void PlacesTable::reconfigure(const Fleet& fleet, std::string site) {
  own_site_ = std::move(site);
  period_ = std::max<Duration>(kShortestPeriod, kPeriodPerEdge * fleet.edges.size());
  calm_period_ = std::min<Duration>(kLongestCalmPeriod, 3 * kPeriodPerEdge * fleet.edges.size());
  const std::map<std::string, Site, std::less<>> before = sites_;
  for (auto& [name, site] : sites_) {
    site.listed.clear();
    site.most_free = 0;
  }
  for (const Member& edge : fleet.edges) {
    const std::uint32_t most = edge.max_viewers == 0 ? kMostFree : std::min(edge.max_viewers, kMostFree);
    Site& site = sites_[edge.site];
    const EdgeId id = edge_id(edge.name);
    Listing& listing = site.listed[id];
    if (const auto old = before.find(edge.site); old != before.end() && old->second.listed.contains(id))
      listing = old->second.listed.at(id);
    listing.most = most;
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
  if (site == sites_.end()) return;
  const Instant began = *(first_report_at_ = first_report_at_.value_or(now));
  EdgePlaces& figures = (site->second.edges[own.id] = {own, now, true}).figures;
  const auto asks = [&](const auto& edge) {
    return edge.second.figures.census.value_or(Census{}).asks && edge.second.measured_at + lifetime() > now;
  };
  if (std::ranges::none_of(site->second.edges, asks)) figures.census.reset();
  figures.run = 1 + static_cast<std::uint64_t>(began.time_since_epoch() / 1us) % kMostRuns;
  figures.uptime_ms = (now - began) / 1ms;
  if (const auto listed = site->second.listed.find(own.id); listed != site->second.listed.end())
    listed->second.last = {figures.run, figures.uptime_ms, now, now, now};
}

void PlacesTable::report_cutoffs(std::vector<Cutoff> cutoffs, Instant now) {
  for (Cutoff& cutoff : cutoffs) cutoff.lasts_ms = lifetime() / 1ms;
  cutoffs_from_below_.hear(cutoffs, lifetime(), now);
}

// Each relay that asked seldom would add as much to the time in which players are steered away from a lost
// site. Once figures last longer, SilentSites tells of that instead.
bool PlacesTable::relays_promptly(Instant now) const {
  return !own_site_.empty() && lifetime() <= kLongestUnwatchedLifetime && now <= answered_at_ + kSlack;
}

bool PlacesTable::needs_other_sites(Instant now) const {
  if (relays_promptly(now)) return true;
  const auto own = sites_.find(own_site_);
  if (own == sites_.end() || now >= heard_of_others_at_ + kPeriodsForOtherSites * period_) return true;
  return std::ranges::any_of(own->second.edges,
                             [](const auto& edge) { return edge.second.figures.redirecting; });
}

PlacesQuery PlacesTable::ask(Instant now) {
  // Only a shield passes its callers on. A relay is one of its site's callers itself.
  SilentSites::Names callers = own_site_.empty() ? silent_.take_callers(now) : SilentSites::Names();
  if (now < asked_at_ + period_) return {.callers = std::move(callers)};
  asked_at_ = now;
  PlacesQuery query{.wants_table = true,
                    .site = own_site_,
                    .own_site_only = !needs_other_sites(now),
                    .callers = std::move(callers),
                    .cutoffs = cutoffs_to_send({&cutoffs_from_below_}, {}, now)};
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
  const auto decoded = codec::decode<PlacesAnswer>(table.view());
  if (decoded && decoded->silent) silent_.hear(*decoded->silent, now);
  // A table that was long on its way would leave this node with no edge at all.
  if (!decoded || !merge(decoded->places, false, now)) return;
  heard_at_ = now;
  cutoffs_from_above_.hear(decoded->cutoffs.value_or(std::vector<Cutoff>()), lifetime(), now);
  if (std::ranges::any_of(decoded->places, [&](const SitePlaces& told) { return told.site != own_site_; }))
    heard_of_others_at_ = now;
}

std::optional<SilentSites::Names> PlacesTable::silent_sites(Instant now) {
  if (lifetime() <= kLongestUnwatchedLifetime) return std::nullopt;
  const bool has_no_parent = asked_at_ == Instant::min();
  if (has_no_parent) silent_.judge(2 * lifetime() + kPeriodsForOtherSites * period_, now);
  return silent_.to_pass_on(now);
}

bool PlacesTable::is_down(const std::string& site, Instant now) const {
  const auto found = sites_.find(site);
  if (found == sites_.end() || now > answered_at_ + kSlack) return false;
  const auto counts = [&](const auto& edge) { return edge.second.measured_at + lifetime() > now; };
  return answering_since_ <= now - lifetime() &&
         (silent_.contains(site) || std::ranges::none_of(found->second.edges, counts));
}

std::optional<std::uint64_t> PlacesTable::viewers_beside(EdgeId own, Instant now) const {
  const auto site = sites_.find(own_site_);
  if (site == sites_.end() || (site->second.listed.size() > 1 && now > heard_at_ + lifetime()))
    return std::nullopt;
  std::uint64_t viewers = 0;
  for (const auto& [id, entry] : site->second.edges) {
    if (id == own || entry.measured_at + kLinger < now) continue;
    if (!entry.figures.census) return std::nullopt;
    viewers += entry.figures.census->viewers;
  }
  return viewers;
}

bool PlacesTable::is_heard(std::string_view site, EdgeId edge, Instant now) const {
  const auto found = sites_.find(site);
  if (found == sites_.end()) return false;
  const auto entry = found->second.edges.find(edge);
  return entry != found->second.edges.end() && entry->second.measured_at + lifetime() > now;
}

Bytes PlacesTable::answer(const PlacesQuery& query, Instant now) {
  merge(query.heard, true, now);
  if (query.cutoffs) cutoffs_from_below_.hear(*query.cutoffs, lifetime(), now);
  if (std::exchange(answered_at_, now) + kSlack < now) answering_since_ = now;
  for (const std::string& site : query.callers) {
    if (lifetime() > kLongestUnwatchedLifetime && sites_.contains(site)) silent_.note_call(site, now);
  }
  if (!query.wants_table || !(query.site.empty() || sites_.contains(query.site))) {
    const PlacesAnswer brief{.silent = silent_sites(now)};
    return brief.silent ? Bytes(codec::encode(brief)) : Bytes();
  }
  if (now >= answers_made_at_ + period_ / 4) {
    answers_.clear();
    selected_ = select(now, relays_promptly(now) && answering_since_ <= now - kSlack);
    answers_made_at_ = now;
  }
  const auto [answer, is_new] = answers_.try_emplace({query.site, query.own_site_only});
  if (!is_new) return answer->second;

  PlacesAnswer table{.cutoffs =
                         cutoffs_to_send({&cutoffs_from_below_, &cutoffs_from_above_}, query.site, now)};
  samples_drawn_ += query.own_site_only ? 0 : 1;
  for (const SitePlaces& site : selected_) {
    const bool in_full = query.site.empty() || site.site == query.site;
    if (!in_full && query.own_site_only) continue;
    const std::size_t size =
        in_full ? site.edges.size() : std::max<std::size_t>(1, kSampleSize / selected_.size());
    table.places.push_back(
        {site.site, sample_of(site.edges, size, samples_drawn_), site.free, site.redirecting, site.spare});
    // A shield that has only just begun to listen may not have heard of them all.
    if (!in_full && (!own_site_.empty() || answering_since_ <= now - lifetime()))
      table.places.back().silent = site.silent;
  }
  return answer->second = Bytes(codec::encode(table));
}

bool PlacesTable::merge(const Places& places, bool from_below, Instant now) {
  bool any_young = false;
  for (const SitePlaces& told : places) {
    const auto site = sites_.find(told.site);
    if (site == sites_.end()) continue;
    bool is_young = false;
    for (const EdgePlaces& figures : told.edges) is_young |= merge(site->second, figures, from_below, now);
    any_young |= is_young;
    if (from_below || !is_young) continue;
    auto& [listed, most_free, edges, free, redirecting, spare, silent] = site->second;
    silent = told.silent.value_or(std::vector<EdgeId>());
    spare = std::min(told.spare, most_free);
    free = std::min(told.free, most_free);
    redirecting = std::min<std::size_t>(told.redirecting, listed.size());
    // Edges that were only sampled once make way for others.
    const auto is_dead = [&](const auto& edge) { return edge.second.measured_at + lifetime() < now; };
    edges.erase(std::remove_if(edges.begin(), edges.end(), is_dead), edges.end());
  }
  return any_young;
}

Duration PlacesTable::Heard::until(const EdgePlaces& figures) const {
  return std::chrono::milliseconds(static_cast<std::int32_t>(figures.uptime_ms - uptime_ms));
}

Instant PlacesTable::Heard::bound_for(const EdgePlaces& figures) const {
  return measured_at + allowing_for_slew(std::max(until(figures), Duration()));
}

bool PlacesTable::merge(Site& site, EdgePlaces figures, bool from_below, Instant now) const {
  const auto listed = site.listed.find(figures.id);
  if (listed == site.listed.end()) return false;
  auto& [most, last, earlier, is_leaving] = listed->second;
  for (std::uint32_t* claim : {&figures.free, &figures.vacant, &figures.spare})
    *claim = std::min(*claim, most);
  if (figures.held && figures.held->size() > kMostReserves) figures.held->resize(kMostReserves);

  const Instant claimed = now - std::chrono::milliseconds(figures.age_ms);
  Instant measured_at = claimed;
  const auto known = site.edges.find(figures.id);
  const auto former = std::ranges::find(earlier, figures.run, &Heard::run);
  if (former != earlier.end() && now < former->came_at + kEarlierRunsKept)
    measured_at = std::min(measured_at, former->bound_for(figures));
  const Duration later_by = last.until(figures);
  // No delay explains figures from long before the last, so a wrong clock cannot shut an edge out for good.
  const bool is_reset = later_by < -kLongestOvertaking && last.measured_at + lifetime() < now;
  const bool is_unbroken = now < last.came_at + lifetime();
  bool is_news = known == site.edges.end();
  if (figures.run != 0 && figures.run == last.run && !is_reset) {
    // Late figures that keep coming are no backlog: their edge lives, and its clock may have stood still.
    const bool keep_coming = later_by > 0s && is_unbroken && now - last.late_since >= 2 * lifetime();
    if (!keep_coming) measured_at = std::min(measured_at, last.bound_for(figures));
    is_news = later_by > 0s || (later_by == 0s && from_below);
  } else if (!is_news) {
    // By their ages alone, figures that have come the long way round seem too young.
    is_news = from_below ? measured_at + period_ > known->second.measured_at
                         : !known->second.to_pass_on && measured_at > known->second.measured_at;
  }
  const bool counts = measured_at + lifetime() > now;
  if (is_news) {
    site.edges[figures.id] = {figures, measured_at, from_below};
    is_leaving = figures.is_leaving.value_or(false);
    if (former != earlier.end()) earlier.erase(former);
    if (last.run != 0 && last.run != figures.run) earlier.insert(earlier.begin(), last);
    if (earlier.size() > kMostEarlierRuns) earlier.pop_back();
    last = {figures.run, figures.uptime_ms, measured_at, now, is_unbroken && !counts ? last.late_since : now};
  }
  if (from_below || own_site_.empty() || &site == &sites_.find(own_site_)->second) return counts;

  // A relay asks for other sites seldom too, so its newest figures may be no newer than it gave last time.
  const Instant vouched_for =
      std::min(claimed, last.measured_at + kRelaysOnTheWay * kPeriodsForOtherSites * period_);
  Entry& entry = site.edges.try_emplace(figures.id, Entry{figures, vouched_for}).first->second;
  entry.measured_at = std::max(entry.measured_at, vouched_for);
  return counts || vouched_for + lifetime() > now;
}

std::vector<EdgeId> PlacesTable::silent_edges(const Site& site, const SitePlaces& live, bool is_sampled) {
  std::vector<EdgeId> silent;
  if (is_sampled ? site.silent.empty() : live.edges.size() == site.listed.size()) return silent;
  for (const auto& [id, listing] : site.listed) {
    const bool is_missed = is_sampled ? std::ranges::count(site.silent, id) > 0
                                      : !std::ranges::binary_search(live.edges, id, {}, &EdgePlaces::id);
    if (is_missed && !listing.is_leaving) silent.push_back(id);
  }
  return silent;
}

Places PlacesTable::select(Instant now, bool has_asked_for_all) const {
  // Figures do not age while they are not asked for, nor while the table that would renew them is overdue.
  const Instant aged_until =
      has_asked_for_all ? heard_at_ + std::max(period_, calm_period_) : heard_of_others_at_;
  // Before the first table, live() has no time to give.
  const Instant others_at =
      heard_at_ == Instant::min() ? now : std::clamp(aged_until, now - kPeriodsForOtherSites * period_, now);
  Places places;
  for (const auto& [name, site] : sites_) {
    SitePlaces live{name};
    const bool is_sampled = !own_site_.empty() && name != own_site_;
    const Instant at = is_sampled ? others_at : now;
    for (const auto& [id, entry] : site.edges) {
      if (entry.measured_at + lifetime() <= at) continue;
      live.edges.emplace_back(entry.figures).age_ms = std::max<Duration>(at - entry.measured_at, 0s) / 1ms;
      live.free += entry.figures.free;
      live.spare += entry.figures.spare;
      live.redirecting += entry.figures.redirecting ? 1 : 0;
    }
    if (live.edges.empty()) continue;
    if (is_sampled) {
      live.free = site.free;
      live.spare = site.spare;
      live.redirecting = site.redirecting;
    }
    if (auto silent = silent_edges(site, live, is_sampled); !silent.empty()) live.silent = std::move(silent);
    places.push_back(std::move(live));
  }
  // If all seem silent, the fault is more likely between the shields and the origins.
  const auto is_silent = [&](const SitePlaces& site) { return silent_.contains(site.site); };
  if (!std::ranges::all_of(places, is_silent)) std::erase_if(places, is_silent);
  return places;
}

}  // namespace tidewave::overload
