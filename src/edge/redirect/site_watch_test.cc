// When an edge that cannot refresh closes its port.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

using Closing = EdgeFixture;

TEST_F(Closing, AnEdgeThatHearsNoNodeAtAllClosesItsPort) {
  for (sim::Host* other : {&shield_host, &edges[1]->host, &edges[2]->host})
    world.cut_both_ways(here().host, *other);
  world.run_for(3200ms);
  EXPECT_EQ(here().close_reason, CloseReason::kCutOff);
  world.heal();
  world.run_for(6s);
  EXPECT_EQ(here().close_reason, CloseReason::kNone);
}

TEST_F(Closing, DeadNeighboursDoNotKeepACutOffEdgeOpen) {
  edges[2]->host.pause();
  world.cut_both_ways(here().host, shield_host);
  world.run_for(3200ms);
  EXPECT_EQ(here().close_reason, CloseReason::kCutOff);
}

TEST_F(Closing, EdgesThatAreAllStaleKeepHoldingThoughOneIsDead) {
  edges[2]->host.pause();
  shield_host.pause();
  for (int tick = 0; tick < 200; ++tick) {
    world.run_for(kTick);
    for (const auto& edge : edges) ASSERT_EQ(edge->close_reason, CloseReason::kNone);
  }
}

}  // namespace
}  // namespace tidewave::edge
