#include "edge/serve/read_barrier.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <deque>

namespace tidewave::edge {
namespace {

const timeline::State& state_at(timeline::Position position) {
  static std::deque<timeline::State> states(1);
  while (states.size() <= position)
    states.push_back(states.back().apply(states.back().next_entry({}, {}, {})).value());
  return states[position];
}

Instant at(int milliseconds) {
  return Instant(std::chrono::milliseconds(milliseconds));
}

// The position served, or 0 if the request waits.
timeline::Position served(const ReadBarrier& barrier, int arrived) {
  return barrier.has_proof(at(arrived)) ? barrier.newest().position() : 0;
}

TEST(ReadBarrier, NeedsAProofFromAfterTheRequestArrived) {
  ReadBarrier barrier;
  barrier.add(state_at(1), at(1000));
  EXPECT_EQ(served(barrier, 1000), 1);
  EXPECT_EQ(served(barrier, 1001), 0);
}

TEST(ReadBarrier, ANewStateProvesNothingByItself) {
  ReadBarrier barrier;
  barrier.add(state_at(1), at(1000));
  barrier.add(state_at(2), at(1000));
  EXPECT_EQ(served(barrier, 1000), 2);
  EXPECT_EQ(served(barrier, 1001), 0);
}

TEST(ReadBarrier, ASlowParentTakesNothingBack) {
  ReadBarrier barrier;
  barrier.add(state_at(3), at(1000));
  barrier.add(state_at(2), at(900));
  EXPECT_EQ(served(barrier, 1000), 3);
}

// Position p is committed at 100p ms. Refreshes are honest but late, and reach four edges in any order.
// Edges restart.
RC_GTEST_PROP(ReadBarrier, NoEdgeServesLessThanAnyServedBeforeTheRequestArrived, ()) {
  std::array<ReadBarrier, 4> barriers;
  std::map<int, timeline::Position> highest_served{{0, 0}};  // Up to each time.
  for (int now = 1000; now < 5000; now += *rc::gen::inRange(1, 40)) {
    const int edge = *rc::gen::resize(100, rc::gen::inRange(0, 4));
    ReadBarrier& barrier = barriers.at(edge);
    if (*rc::gen::resize(100, rc::gen::inRange(0, 40)) == 0) barrier = {};
    if (*rc::gen::arbitrary<bool>()) {
      const int began = now - *rc::gen::resize(100, rc::gen::inRange(0, 700));
      barrier.add(state_at(*rc::gen::inRange(began, now + 1) / 100), at(began));
      continue;
    }
    const int arrived = now - *rc::gen::inRange(0, 400);
    const timeline::Position position = served(barrier, arrived);
    if (position != 0) {
      RC_ASSERT(position >= std::prev(highest_served.upper_bound(arrived))->second);
      const timeline::Position highest = std::max(position, highest_served.rbegin()->second);
      highest_served[now] = highest;
    }
  }
}

}  // namespace
}  // namespace tidewave::edge
