#include "cache/replication/parent_choice.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace tidewave::cache {
namespace {

constexpr std::size_t kPolledShields = 2;
// An edge is live as soon as it can reach one shield, and then has 4 s to list and fetch a segment. So
// however long a search has failed, it passes every shield in this time.
constexpr Duration kSlowestLap = 2500ms;
// An edge that loses its parents just as a held segment is released has under 2 s left to list it.
constexpr Duration kQuickLap = 500ms;
// The time that the warm shields get first. An edge that starts has no viewers, and needs handshakes and a
// snapshot.
constexpr Duration kWarmSearch = 1s;
constexpr Duration kFirstWarmSearch = 3s;
// For the handshakes of all edges that start at once. The first lap makes up for it.
constexpr Duration kFirstPatience = 500ms;
// In shields a tick. One parent is enough to be served, so the search for a second takes its time.
constexpr double kLeisurelyPace = 0.1;
// This often an edge that had to move tries its own two shields again, so that the load evens out.
constexpr std::uint64_t kTicksBetweenVisits = 20;

// The time that a neighbour gets to notice that it is a relay, and to hear from a shield.
constexpr Duration kTrial = 400ms;
constexpr Duration kBetweenRetrials = 800ms;
constexpr Duration kSilence = 4 * kRefreshInterval;

}  // namespace

ShieldChoice::ShieldChoice(std::size_t warm, std::size_t near, bool is_starting)
    : warm_(warm), near_(near), is_starting_(is_starting), warm_search_left_(kFirstWarmSearch) {}

bool ShieldChoice::awaits(const KnownParents& shields, const KnownParent& shield) const {
  return is_starting_ && has_stand_in(shields) &&
         std::ranges::any_of(shields | std::views::take(kPolledShields),
                             [&](const auto& own) { return own.get() == &shield; });
}

bool ShieldChoice::has_stand_in(const KnownParents& shields) const {
  return near_ >= kPolledShields && near_ < shields.size();
}

void ShieldChoice::rest(std::size_t shields) {
  is_starting_ = uses_stand_in_ = false;
  search_at_ = 0;
  ticks_ = 0;
  own_answered_.reset();
  search_range(shields, true);
  search_pace(shields, true);
}

std::vector<KnownParent*> ShieldChoice::choose(const KnownParents& shields, bool served_by_neighbour,
                                               bool leaves_search_to_others, Instant now) {
  const std::size_t places = std::min(kPolledShields, shields.size());
  std::vector<KnownParent*> chosen;
  const auto add = [&](std::size_t index) {
    KnownParent* shield = shields[index % shields.size()].get();
    if (std::ranges::find(chosen, shield) == chosen.end()) chosen.push_back(shield);
  };
  for (std::size_t i = 0; i < shields.size() && chosen.size() < places; ++i) {
    const bool is_relieved = uses_stand_in_ && i == near_ && !chosen.empty();
    if (shields[i]->useful(now) && !shields[i]->slow && !is_relieved) add(i);
  }
  for (std::size_t i = 0; i < shields.size() && chosen.empty(); ++i) {
    if (shields[i]->useful(now)) add(i);
  }
  const Duration since_start = now - started_.emplace(started_.value_or(now));
  is_starting_ &= chosen.empty() && !served_by_neighbour && since_start < kSlowestLap;
  const bool own_failed =
      std::all_of(shields.begin(), shields.begin() + places, std::mem_fn(&KnownParent::has_failed));
  const bool tries_stand_in = is_starting_ && (own_failed || since_start >= kRefreshInterval) &&
                              has_stand_in(shields) && !shields[near_]->has_failed;
  uses_stand_in_ = tries_stand_in || (uses_stand_in_ && shields[near_]->useful(now));
  if (uses_stand_in_ && since_start >= kFirstWarmSearch) {
    // Its region's shields are not just starting, then, and the second parent may be as far.
    uses_stand_in_ = false;
    if (chosen == std::vector{shields[near_].get()}) search_at_ = static_cast<double>(near_ + 1);
  }
  // Only its own shields' answers show that the origins are at fault, and not its way to the shields.
  const auto answers = [now](const auto& shield) { return shield->link.answering(now); };
  if (!own_answered_ || std::all_of(shields.begin(), shields.begin() + places, answers)) own_answered_ = now;
  const bool stays = leaves_search_to_others && now - *own_answered_ < kTrial;
  if (stays) search_at_ = 0;
  const bool served = stays || served_by_neighbour || !chosen.empty();
  const std::size_t range = search_range(shields.size(), served);
  const double sprint_left = sprint_left_;
  double pace = search_pace(shields.size(), served);
  // A slow shield lapses between its answers, and each lapse would begin another sprint.
  if (!chosen.empty() && chosen.front()->slow) sprint_left_ = sprint_left;
  if (is_starting_ && since_start < kFirstPatience) {
    if (!own_failed || tries_stand_in) pace = 0;
  } else if (is_starting_ && !served) {
    pace *= to_seconds(kSlowestLap) / to_seconds(kSlowestLap - kFirstPatience);
  }
  if (chosen.size() < places) {
    const std::size_t width = std::clamp(static_cast<std::size_t>(std::ceil(pace)), places, range);
    for (auto i = static_cast<std::size_t>(search_at_); chosen.size() < width; ++i) add(i % range);
    search_at_ += pace;
  }
  if (tries_stand_in) add(near_);
  if (++ticks_ % kTicksBetweenVisits == 0) {
    for (std::size_t home = 0; home < places; ++home) add(home);
  }
  return chosen;
}

std::size_t ShieldChoice::search_range(std::size_t shields, bool served) {
  const bool was_warm = warm_search_left_ > 0s;
  warm_search_left_ = std::max<Duration>(warm_search_left_ - kRefreshInterval, served ? kWarmSearch : 0s);
  if (warm_search_left_ > 0s) return warm_;
  if (was_warm && warm_ < shields) {
    search_at_ = static_cast<double>(warm_);
    sprint_left_ = static_cast<double>(shields - warm_);
  }
  return shields;
}

// After the last parent is lost, the first pass over the shields is quick. Later ones are
// slower, since the shields may be silent because they are too busy.
double ShieldChoice::search_pace(std::size_t shields, bool served) {
  const auto lap = static_cast<double>(shields);
  if (served) {
    sprint_left_ = lap + kPolledShields;
    return kLeisurelyPace;
  }
  const double steady = std::max(kLeisurelyPace, lap / (kSlowestLap / kRefreshInterval));
  if (sprint_left_ <= 0) return steady;
  const double sprint = std::max<double>(kPolledShields, lap / (kQuickLap / kRefreshInterval));
  sprint_left_ -= sprint;
  return sprint;
}

NeighbourChoice NeighbourChoice::of(const KnownParents& ahead, Instant now) {
  NeighbourChoice choice;
  const auto is_heard = [now](const auto& one) { return one->link.answered_at() > now - kSilence; };
  const auto was_heard = [](const auto& one) { return one->link.answered_at() > Instant::min(); };
  const bool hears_nobody = std::ranges::none_of(ahead, is_heard) && std::ranges::any_of(ahead, was_heard);
  for (const auto& neighbour : ahead) {
    std::optional<Instant>& called_at = neighbour->called_at;
    if (!hears_nobody) called_at.reset();
    if (!choice.is_relay()) {
      neighbour->trial_until.reset();
      if (!hears_nobody || called_at) continue;
      called_at = now;
      choice.retried.push_back(neighbour.get());
      continue;
    }
    if (!neighbour->trial_until) neighbour->trial_until = called_at.value_or(now) + kTrial;
    if (neighbour->useful(now) || now < *neighbour->trial_until) {
      choice.followed.push_back(neighbour.get());
    } else if (now >= neighbour->retry_at) {
      neighbour->retry_at = now + kBetweenRetrials;
      choice.retried.push_back(neighbour.get());
    }
  }
  return choice;
}

}  // namespace tidewave::cache
