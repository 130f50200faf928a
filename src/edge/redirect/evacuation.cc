#include "edge/redirect/evacuation.h"

#include <algorithm>

namespace tidewave::edge {
namespace {

constexpr int kBackupsAsked = 8;
constexpr int kNeighboursAsked = 3;
constexpr Duration kRoundPeriod = 1s;
constexpr Duration kIsolatedAfter = 700ms;
// If the rest of its site is well, an edge closes its port within this time, and its viewers stay near.
constexpr Duration kTimeToClose = 2s;

}  // namespace

void Evacuation::reconfigure(const Fleet& fleet, const Configuration& configuration) {
  keys_ = configuration.keys.session;
  serves_https_ = configuration.tls_port != 0;
  neighbours_.clear();
  for (const Member& edge : fleet.edges) {
    if (edge.site == configuration.site && edge.name != configuration.name)
      neighbours_.push_back(edge.address);
  }
}

// A site with more room is drawn more often, and so gets more of the viewers.
void Evacuation::draw() {
  drawn_at_ = loop_.now();
  asked_.clear();
  for (int i = 0; i < kBackupsAsked; ++i) {
    const std::uint64_t lot = loop_.random();
    auto drawn = dispatcher_.backups({.lot = lot, .constraints = {.secure = serves_https_}}, 1);
    if (drawn.empty()) drawn = dispatcher_.backups({.lot = lot}, 1);
    if (drawn.empty() || !dispatcher_.vacancy_of(drawn.front().site_name)) return;
    asked_.push_back({url_of(drawn.front()), drawn.front()});
  }
  const std::size_t first = loop_.random() % std::max<std::size_t>(1, neighbours_.size());
  for (std::size_t i = 0; i < std::min<std::size_t>(kNeighboursAsked, neighbours_.size()); ++i)
    asked_.push_back({url_of(neighbours_[(first + i) % neighbours_.size()])});
}

void Evacuation::ask(Asked& asked) {
  if (asked.call) return;
  asked.call = ask_if_steady(loop_, network_, asked.url, keys_, [&asked](std::optional<bool> is_steady) {
    asked.is_steady = is_steady;
    asked.call.reset();
  });
}

std::vector<overload::Destination> Evacuation::update(const Freshness& freshness) {
  const Instant now = loop_.now();
  if (!freshness.stale_for(0s, now)) {
    asking_since_.reset();
    if (freshness.is_within(kCurrentWithin, now) && now >= drawn_at_ + kRoundPeriod) draw();
    return {};
  }
  // A pause of this process is not the others' silence.
  if (!asking_since_ || now > asked_at_ + 2 * kRoundPeriod) {
    asking_since_ = now;
    for (Asked& asked : asked_) asked = {asked.url, asked.backup};
  }
  if (asking_since_ == now || now >= asked_at_ + kRoundPeriod) {
    asked_at_ = now;
    for (Asked& asked : asked_) ask(asked);
  }
  return verdict(now - asking_since_.value_or(now));
}

bool Evacuation::has_answers() const {
  return std::ranges::any_of(asked_,
                             [](const Asked& one) { return one.backup && one.is_steady.has_value(); });
}

std::vector<overload::Destination> Evacuation::verdict(Duration waited) const {
  const auto is_well_here = [](const Asked& one) { return !one.backup && one.is_steady == true; };
  if (waited < kTimeToClose && std::ranges::any_of(asked_, is_well_here)) return {};
  const bool is_isolated = waited >= kIsolatedAfter && !has_answers();
  std::vector<overload::Destination> backup_sites;
  for (const Asked& asked : asked_) {
    if (asked.backup && (is_isolated || asked.is_steady == true)) backup_sites.push_back(*asked.backup);
  }
  return backup_sites;
}

}  // namespace tidewave::edge
