#include "edge/read_barrier.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

namespace tidewave::edge {
namespace {

constexpr Duration kDelta = 300ms;

// The state at each position. They all hold one channel, so that the barrier knows its delta.
const timeline::State& state_at(timeline::Position position) {
  static std::deque<timeline::State> states(1);
  while (states.size() <= position) {
    std::vector<timeline::Change> changes;
    if (states.size() == 1) changes.push_back({"match", timeline::OpenEvent{{.delta = kDelta}}});
    states.push_back(states.back().apply(states.back().next_entry({}, {}, changes)).value());
  }
  return states[position];
}

Instant at(int milliseconds) {
  return Instant(std::chrono::milliseconds(milliseconds));
}

// The position served, of a playlist that changes at every `period`-th position, or 0 if the request waits.
timeline::Position served(ReadBarrier& barrier, int arrived, int now, timeline::Position period = 1,
                          Locality locality = Locality::kNoHome) {
  const auto version_of = [&](const timeline::State& state) {
    return std::optional(state.position() / period);
  };
  const timeline::State* state = barrier.pass(kDelta, at(arrived), at(now), version_of, locality);
  return state == nullptr ? 0 : state->position();
}

TEST(ReadBarrier, ServesAVersionOnlyOnceItHasSettled) {
  HomeTimeline home(at(0));
  ReadBarrier barrier(home);
  barrier.add(state_at(1), at(990), at(1000));
  EXPECT_EQ(served(barrier, 1000, 1359), 0);
  EXPECT_EQ(barrier.next_settling(at(1100)), at(1240));  // Under the short bound.
  EXPECT_EQ(barrier.next_settling(at(1240)), at(1360));
  EXPECT_EQ(served(barrier, 1000, 1360), 1);
}

TEST(ReadBarrier, NeedsARefreshThatBeganLateEnough) {
  HomeTimeline home(at(0));
  ReadBarrier barrier(home);
  barrier.add(state_at(1), at(0), at(10));
  barrier.add(state_at(1), at(1000), at(1200));
  EXPECT_EQ(served(barrier, 1300, 1300), 1);
  EXPECT_EQ(served(barrier, 1301, 1301), 0);
}

TEST(ReadBarrier, AChangeToAnotherPlaylistHoldsNothingUp) {
  HomeTimeline home(at(0));
  ReadBarrier barrier(home);
  barrier.add(state_at(2), at(0), at(10));
  barrier.add(state_at(3), at(1000), at(1010));
  EXPECT_EQ(served(barrier, 1100, 1100), 0);
  EXPECT_EQ(served(barrier, 1100, 1100, 2), 2);
}

TEST(ReadBarrier, ATimelineThatNeverRestsStarvesNoRequest) {
  HomeTimeline home(at(0));
  ReadBarrier barrier(home);
  for (int step = 1; step <= 9; ++step) barrier.add(state_at(step), at(50 * step - 400), at(50 * step));
  EXPECT_EQ(served(barrier, 0, 459), 0);
  EXPECT_EQ(served(barrier, 0, 460), 2);
}

// Position p is committed at 100p ms. Refreshes are honest but late, and reach three edges in any order.
// The session may have a home, the first edge, which has two loops, lists what it likes, and restarts.
RC_GTEST_PROP(ReadBarrier, NoEdgeServesLessThanAnyServedBeforeTheRequestArrived, (bool has_home)) {
  HomeTimeline elsewhere(at(0));
  std::optional<HomeTimeline> home(at(0));
  std::array<std::optional<ReadBarrier>, 4> barriers{ReadBarrier(*home), ReadBarrier(*home),
                                                     ReadBarrier(elsewhere), ReadBarrier(elsewhere)};
  int started = 0;
  std::map<int, timeline::Position> highest_served{{0, 0}};  // Up to each time.
  for (int now = 1000; now < 5000; now += *rc::gen::inRange(1, 40)) {
    if (*rc::gen::resize(100, rc::gen::inRange(0, 20)) == 0) {
      home.emplace(at(started = now));
      for (const int loop : {0, 1}) barriers.at(loop).emplace(*home);
    }
    const int loop = *rc::gen::resize(100, rc::gen::inRange(0, 4));
    ReadBarrier& barrier = barriers.at(loop).value();
    if (*rc::gen::arbitrary<bool>()) {
      const int began = now - *rc::gen::resize(100, rc::gen::inRange(0, 700));
      barrier.add(state_at(*rc::gen::inRange(began, now + 1) / 100), at(began), at(now));
      if (loop == 0 && *rc::gen::arbitrary<bool>()) home->raise_to(barrier.newest());
      continue;
    }
    const int arrived = std::max(now - *rc::gen::inRange(0, 400), loop < 2 ? started : 0);
    const Locality locality = !has_home ? Locality::kNoHome : loop < 2 ? Locality::kAtHome : Locality::kAway;
    if (const timeline::Position position = served(barrier, arrived, now, 1, locality); position != 0) {
      RC_ASSERT(position >= std::prev(highest_served.upper_bound(arrived))->second);
      const timeline::Position highest = std::max(position, highest_served.rbegin()->second);
      highest_served[now] = highest;
    }
  }
}

}  // namespace
}  // namespace tidewave::edge
