// A restart with no new number, whose beginning a fault has lost or held up.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

class LostStart : public testing::Test, public Rig {
 protected:
  std::string newest_init(timeline::TrackId track) const {
    const auto init = event().tracks[track]->newest().decoding->init;
    return publisher.contents.at(init.value_or(timeline::Object{}).digest);
  }

  const Encoder a{.rig = this, .content = "a"};
  const Encoder b = a.holding("b");
};

// The packager waits for each reply, and tries the next origin after 1.25 s.
TEST_F(LostStart, TheTimeThatOriginsTookOverAFirstSegmentDoesNotMakeItADeadProcesss) {
  broadcast({a}, 0, 3);
  wait(2200ms);
  publisher.store_time = 1400ms;
  start_put("v0.ts", "b0", 0);
  wait(1250ms);
  publisher.store_time = 1s;
  EXPECT_EQ(put("v0.ts", "b0", 1), 200);
  publisher.store_time = 1ms;
  wait(1250ms);
  EXPECT_EQ(b.list(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_F(LostStart, ARenditionThatHasKeptRetryingItsFirstSegmentJoinsItsRun) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  const Encoder w{.rig = this, .name = "w"};
  broadcast({a}, 0, 1);
  w.upload(0);
  for (const OriginIndex origin : {1, 2}) {
    wait(1250ms);
    w.at(origin).upload(0);
  }
  EXPECT_EQ(w.at(2).list(0), 200);
  EXPECT_EQ(event().tracks.size(), 2U);
}

// One process pauses, and replaces only v's init segment at a discontinuity. Its twin restarts, reads its
// playlists back and replaces both, but the network loses w's.
TEST_F(LostStart, NoReceiverCanTellALostInitSegmentFromOneThatWasKept) {
  for (const bool restarts : {false, true}) {
    channel = restarts ? "restarts" : "pauses";
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n", 0,
        "@main.1");
    std::vector<Encoder> both;
    for (const std::string name : {"v", "w"}) {
      put(name + ".mp4", "old " + name, 0, "@main.1");
      both.push_back({.rig = this,
                      .name = name,
                      .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name),
                      .tags = {{3, "#EXT-X-DISCONTINUITY\n"}},
                      .label = "@main.1"});
    }
    broadcast(both, 0, 3);
    wait(5s);
    put("v.mp4", "new v", 0, "@main.1");
    EXPECT_TRUE(broadcast(both, 3, 5));
    EXPECT_EQ(newest_init(0), "new v");
  }
  EXPECT_KNOWN_ISSUE("replacement-never-came", newest_init(1), /*wanted=*/testing::Ne("old w"),
                     /*today=*/"old w");
  channel = "pauses";
  EXPECT_EQ(listed(1), "w0 w1 w2 | w3 w4");
  EXPECT_EQ(newest_init(1), "old w");
}

// One process stalls before w's playlist, and then sends all of its first segments again. Its twin restarts
// under the same number, and makes the same bytes.
TEST_F(LostStart, NoReceiverCanTellARetryOfAllRenditionsFromARestartUnderTheSameNumber) {
  const Encoder v = a.as("@main.1");
  const Encoder w{.rig = this, .name = "w", .label = v.label};
  for (const char* history : {"retries", "restarts"}) {
    channel = history;
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n", 0,
        v.label);
    broadcast({v}, 0, 1);
    w.upload(0);
    wait(4s);
    for (const Encoder& encoder : {v, w}) {
      encoder.upload(0);
      EXPECT_EQ(encoder.end(0), 200);
    }
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/"a0 | a0", /*today=*/"a0");
  channel = "retries";
  EXPECT_EQ(listed(0), "a0");
  EXPECT_EQ(listed(1), "w0");
}

// One process retries a first segment within the 2.5 s that the contract allows. Its twin dies before that
// upload, and its successor has the same number.
TEST_F(LostStart, NoReceiverCanTellALateFirstSegmentFromARestartsUnderTheSameNumber) {
  for (const char* content : {"own", "next"}) {
    channel = content;
    EXPECT_EQ(a.as("@main.1").list(0), 202);
    wait(2400ms);
    a.as("@main.1").holding(content).upload(0);
    wait(10ms);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/"", /*today=*/"next0");
  channel = "own";
  EXPECT_EQ(listed(0), "own0");
}

}  // namespace
}  // namespace tidewave::ingest
