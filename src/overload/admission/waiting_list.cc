#include "overload/admission/waiting_list.h"

#include <algorithm>
#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cmath>
#include <tuple>
#include <utility>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

constexpr Duration kSoonestReturn = 2s;
constexpr Duration kLatestReturn = 30s;
// A client adds up to a second of its own, and needs a connection.
constexpr Duration kLatenessAllowed = 3s;
// Waiters are called back as if the list moved twice as fast as it lately has, and by this many a second at
// least.
constexpr double kLeastPace = 100;
constexpr std::size_t kMostSpent = 1'000'000;

using Rank = std::tuple<int, WallTime, std::uint64_t>;

Rank rank_in_line(const Waiter& waiter) {
  return {-waiter.tier, waiter.arrived, waiter.id};
}

struct Listed {
  std::uint64_t id;
  Rank rank;
  std::uint64_t client;
  Instant until;

  std::pair<std::uint64_t, Rank> client_and_rank() const { return {client, rank}; }
};

}  // namespace

struct WaitingList::Line {
  using All = boost::multi_index_container<
      Listed, boost::multi_index::indexed_by<
                  boost::multi_index::hashed_unique<boost::multi_index::key<&Listed::id>>,
                  boost::multi_index::ranked_non_unique<boost::multi_index::key<&Listed::rank>>,
                  boost::multi_index::ranked_non_unique<boost::multi_index::key<&Listed::client_and_rank>>,
                  boost::multi_index::ordered_non_unique<boost::multi_index::key<&Listed::until>>>>;

  AreaVacancy vacancy;  // When a newcomer of its area last asked.
  Waiter latest;
  All by_id;
  All::nth_index<1>::type& by_rank = by_id.get<1>();
  All::nth_index<2>::type& by_client = by_id.get<2>();
  All::nth_index<3>::type& by_end = by_id.get<3>();
};

WaitingList::WaitingList() = default;
WaitingList::~WaitingList() = default;

// It ends once the places are gone, so a full fleet's refusals do not each visit every area.
bool WaitingList::yield_to_other_areas(const Waiter& waiter, Vacancy& common, double times) const {
  bool has_rivals = false;
  std::optional<std::uint64_t> area;
  Vacancy own;
  for (const auto& [name, line] : lines_) {
    if (common.room_for(waiter.reserve) == 0) break;
    if (name.first == waiter.area || line->vacancy.is_confined) continue;
    if (std::exchange(area, name.first) != name.first) {
      own = {};
      own.add(line->vacancy.own, times);
    }
    const auto ahead = static_cast<double>(line->by_rank.lower_bound_rank(rank_in_line(waiter)));
    const double rivals = own.take(name.second, ahead);
    common.take(name.second, rivals);
    has_rivals |= rivals > 0;
  }
  return has_rivals;
}

// Those who fit into their channel's reserve, or their area's own sites, compete with nobody else.
bool WaitingList::is_behind(const Waiter& waiter, const AreaVacancy& of_area, Instant now, double times) {
  const std::lock_guard lock(mutex_);
  expire(now);
  Vacancy vacancy;
  vacancy.add(of_area.common, times);
  const bool has_yielded = yield_to_other_areas(waiter, vacancy, times);
  vacancy.add(of_area.own, times);
  double rivals = 0;  // For the open places.
  double ahead_in_line = 0;
  for (auto each = lines_.lower_bound({waiter.area, 0});
       each != lines_.end() && each->first.first == waiter.area; ++each) {
    each->second->vacancy = of_area;
    const ChannelMark reserve = each->first.second;
    const auto ahead = static_cast<double>(each->second->by_rank.lower_bound_rank(rank_in_line(waiter)));
    rivals += std::max(0.0, ahead - vacancy.held_for(reserve));
    if (reserve == waiter.reserve) ahead_in_line = ahead;
  }
  if (ahead_in_line < vacancy.held_for(waiter.reserve)) return false;
  return (has_yielded || rivals + ahead_in_line > 0) && rivals >= vacancy.open;
}

std::optional<std::size_t> WaitingList::list(const Waiter& waiter, Instant until) {
  std::unique_ptr<Line>& made = lines_[{waiter.area, waiter.reserve}];
  if (!made) made = std::make_unique<Line>();
  Line& line = *made;
  line.latest = waiter;
  const Listed entry{waiter.id, rank_in_line(waiter), waiter.client, until};
  if (const auto known = line.by_id.find(waiter.id); known != line.by_id.end()) {
    line.by_id.replace(known, entry);
    return line.by_rank.lower_bound_rank(entry.rank);
  }
  // Past a limit, the last one makes way for one who is ahead of it.
  const auto make_way = [&](auto& index, auto end) {
    if (end == index.begin() || std::prev(end)->rank < entry.rank) return false;
    index.erase(std::prev(end));
    --size_;
    return true;
  };
  const auto end_of_client = line.by_client.lower_bound(std::pair(waiter.client, Rank(1, {}, 0)));
  const std::size_t of_client =
      line.by_client.rank(end_of_client) -
      line.by_client.lower_bound_rank(std::pair(waiter.client, Rank(-kHighestTier - 1, {}, 0)));
  if (of_client >= kMostOfOneClient && !make_way(line.by_client, end_of_client)) return std::nullopt;
  if (size_ >= kMostListed && !make_way(line.by_rank, line.by_rank.end())) return std::nullopt;
  ++size_;
  return line.by_rank.rank(line.by_rank.insert(entry).first);
}

Duration WaitingList::defer(const Waiter& waiter, Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  const auto line = lines_.find({waiter.area, waiter.reserve});
  const auto ahead = static_cast<double>(
      line == lines_.end() ? 0 : line->second->by_rank.lower_bound_rank(rank_in_line(waiter)));
  const double pace = std::max(kLeastPace, 2 * served_ / to_seconds(kTrendWindow));
  const Duration wait = std::min<Duration>(
      kLatestReturn, std::chrono::floor<std::chrono::seconds>(kSoonestReturn + from_seconds(ahead / pace)));
  return list(waiter, now + wait + kLatenessAllowed) ? wait : kLatestReturn;
}

bool WaitingList::hold(const Waiter& waiter, Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  return list(waiter, now + kLongestSilence + kRecent).has_value();
}

void WaitingList::serve(const Waiter& waiter, bool is_elsewhere, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto line = lines_.find({waiter.area, waiter.reserve});
  if (line == lines_.end()) return;
  auto& by_id = line->second->by_id;
  const auto known = by_id.find(waiter.id);
  if (known == by_id.end()) return;
  ++served_;
  if (is_elsewhere) {
    by_id.modify(known, [&](Listed& entry) { entry.until = now + kLoadWindow; });
  } else {
    by_id.erase(known);
    --size_;
  }
}

void WaitingList::spend(std::uint64_t id, std::uint32_t issue, Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  std::uint32_t& latest = spent_[0][id];
  latest = std::max(latest, issue);
}

bool WaitingList::is_spent(std::uint64_t id, std::uint32_t issue, Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  return std::ranges::any_of(spent_, [&](const auto& spent) {
    const auto found = spent.find(id);
    return found != spent.end() && issue <= found->second;
  });
}

void WaitingList::expire(Instant now) {
  if (now < expired_at_ + kTick) return;
  served_ *= fading(now - std::exchange(expired_at_, now), kTrendWindow);
  std::erase_if(lines_, [&](const auto& each) {
    auto& by_end = each.second->by_end;
    const std::size_t before = by_end.size();
    by_end.erase(by_end.begin(), by_end.upper_bound(now));
    size_ -= before - by_end.size();
    return by_end.empty();
  });
  if (now < spent_since_ + kTicketLifetime && spent_[0].size() < kMostSpent) return;
  spent_since_ = now;
  spent_[1] = std::exchange(spent_[0], {});
}

std::vector<Waiter> WaitingList::one_of_each_line(Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  std::vector<Waiter> waiters;
  waiters.reserve(lines_.size());
  for (const auto& [name, line] : lines_) waiters.push_back(line->latest);
  return waiters;
}

std::array<std::size_t, kHighestTier + 1> WaitingList::count(Instant now) {
  const std::lock_guard lock(mutex_);
  expire(now);
  std::array<std::size_t, kHighestTier + 1> counts{};
  for (const auto& [name, line] : lines_) {
    const auto from = [&, &by_rank = line->by_rank](int tier) {
      return by_rank.lower_bound_rank(Rank(-tier, WallTime::min(), 0));
    };
    for (int tier = 0; tier <= kHighestTier; ++tier) counts.at(tier) += from(tier - 1) - from(tier);
  }
  return counts;
}

}  // namespace tidewave::overload
