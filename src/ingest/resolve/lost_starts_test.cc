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
  ++start_number;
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

// One process waits out an outage, and goes on. Its twin restarts in it, and loses all up to its segment 1.
TEST_F(LostStart, NoReceiverCanTellAPackagerThatWaitedOutAnOutageFromARestartInIt) {
  const Encoder fmp4{.rig = this, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n"};
  for (const char* content : {"own", "next"}) {
    channel = content;
    put("init.mp4", "init");
    broadcast({fmp4.holding("own")}, 0, 1);
    wait(1500ms);
    publisher.stand_still(13s);
    wait(600ms);
    EXPECT_EQ(fmp4.holding(content).push(1), 200);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/"own0", /*today=*/"own0 next1");
  channel = "own";
  EXPECT_EQ(listed(0), "own0 own1");
}

// One process is given its key beforehand. Its twin uploads a key and dies, and the next loses its own.
TEST_F(LostStart, NoReceiverCanTellAnEarlySampleAesKeyFromADeadProcesss) {
  const Encoder encrypted{.rig = this, .head = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n"};
  for (const std::string key : {"the run's own key", "a dead process's"}) {
    channel = key.substr(0, 1);
    put("k.key", key.substr(0, 16));
    wait(6500ms);
    encrypted.push(0);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/"", /*today=*/"v0");
  channel = "t";
  EXPECT_EQ(listed(0), "v0");
}

// One process stalls, and keeps its init segment at the discontinuity that follows. Its twin restarts, reads
// its playlist back, and loses its init segment.
TEST_F(LostStart, NoReceiverCanTellALateDiscontinuityFromARestartThatLostItsInitSegment) {
  const Encoder fmp4{.rig = this,
                     .head = "#EXT-X-MAP:URI=\"init.mp4\"\n",
                     .tags = {{0, "#EXT-X-DISCONTINUITY\n"}, {3, "#EXT-X-DISCONTINUITY\n"}}};
  for (const char* init : {"own", "dead"}) {
    channel = init;
    put("init.mp4", init);
    broadcast({fmp4}, 0, 3);
    wait(4s);
    const http::Response reply = await(fmp4.start_push(3));
    EXPECT_LT(reply.status, 300) << reply.body.view();
    wait(2s);
    fmp4.push(4);
    EXPECT_THAT(listed(0), testing::EndsWith("v2 | v3 v4"));
  }
  EXPECT_KNOWN_ISSUE("replacement-never-came", newest_init(0), /*wanted=*/testing::Ne("dead"),
                     /*today=*/"dead");
  channel = "own";
  EXPECT_EQ(newest_init(0), "own");
}

}  // namespace
}  // namespace tidewave::ingest
