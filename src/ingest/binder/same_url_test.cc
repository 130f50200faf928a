// A packager restarts under one named URL, and its requests overtake each other or change origin.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

class SameUrl : public testing::Test, public Rig {
 protected:
  std::shared_ptr<Reply> start_list(const Encoder& encoder, int number) {
    auto reply = start_put(encoder.path(), encoder.playlist(number), encoder.origin, encoder.label);
    wait(200ms);
    return reply;
  }

  Encoder with_init(Encoder encoder) {
    encoder.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
    return encoder;
  }

  void send_init(const Encoder& encoder) { put("init.mp4", encoder.content, encoder.origin, encoder.label); }

  std::string last_init() const {
    const timeline::Track& track = *event().tracks.at(0);
    return publisher.contents.at(track.at(track.next - 1).decoding->init.value_or(timeline::Object{}).digest);
  }

  const Encoder a{.rig = this, .content = "a", .label = "@main.1"};
  const Encoder b = a.holding("b");
};

TEST_F(SameUrl, AFirstPlaylistWaitsForTheSegmentThatItHasOvertaken) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  const auto reply = start_list(b, 0);
  EXPECT_EQ(reply->response.status, 0);
  b.upload(0);
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_F(SameUrl, AFirstPlaylistGetsNo200ForTheLastProcesssSegment) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  const http::Response reply = await(start_list(b, 0));
  EXPECT_EQ(reply.status, 202);
  EXPECT_THAT(reply.body.view(), HasSubstr("nothing shows that this sender uploaded it"));
  b.upload(0);
  EXPECT_TRUE(broadcast({b}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2");
}

TEST_F(SameUrl, AnEndMarkerAtAnotherOriginIsNoSecondCopy) {
  broadcast({a}, 0, 3);
  EXPECT_EQ(a.at(1).end(2), 200);
  for (int number = 0; number < 4; ++number) EXPECT_TRUE(broadcast({b.at(number % 3)}, number, number + 1));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2 b3");
}

TEST_F(SameUrl, ARetryAtAnotherOriginDoesNotHideTheNextRestart) {
  broadcast({a}, 0, 3);
  a.at(1).push(2);
  broadcast({a.at(1)}, 3, 5);
  EXPECT_TRUE(broadcast({b.at(1)}, 0, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1 b2");
}

TEST_F(SameUrl, TheFileOfAProcessThatListedNothingIsNotTakenForTheNextOnes) {
  a.upload(0);
  wait(2500ms);
  const auto reply = start_list(b.at(1), 0);
  b.at(2).upload(0);
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_TRUE(broadcast({b}, 1, 3));
  EXPECT_EQ(listed(0), "b0 b1 b2");
}

TEST_F(SameUrl, AFirstSegmentWaitsForTheInitSegmentThatItHasOvertaken) {
  for (const int first : {0, 100}) {
    channel = fmt::format("from{}", first);
    send_init(a);
    broadcast({with_init(a)}, 0, 3);
    wait(2500ms);
    Encoder next = with_init(b);
    next.first = first;
    next.upload(first);
    start_list(next, first);
    next_age = 300ms;
    send_init(b);
    wait(3s);
    EXPECT_EQ(listed(0), fmt::format("a0 a1 a2 | b{}", first));
    EXPECT_EQ(last_init(), "b") << first;
  }
}

// As through a proxy, each upload begins only after the one that has overtaken it.
TEST_F(SameUrl, EachProcessGetsItsOwnInitSegmentThoughItsRequestsComeLastFirst) {
  for (const OriginIndex origins : {1, 3}) {
    channel = fmt::format("by{}", origins);
    send_init(a);
    broadcast({with_init(a)}, 0, 3);
    for (const std::string life : {"b", "c", "d"}) {
      const Encoder next = with_init(a.holding(life));
      wait(2500ms);
      const auto reply = start_list(next, 0);
      next.at(1 % origins).upload(0);
      wait(150ms);
      send_init(next.at(2 % origins));
      EXPECT_EQ(await(reply).status, 200);
      EXPECT_EQ(last_init(), life);
    }
    EXPECT_TRUE(broadcast({with_init(a.holding("d"))}, 1, 3));
    EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | c0 | d0 d1 d2");
    EXPECT_EQ(last_init(), "d");
  }
}

TEST_F(SameUrl, AProcessThatStartedAtOnceDoesNotGetTheNextInitSegment) {
  send_init(a);
  broadcast({with_init(a)}, 0, 3);
  const Encoder next = with_init(a.holding("b"));
  wait(200ms);
  send_init(next);
  wait(2700ms);
  const auto reply = next.start_push(0);
  wait(150ms);
  send_init(a.holding("c"));
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
  EXPECT_EQ(last_init(), "b");
}

TEST_F(SameUrl, ALateFirstSegmentAndItsRetriedPlaylistAreNoRestart) {
  wait(2s);
  EXPECT_EQ(a.list(0), 202);
  wait(2s);
  EXPECT_EQ(a.push(0), 200);
  EXPECT_TRUE(broadcast({a}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

// Each waits for the other's reply, as when one process sends both.
TEST_F(SameUrl, ASenderThatJoinsInStepWithOtherBytesIsACopyThatDiffers) {
  broadcast({a}, 0, 3);
  for (int number = 3; number < 6; ++number) {
    EXPECT_TRUE(broadcast({a}, number, number + 1));
    EXPECT_EQ(b.at(1).push(number), 409);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
}

TEST_F(SameUrl, ASenderThatIsHalfASegmentBehindDoesNotBeginTheRunAgain) {
  broadcast({a}, 0, 4);
  for (int number = 3; number < 6; ++number) {
    wait(1200ms);
    b.at(1).start_push(number);
    wait(800ms);
    EXPECT_EQ(a.push(number + 1), 200);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6");
}

// One process sends the same, if its other rendition is a segment late.
TEST_F(SameUrl, TwoShortProcessesMayListNoRenditionInCommon) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  Encoder other = b.as("");
  other.name = "w";
  broadcast({a.as("")}, 0, 1);
  wait(2s);
  broadcast({other}, 0, 1);
  wait(10s);
  EXPECT_KNOWN_ISSUE("restart-unseen", listed(0), /*wanted=*/HasSubstr("| b0"), /*today=*/"a0");
}

TEST_F(SameUrl, TheInitSegmentOfAProcessThatListedNothingIsNotTakenForTheNextOnes) {
  send_init(a);
  wait(1s);
  send_init(b.at(1));
  wait(2s);
  b.upload(0);
  with_init(b).at(2).list(0);
  wait(4s);
  EXPECT_EQ(last_init(), "b");
}

}  // namespace
}  // namespace tidewave::ingest
