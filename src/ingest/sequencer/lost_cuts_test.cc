// A variant whose input loses a key frame has one segment where its ladder has several.
#include <gmock/gmock.h>

#include "support/scripted_runs.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

class LostCuts : public testing::Test, public ScriptedRuns {};

TEST_F(LostCuts, DoNotEndLowering) {
  ASSERT_TRUE(command({"ceiling", {{"site", "north"}, {"bandwidth", "1"}}}));
  for (const double delay : {0.0, 0.05, 0.6}) {
    for (const int length : {4, 6}) {
      channel = fmt::format("match{}", world.elapsed() / 1s);
      play("main.1", 0,
           {{.name = "v0", .lengths = fmt::format("2*4 {} 2*{}", length, 6 - length / 2), .delay = 0.02},
            {.name = "v1", .lengths = "2*10", .delay = delay}});
      wait(8s + length * 1s + 700ms);
      EXPECT_THAT(listing("v0"), EndsWith(fmt::format("main.1:v1:{}", 6 + length))) << delay;
      finish();
      EXPECT_EQ(entries("v0").size(), 10U) << listing("v0");
      EXPECT_THAT(listing("v1", "north"), EndsWith("main.1:v0:16 main.1:v0:18")) << delay;
    }
  }
}

TEST_F(LostCuts, AreNotAssumedOfAVariantThatGoesOnWithLongerSegments) {
  play("main.1", 0, {{"v0", "2*4 4*4"}, {"v1", "2*12"}});
  finish();
  EXPECT_THAT(listing("v0"), EndsWith("main.1:v0:12 main.1:v0:16 main.1:v0:20"));
}

TEST_F(LostCuts, AreNotAssumedOfAVariantThatIsCutAtOtherTimes) {
  play("main.1", 0, {{"v0", "2*4 3*4"}, {"v1", "2*10"}});
  finish();
  EXPECT_THAT(listing("v0"), HasSubstr("main.1:v0:6 main.1:v0:8 main.1:v0:11"));
  EXPECT_THAT(refusals, IsEmpty());
}

}  // namespace
}  // namespace tidewave::ingest
