// `retention` and `rewind_window` are raised when no playlist is left to carry them.
#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class RaisedWindows : public testing::Test, public Trio {
 protected:
  void broadcast(Duration retention) {
    settings.ingest.defaults = {.live_window = 6s, .rewind_window = 10s, .retention = retention};
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 30s, 2s), 1h);
  }

  void set(Duration retention, Duration rewind_window = 10s) {
    settings.ingest.defaults.retention = retention;
    settings.ingest.defaults.rewind_window = rewind_window;
    for (std::size_t at = 0; at < kOrigins; ++at) ASSERT_TRUE(origin(at).reconfigure(fleet, settings));
  }

  void end_event() {
    origin(0).command({"end", {{"channel", "match"}}}, [](const auto& done) { EXPECT_TRUE(done); });
    world.run_for(1s);
  }

  const timeline::Channel* channel() { return origin(0).state().channel("match"); }
};

TEST_F(RaisedWindows, CountAfterTheLastUpload) {
  broadcast(30s);
  set(1h, 20s);
  end_event();
  world.run_for(2min);
  ASSERT_TRUE(has_full_copies(0));
  EXPECT_EQ(channel()->newest().policy.rewind_window, 20s);
  EXPECT_EQ(channel()->newest().policy.retention, 1h) << "edges need it to serve replays without the origins";
}

TEST_F(RaisedWindows, ARetentionCountsLongAfterTheEndAndOutlastsItsSetting) {
  broadcast(70min);
  end_event();
  world.run_for(69min);
  set(80min);
  world.run_for(10s);
  set(30s);
  world.run_for(15min);
  EXPECT_TRUE(has_full_copies(0));
  world.run_for(5min);
  EXPECT_EQ(channel(), nullptr);
}

}  // namespace
}  // namespace tidewave::origin
