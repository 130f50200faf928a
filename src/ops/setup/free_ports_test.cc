#include "ops/setup/free_ports.h"

#include <gtest/gtest.h>

namespace tidewave::ops {
namespace {

TEST(FreePorts, AreSoughtOutsideTheMachinesEphemeralRange) {
  EXPECT_EQ(ports_to_search({32768, 61000}, 900), (PortRange{10100, 32768}));
  EXPECT_EQ(ports_to_search({16384, 65536}, 900), (PortRange{10100, 16384}));
  EXPECT_EQ(ports_to_search({1024, 61000}, 900), (PortRange{61000, 65536}));
  EXPECT_EQ(ports_to_search({1024, 65536}, 900), (PortRange{10100, 65536}));
}

}  // namespace
}  // namespace tidewave::ops
