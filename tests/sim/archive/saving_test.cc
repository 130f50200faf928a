// What a master tells `tidewave save` of events that have expired whole.
#include "edge/serve/event_choice.h"
#include "sim/archive/rig.h"

namespace tidewave::sim {
namespace {

// The parameter is the break between two events. After the longer ones, the channel has had none for a while.
class Saving : public ArchiveRig, public testing::WithParamInterface<int> {
 protected:
  bool is_told(std::string_view note, int from_second) {
    const http::Response master =
        get("edge-0", fmt::format("/live/match/master.m3u8?start={}&end={}&all_variants=1",
                                  kKickOff + from_second, kKickOff + 9000));
    EXPECT_EQ(master.status, 200);
    return master.body.view().find(std::string(note) + '\n') != std::string_view::npos;
  }
  bool lacks_an_event_from(int second) { return is_told(edge::kExpiredEvent, second); }

  // The first is dated from 0 to 200 s.
  void publish_two_events(int segments_apart) {
    tree.edit_origin = [](origin::Settings& settings) {
      settings.ingest.defaults.rewind_window = 40s;
      settings.ingest.defaults.retention = 100s;
    };
    start();
    publish(100, true);
    EXPECT_FALSE(lacks_an_event_from(-5000));
    world.run_for(GetParam() * 1s);
    restart_packager(segments_apart);
    publish(10, true);
  }
};

TEST_P(Saving, LearnsOfAnEventThatHasExpiredWhole) {
  publish_two_events(100);
  EXPECT_EQ(lacks_an_event_from(0), GetParam() > 100);
  world.run_for(70s);
  EXPECT_TRUE(lacks_an_event_from(0));
  // It learns that from a snapshot too.
  restart("edge-0");
  EXPECT_TRUE(lacks_an_event_from(0));
  EXPECT_TRUE(lacks_an_event_from(199));
  EXPECT_FALSE(lacks_an_event_from(200));
}

// To a channel that began again, so recent an event looks like another channel's.
TEST_P(Saving, LearnsOfAnEventThatTodaysRetentionWouldHaveKept) {
  publish_two_events(10);
  world.run_for(70s);
  EXPECT_TRUE(lacks_an_event_from(119));
  EXPECT_TRUE(lacks_an_event_from(150));
  EXPECT_TRUE(
      is_told(fmt::format("{}{}.000 {}.000", edge::kSafeRange, kKickOff + 200, kKickOff + 9000), 150));
  EXPECT_FALSE(lacks_an_event_from(200));
}

INSTANTIATE_TEST_SUITE_P(, Saving, testing::Values(80, 200, 2000), testing::PrintToStringParamName());

}  // namespace
}  // namespace tidewave::sim
