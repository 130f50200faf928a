#include "edge/redirect/reachability.h"

#include <algorithm>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr Duration kAskAgainAfter = 3s;
constexpr Duration kAskAgainAfterFailure = 1s;
// Longer than players take between reloads.
constexpr Duration kHostWatchedFor = 30s;
// Before a match every edge is idle, and each question costs a handshake.
constexpr Duration kBetweenQuestions = 5ms;
constexpr std::int64_t kMostQuestionsAtOnce = 200;

}  // namespace

bool Reachability::has_failed(const std::string& site, const overload::EdgePlaces& edge) {
  const auto way =
      edge.condition == overload::Condition::kUnvisited ? dispatcher_.way_to(site, edge.id) : std::nullopt;
  if (!way) return false;
  const std::string url = url_of(*way);
  if (asks_ == Asks::kWhereViewersWereSent && !names_.contains(url)) return false;
  Name& name = names_[url];
  name.needed_at = filtered_at_;
  return name.has_failed;
}

bool Reachability::is_host(const Name& name) const {
  return filtered_at_ < name.hosted_at + kHostWatchedFor;
}

std::map<std::string, Instant> Reachability::answering_hosts() const {
  std::map<std::string, Instant> hosts;
  for (const auto& [url, name] : names_) {
    if (is_host(name) && !name.has_failed) hosts.emplace(url, name.answered_at);
  }
  return hosts;
}

// So that playing viewers are offered to the others.
void Reachability::withhold_failed_hosts(overload::Places& places) const {
  const auto is_failed_host = [&](const auto& name) {
    return is_host(name.second) && name.second.has_failed;
  };
  if (std::ranges::none_of(names_, is_failed_host)) return;
  for (overload::SitePlaces& site : places) {
    const auto fails = [&](overload::EdgeId id) {
      const auto way = dispatcher_.way_to(site.site, id);
      const auto name = way ? names_.find(url_of(*way)) : names_.end();
      return name != names_.end() && is_failed_host(*name);
    };
    if (fails(0)) site.spare = 0;
    for (overload::EdgePlaces& edge : site.edges) {
      if (fails(edge.id)) site.spare -= std::min<std::uint64_t>(site.spare, std::exchange(edge.spare, 0));
    }
  }
}

overload::Places Reachability::filter(overload::Places places) {
  filtered_at_ = loop_.now();
  withhold_failed_hosts(places);
  overload::Places reachable = places;
  for (overload::SitePlaces& site : reachable) {
    const overload::EdgeId any = site.edges.empty() ? 0 : site.edges.front().id;
    std::erase_if(site.edges, [&](const overload::EdgePlaces& edge) {
      if (!has_failed(site.site, edge)) return false;
      site.free -= std::min<std::uint64_t>(site.free, edge.free);
      site.spare -= std::min<std::uint64_t>(site.spare, edge.spare);
      return true;
    });
    // The site lives, and these may be only a sample of its edges.
    if (site.edges.empty()) site.edges.push_back({any});
  }

  std::erase_if(names_, [&](const auto& name) {
    return name.second.needed_at != filtered_at_ && !is_host(name.second);
  });
  unreachable_.clear();
  for (const auto& [url, name] : names_) {
    if (name.has_failed) unreachable_.push_back(url);
  }
  ask_those_due();
  const bool reaches_room = std::ranges::any_of(reachable, &overload::SitePlaces::free);
  reaches_no_room_ = !reaches_room && std::ranges::any_of(places, &overload::SitePlaces::free);
  return reaches_room ? std::move(reachable) : std::move(places);
}

// An edge that has just lost its viewers has never been asked, and so comes first.
void Reachability::ask_those_due() {
  const Instant now = loop_.now();
  std::vector<decltype(names_)::value_type*> due;
  for (auto& entry : names_) {
    const Name& name = entry.second;
    const bool matters = asks_ == Asks::kEveryEdge || name.is_in_use || name.has_failed || is_host(name);
    if (matters && !name.call && name.due <= now) due.push_back(&entry);
  }
  const std::int64_t count =
      std::min({std::ssize(due), (now - asked_at_) / kBetweenQuestions, kMostQuestionsAtOnce});
  if (count > 0) asked_at_ = now;
  std::ranges::partial_sort(due, due.begin() + count, {},
                            [](const auto* entry) { return entry->second.due; });
  for (auto* entry : std::span(due).first(count)) {
    Name& name = entry->second;
    name.is_in_use = false;
    name.call =
        ask_if_steady(loop_, network_, entry->first, keys_, [this, &name](std::optional<bool> answer) {
          name.has_failed = !answer.has_value();
          if (answer) name.answered_at = loop_.now();
          name.due = loop_.now() + (name.has_failed ? kAskAgainAfterFailure : kAskAgainAfter);
          name.call.reset();
        });
  }
}

}  // namespace tidewave::edge
