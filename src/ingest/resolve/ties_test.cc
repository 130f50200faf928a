// Renditions that join, and numbers that are used twice. tests/packager/ties_test.cc has whole broadcasts.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

constexpr const char* kTwoVariants =
    "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n";

TEST(Ties, ALateRenditionOfARunThatIsHeldUpJoinsItWhenItGoesOn) {
  Rig rig;
  const Encoder v{.rig = &rig, .window = 6};
  const Encoder w{.rig = &rig, .name = "w", .window = 6};
  rig.put("master.m3u8", kTwoVariants);
  broadcast({v}, 0, 3);
  rig.wait(4500ms);
  w.start_push(0);
  rig.wait(1s);
  EXPECT_EQ(v.push(3), 200);
  for (const int number : {1, 2, 3}) w.push(number);
  EXPECT_EQ(rig.listed(0), "v0 v1 v2 v3");
  EXPECT_TRUE(rig.listed(1).ends_with("w3")) << rig.listed(1);
  EXPECT_EQ(rig.listed(1).find('|'), std::string::npos);
}

// A playlist's file is lost. Both come again 2.4 s later, from the same process or from its successor, and
// clause 6 lets the file take that long.
TEST(Ties, ANumberThatIsUsedTwiceLooksLikeARetry) {
  const auto play = [](const std::string& sender) {
    Rig rig;
    const Encoder v{.rig = &rig, .label = "@main.1"};
    const Encoder w{.rig = &rig, .name = "w", .content = sender, .label = "@main.1"};
    rig.put("master.m3u8", kTwoVariants, 0, "@main.1");
    broadcast({v}, 0, 1);
    w.list(0);
    rig.wait(2400ms);
    w.push(0);
    return rig.listed(0) + " beside " + rig.listed(1);
  };
  EXPECT_EQ(play("same"), "v0 beside same0");
  EXPECT_KNOWN_ISSUE("restart-unseen", play("next"), /*wanted=*/"v0 beside v0 | next0",
                     /*today=*/"v0 beside next0");
}

// One process has sent its first playlist since long before it got through. Or that was a dead process's
// under the same number, whose segment never came. 202 is true for both: it is published, but perhaps
// not as this sender uploaded it.
TEST(Ties, ADeadProcesssPlaylistUnderTheSameNumberLooksLikeAFirstAttempt) {
  Rig rig;
  const Encoder v{.rig = &rig, .label = "@main.1"};
  rig.wait(10s);
  broadcast({v}, 0, 1);
  rig.wait(1s);
  rig.next_age = 10s;
  EXPECT_EQ(v.list(0), 202);
  EXPECT_EQ(rig.listed(0), "v0");
}

}  // namespace
}  // namespace tidewave::ingest
