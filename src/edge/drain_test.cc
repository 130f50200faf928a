// A drained edge keeps its port open for whoever may still come, and knows no other address.
#include "edge/edge_fixture.h"

namespace tidewave::edge {
namespace {

class Drain : public EdgeFixture {
 protected:
  void list_as(const overload::EdgeListing& self) {
    reconfigure([&](Configuration& configuration) {
      configuration.directory =
          std::make_shared<const overload::Directory>(overload::Directory{{"north", {{}, {self}}}});
    });
  }

  double figure_of(const std::string& name) { return here().edge->status().figures[name]; }

  Duration time_to_close() {
    const Instant began = shield_host.now();
    world.run_until([&] { return here().close_reason == CloseReason::kDrained; }, 2min);
    return shield_host.now() - began;
  }
};

TEST_F(Drain, APlayerCountsFromTheMomentOfItsMaster) {
  list_as({.name = "a", .host = "a", .on_this_machine = true});
  EXPECT_EQ(figure_of("depended_on"), 0);
  join();
  command("drain");
  EXPECT_EQ(figure_of("depended_on"), 1);
  EXPECT_LT(time_to_close(), 5s);
}

TEST_F(Drain, ThePortOutlastsTheFreePlacesThatRoutersHaveHeardOf) {
  list_as({.name = "a", .url = "http://a.example"});
  shield.places.reconfigure(fleet, "");
  command("drain");
  EXPECT_EQ(figure_of("expects_newcomers"), 1);
  const Duration open_for = time_to_close();
  EXPECT_GT(open_for, shield.places.lifetime());
  EXPECT_LT(open_for, 3s);
  EXPECT_EQ(figure_of("expects_newcomers"), 0);
}

TEST_F(Drain, AnEdgeWithOnlyItsSitesNameClosesAtOnce) {
  list_as({.name = "a"});
  command("drain");
  EXPECT_LT(time_to_close(), 500ms);
}

}  // namespace
}  // namespace tidewave::edge
