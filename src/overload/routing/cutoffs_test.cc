#include "overload/routing/cutoffs.h"

#include <gtest/gtest.h>

#include <array>

#include "overload/routing/places.h"

namespace tidewave::overload {
namespace {

// Two routers at one shield, and an edge of each of two sites at another.
class CutoffsOnTheirWay : public testing::Test {
 protected:
  CutoffsOnTheirWay() {
    north_.reconfigure(fleet_, "north");
    south_.reconfigure(fleet_, "south");
  }

  void run_for(Duration span, const std::vector<Cutoff>& first = {}, const std::vector<Cutoff>& second = {}) {
    const auto poll = [&](PlacesTable& child, PlacesTable& parent) {
      child.hear(parent.answer(child.ask(now_), now_), now_);
    };
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      routers_[0].report_cutoffs(first, now_);
      routers_[1].report_cutoffs(second, now_);
      north_.report({edge_id("n")}, now_);
      south_.report({edge_id("s")}, now_);
      for (PlacesTable* edge : {&north_, &south_}) poll(*edge, shields_[1]);
      for (PlacesTable& shield : shields_) poll(shield, origin_);
      for (PlacesTable& router : routers_) poll(router, shields_[0]);
    }
  }
  bool keeps_out(const PlacesTable& edge, const std::string& site, Duration arrived) const {
    return edge.cutoffs().keeps_out(site, 0, 0, WallTime(arrived), 1, now_);
  }

  Fleet fleet_{.edges = {{"n", {}, "north"}, {"s", {}, "south"}}};
  PlacesTable north_;
  PlacesTable south_;

 private:
  Instant now_{1h};
  PlacesTable origin_{fleet_};
  std::array<PlacesTable, 2> shields_{PlacesTable(fleet_), PlacesTable(fleet_)};
  std::array<PlacesTable, 2> routers_{PlacesTable(fleet_), PlacesTable(fleet_)};
};

TEST_F(CutoffsOnTheirWay, ReachOnlyTheEdgesThatTheyConcernAndLapse) {
  run_for(1s, {{.site = "north", .waiting = 5}});
  EXPECT_TRUE(keeps_out(north_, "north", 1s));
  EXPECT_TRUE(south_.cutoffs().is_empty());
  run_for(north_.lifetime() + 200ms);
  EXPECT_TRUE(north_.cutoffs().is_empty());
}

TEST_F(CutoffsOnTheirWay, LeaveNoGapWhileTheStrictestRoutersQueueMoves) {
  const std::vector<Cutoff> lenient{{.arrived_ms = 900'000, .waiting = 5}};
  for (std::uint64_t step = 0; step < 100; ++step) {
    run_for(100ms, lenient, {{.arrived_ms = 1000 * step, .waiting = 5}});
    EXPECT_TRUE(step < 5 || keeps_out(south_, "", std::chrono::seconds(step))) << step;
    EXPECT_TRUE(step < 15 || !keeps_out(south_, "", std::chrono::seconds(step) - 15s)) << step;
  }
}

}  // namespace
}  // namespace tidewave::overload
