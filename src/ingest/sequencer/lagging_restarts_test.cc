// A rendition that lags behind the others does so again after a restart.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

class LagAtARestart : public testing::Test, public ScriptedRuns {
 protected:
  LagAtARestart() { has_media = true; }

  // It is killed after 40 s, when the rendition that lags has yet to send its last segments.
  void play_first_run(const std::string& name, double lag) {
    play("main.1", 0,
         {{"v1", "2*20"},
          {.name = name, .lengths = fmt::format("2*{}", static_cast<int>(40 - lag) / 2), .delay = lag}});
  }
};

TEST_F(LagAtARestart, SoundThatIsStillInFlightComesBeforeTheRestarts) {
  play("main.1", 0, {{"v1", "2*4"}, {.name = "a", .lengths = "1*8", .held = {7.9, 9.5}}});
  play("main.2", 8.2, {{"v1", "2*2"}, {"a", "1*4"}});
  finish();
  EXPECT_THAT(listing("a"), HasSubstr("main.1:a:7 | main.2:a:8.2"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(LagAtARestart, SoundThatNeverComesHoldsTheRestartsUpForUnderASecond) {
  play("main.1", 0, {{"v1", "2*4"}, {"a", "1*7"}});
  play("main.2", 8.2, {{"v1", "2*2"}, {"a", "1*4"}});
  wait(9200ms + 600ms);
  EXPECT_THAT(listing("a"), EndsWith("main.1:a:6 gap | main.2:a:8.2"));
}

TEST_F(LagAtARestart, CostsNoSegment) {
  for (const std::string name : {"v2", "a"}) {
    for (const double lag : {1, 3, 5, 9, 15, 25}) {
      channel = fmt::format("{}-{}", name, lag);
      SCOPED_TRACE(channel);
      play_first_run(name, lag);
      play("main.2", 41, {{"v1", "2*30"}, {.name = name, .lengths = "2*30", .delay = lag}});
      finish();
      std::string all = "|";
      for (int start = 41; start < 101; start += 2) all += fmt::format(" main.2:{}:{}", name, start);
      EXPECT_THAT(listing(name), EndsWith(all));
      EXPECT_THAT(std::exchange(refusals, {}), IsEmpty());
    }
  }
}

TEST_F(LagAtARestart, IsNotHiddenByAnEncoderThatFlushes) {
  play("main.1", 0, {{"v1", "2*20"}, {.name = "v2", .lengths = "2*20", .delay = 5, .held = {35, 40.1}}});
  play("main.2", 41, {{"v1", "2*8"}, {.name = "v2", .lengths = "2*8", .delay = 5}});
  finish();
  EXPECT_THAT(listing("v2"), HasSubstr("main.1:v2:38 | main.2:v2:41 main.2:v2:43"));
  EXPECT_THAT(refusals, IsEmpty());
}

TEST_F(LagAtARestart, IsAwaitedNoLongerThanItWasBefore) {
  for (const int lag : {0, 5}) {
    channel = fmt::format("lag-{}", lag);
    play_first_run("v2", lag);
    play("main.2", 41, {{"v1", "2*15"}, {"v2", "2", 28}});
    wait(45'600ms + lag * 1s);
    EXPECT_THAT(listing("v2"), HasSubstr("| main.2:v1:41")) << channel;
    finish();
  }
}

TEST_F(LagAtARestart, IsNotAwaitedOfAVariantThatIsDropped) {
  play_first_run("v2", 9);
  play("main.2", 41, {{"v1", "2*15"}});
  wait(45'600ms);
  EXPECT_THAT(listing("v2"), HasSubstr("| main.2:v1:41"));
}

}  // namespace
}  // namespace tidewave::ingest
