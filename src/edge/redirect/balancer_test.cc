#include "edge/redirect/balancer.h"

#include <gtest/gtest.h>

namespace tidewave::edge {
namespace {

class Reporting : public testing::Test {
 protected:
  Reporting() {
    balancer_.reconfigure(
        {.name = "edge", .site = "site", .directory = std::make_shared<const overload::Directory>()});
    places_.reconfigure({.edges = {{.name = "edge", .site = "site"}}}, "site");
  }

  // What the edge tells the others when its controller sees this much room.
  std::uint32_t report(std::size_t free, Duration later = 100ms) {
    now_ += later;
    balancer_.report({.free = free}, places_, now_);
    return places_.ask(now_).heard.at(0).edges.at(0).free;
  }

  void receive(int newcomers, bool admits) {
    for (int i = 0; i < newcomers; ++i) {
      balancer_.note_arrival();
      if (!admits) balancer_.note_turned_away(true);
    }
  }

  Balancer balancer_;
  overload::PlacesTable places_;
  Instant now_{100s};
};

TEST_F(Reporting, RoomCountsInFullWhileThoseWhoComeForItGetIt) {
  receive(500, true);
  EXPECT_EQ(report(1000), 1000);
}

TEST_F(Reporting, RoomCountsForLessForAWhileAfterItWasPromisedInVain) {
  EXPECT_EQ(report(1000), 1000);
  receive(50, true);
  receive(450, false);
  EXPECT_EQ(report(0), 0);
  EXPECT_LT(report(1000), 200);
  EXPECT_EQ(report(1000, 30s), 1000);
}

}  // namespace
}  // namespace tidewave::edge
