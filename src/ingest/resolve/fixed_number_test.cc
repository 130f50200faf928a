// An encoder that restarts, but keeps the number in its URL. journal/ingest-lost-starts.md has the cases.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;
using testing::Ne;

class FixedNumber : public testing::Test, public Rig {
 protected:
  void put_master() {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n", 0,
        v.label);
  }
  std::string newest_init(timeline::TrackId track = 0) const {
    return publisher.contents.at(
        event().tracks[track]->newest().decoding->init.value_or(timeline::Object{}).digest);
  }

  const Encoder v{.rig = this, .label = "@main.1"};
  const Encoder w{.rig = this, .name = "w", .label = v.label};
  const Encoder fmp4{.rig = this, .head = "#EXT-X-MAP:URI=\"init.mp4\"\n", .label = v.label};
};

// The segments' numbers come from a clock, so no name has two contents.
TEST_F(FixedNumber, ANewListAfterAPauseNeedsItsInitSegmentAgain) {
  put("init.mp4", "x", 0, v.label);
  broadcast({fmp4}, 0, 3);
  wait(6s);
  Encoder next = fmp4;
  next.first = 12;
  broadcast({next}, 12, 15);
  EXPECT_EQ(next.list(14), 412);
  EXPECT_EQ(listed(0), "v0 v1 v2");
  put("init.mp4", "x", 0, v.label);
  wait(3s);
  EXPECT_EQ(listed(0), "v0 v1 v2 | v12 v13 v14");
}

TEST_F(FixedNumber, NumbersThatBeginAgainAreRefusedWithTheCauseAndTheCure) {
  Encoder before = v;
  before.first = 1400;
  broadcast({before}, 1400, 1408);
  broadcast({v}, 0, 2);
  const http::Response reply = await(v.start_push(2));
  EXPECT_EQ(reply.status, 409);
  const auto says_why = testing::AllOf(HasSubstr("have gone back"), HasSubstr("tidewave push"));
  EXPECT_THAT(reply.body.view(), says_why);
  NodeStatus status;
  gateways[0]->add_problems(status);
  EXPECT_THAT(status.problems, testing::Contains(testing::AllOf(
                                   testing::Field(&Problem::text, says_why),
                                   testing::Field(&Problem::severity, Problem::Severity::kCritical))));
  EXPECT_TRUE(broadcast({v.restarted("b")}, 0, 2));
  EXPECT_THAT(listed(0), testing::EndsWith("v1407 | b0 b1"));
}

// One process sends its init segment, and waits for its input. Its twin dies, and the next loses its own.
TEST_F(FixedNumber, NoReceiverCanTellAnEarlyInitSegmentFromADeadProcesss) {
  for (const char* init : {"own", "dead"}) {
    channel = init;
    put("init.mp4", init, 0, v.label);
    wait(6s);
    EXPECT_EQ(fmp4.push(0), 200);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", newest_init(), /*wanted=*/Ne("dead"), /*today=*/"dead");
  channel = "own";
  EXPECT_EQ(newest_init(), "own");
}

// One process uploads v's first segment, and stalls. Its twin dies, and the next one's is held up.
TEST_F(FixedNumber, NoReceiverCanTellAStallAfterAFirstSegmentFromARestart) {
  for (const char* content : {"own", "dead"}) {
    channel = content;
    put_master();
    v.holding(content).upload(0);
    wait(3600ms);
    EXPECT_EQ(v.list(0), 200);
    EXPECT_EQ(w.push(0), 200);
    EXPECT_TRUE(broadcast({v, w}, 1, 2));
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/testing::Not(HasSubstr("dead")),
                     /*today=*/"dead0 v1");
  channel = "own";
  EXPECT_EQ(listed(0), "own0 v1");
}

// While the origin is away, one process pauses and loses two segments. Its twin restarts, and loses four.
TEST_F(FixedNumber, NoReceiverCanTellAPauseFromARestartThatLostItsBeginning) {
  for (const char* init : {"own", "dead"}) {
    channel = init;
    put("init.mp4", init, 0, v.label);
    broadcast({fmp4}, 0, 2);
    wait(12s);
    broadcast({fmp4}, 4, 7);
    EXPECT_THAT(listed(0), HasSubstr("v4 v5 v6"));
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", newest_init(), /*wanted=*/Ne("dead"), /*today=*/"dead");
  channel = "own";
  EXPECT_EQ(newest_init(), "own");
}

// One process has had no replies, and retries its first playlists and an init segment. Its twin restarts, and
// loses its segments. No name has two contents.
TEST_F(FixedNumber, NoReceiverCanTellRetriesFromARestartThatSuppliesWhatWasLost) {
  for (const char* init : {"own", "next"}) {
    channel = init;
    put_master();
    broadcast({w}, 0, 1);
    fmp4.upload(0);
    broadcast({w}, 1, 2);
    wait(2500ms);
    put("init.mp4", init, 0, v.label);
    start_put(w.path(), w.playlist(0), 0, w.label);
    EXPECT_EQ(fmp4.list(0), 200);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", newest_init(1), /*wanted=*/Ne("next"), /*today=*/"next");
  channel = "own";
  EXPECT_EQ(newest_init(1), "own");
}

// One process retries its init segment within the 2.5 s of clause 6. Its twin dies, and the next sends one.
TEST_F(FixedNumber, NoReceiverCanTellALateInitSegmentFromARestarts) {
  for (const char* init : {"own", "next"}) {
    channel = init;
    const auto reply = fmp4.start_push(0);
    wait(1500ms);
    put("init.mp4", init, 0, v.label);
    EXPECT_EQ(await(reply).status, 200);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", newest_init(), /*wanted=*/Ne("next"), /*today=*/"next");
  channel = "own";
  EXPECT_EQ(newest_init(), "own");
}

// One process sends its playlists again, as none has had 200. Its twin restarts, and loses all its segments.
TEST_F(FixedNumber, NoReceiverCanTellPlaylistsThatAreRetriedFromARestartThatLostItsSegments) {
  int status = 0;
  for (const char* history : {"retries", "restarts"}) {
    channel = history;
    EXPECT_EQ(v.list(0), 202);
    wait(2s);
    EXPECT_EQ(v.list(1), 202);
    wait(1400ms);
    next_age = 3400ms;
    v.upload(0);
    v.upload(1);
    wait(4s);
    next_age = 3400ms;
    v.upload(2);
    wait(1s);
    for (const int number : {0, 1, 2}) {
      wait(2s);
      status = v.list(number);
    }
    EXPECT_EQ(listed(0), "v0 v1 v2");
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", status, /*wanted=*/Ne(200), /*today=*/200);
}

// One process stalls, and goes on at the numbers that its clock gives, with w ahead of v. Its twin restarts.
TEST_F(FixedNumber, NoReceiverCanTellARenditionThatComesBackFromARestartThatAnotherHasJoined) {
  for (const char* history : {"stalls", "restarts"}) {
    channel = history;
    put_master();
    const auto from = [](Encoder encoder, int second) {
      encoder.first = 1'800'000'000 + second;
      encoder.tags[encoder.first] = fmt::format("#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:0{}Z", second);
      return encoder;
    };
    broadcast({from(v, 1)}, 1'800'000'001, 1'800'000'002);
    wait(4s);
    broadcast({from(w, 7)}, 1'800'000'007, 1'800'000'009);
    from(v, 7).upload(1'800'000'007);
    EXPECT_EQ(from(v, 7).push(1'800'000'008), 200);
  }
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/HasSubstr("|"),
                     /*today=*/"v1800000001 gap gap v1800000007 v1800000008");
  channel = "stalls";
  EXPECT_EQ(listed(0), "v1800000001 gap gap v1800000007 v1800000008");
}

}  // namespace
}  // namespace tidewave::ingest
