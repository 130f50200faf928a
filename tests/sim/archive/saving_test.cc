// What a master tells `tidewave save` of events that have expired whole.
#include "edge/serve/event_choice.h"
#include "sim/archive/rig.h"

namespace tidewave::sim {
namespace {

// The parameter is the break between two events. After the longer one, the channel has had none for a while.
class Saving : public ArchiveRig, public testing::WithParamInterface<int> {
 protected:
  bool lacks_an_event_from(int second) {
    const http::Response master =
        get("edge-0", fmt::format("/live/match/master.m3u8?start={}&end={}&all_variants=1", kKickOff + second,
                                  kKickOff + 9000));
    EXPECT_EQ(master.status, 200);
    return master.body.view().find(edge::kExpiredEvent) != std::string_view::npos;
  }
};

TEST_P(Saving, LearnsOfAnEventThatHasExpiredWhole) {
  tree.edit_origin = [](origin::Settings& settings) {
    settings.ingest.defaults.rewind_window = 40s;
    settings.ingest.defaults.retention = 100s;
  };
  start();
  publish(100, true);
  world.run_for(GetParam() * 1s);
  restart_packager(100);
  publish(10, true);
  EXPECT_EQ(lacks_an_event_from(0), GetParam() > 100);
  world.run_for(70s);
  EXPECT_TRUE(lacks_an_event_from(0));
  // It learns that from a snapshot too.
  restart("edge-0");
  EXPECT_TRUE(lacks_an_event_from(0));
  EXPECT_TRUE(lacks_an_event_from(199));
  EXPECT_FALSE(lacks_an_event_from(200));
}

INSTANTIATE_TEST_SUITE_P(, Saving, testing::Values(80, 200), testing::PrintToStringParamName());

}  // namespace
}  // namespace tidewave::sim
