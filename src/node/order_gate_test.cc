#include "node/order_gate.h"

#include <gtest/gtest.h>

namespace tidewave::node {
namespace {

constexpr Instant kStart{1h};

SignedOrder order_with(std::int64_t ticket) {
  return {.incarnation = "this", .ticket = ticket, .waits_ms = 10'000};
}

TEST(OrderGate, AnOrderPassesOnceAndNeverAfterALaterOne) {
  OrderGate gate("this");
  const SignedOrder first = order_with(gate.issue_ticket(kStart));
  const SignedOrder second = order_with(gate.issue_ticket(kStart));
  const SignedOrder third = order_with(gate.issue_ticket(kStart));
  EXPECT_TRUE(gate.admit(second, kStart + 1s));
  EXPECT_FALSE(gate.admit(second, kStart + 1s));
  EXPECT_FALSE(gate.admit(first, kStart + 1s));
  EXPECT_TRUE(gate.admit(third, kStart + 1s));
}

TEST(OrderGate, AnOrderLapsesWhenItsCommandGivesUp) {
  OrderGate gate("this");
  const SignedOrder order = order_with(gate.issue_ticket(kStart));
  EXPECT_FALSE(gate.admit(order, kStart + 10s));
  EXPECT_EQ(gate.admit(order, kStart + 9s).value(), 1s);
}

TEST(OrderGate, AnOrderIsGoodForOneProcess) {
  OrderGate gate("next");
  EXPECT_FALSE(gate.admit(order_with(gate.issue_ticket(kStart)), kStart));
}

}  // namespace
}  // namespace tidewave::node
