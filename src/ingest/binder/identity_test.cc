// Requests of two processes at one URL are never taken for one's, where anything tells them apart.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// The parameter is the URL's label.
class Identity : public testing::TestWithParam<std::string>, public Rig {
 protected:
  // Gives the reply to the last copy of the playlist.
  std::shared_ptr<Reply> push_copies(const Encoder& encoder, int number, OriginIndex copies) {
    std::shared_ptr<Reply> reply;
    for (OriginIndex origin = 0; origin < kOrigins; ++origin) {
      if (origin < copies) reply = encoder.at(origin).start_push(number);
      wait(10ms);
    }
    return reply;
  }

  const Encoder a{.rig = this, .content = "a", .window = 5, .label = GetParam()};
  const Encoder b = a.holding("b");
  const Encoder w{.rig = this, .name = "w", .window = 5, .label = GetParam()};
};

TEST_P(Identity, ASecondEncoderIsRefusedWheneverItStarts) {
  for (const OriginIndex copies : {1, 3}) {
    for (Duration offset = 200ms; offset < 6s; offset += 300ms) {
      if (offset % 2s == 0s) continue;
      channel = fmt::format("by{}at{}", copies, offset / 1ms);
      const int behind = static_cast<int>(offset / 2s);
      std::vector<std::shared_ptr<Reply>> first, second;
      for (int number = 0; number < 8; ++number) {
        if (number > behind) second.push_back(push_copies(b, number - behind - 1, copies));
        wait(2s - offset % 2s - 30ms);
        first.push_back(push_copies(a, number, copies));
        wait(offset % 2s - 30ms);
      }
      EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5 a6 a7") << channel;
      for (const auto& reply : first) EXPECT_EQ(await(reply).status, 200) << channel;
      for (const auto& reply : second) EXPECT_EQ(await(reply).status, 409) << channel;
    }
  }
}

TEST_P(Identity, SoIsOneThatTakesTheNumberThatIsDueFromTheClock) {
  Encoder first = a;
  Encoder second = b;
  first.first = 1'800'000'000;
  second.first = first.first + 1;
  std::shared_ptr<Reply> reply;
  for (int index = 0; index < 3; ++index) {
    wait(1s);
    EXPECT_EQ(first.push(first.first + index), 200);
    wait(1s);
    reply = second.start_push(second.first + index);
  }
  EXPECT_EQ(await(reply).status, 409);
  EXPECT_EQ(listed(0), "a1800000000 a1800000001 a1800000002");
}

// Shaka Packager and ffmpeg's dash muxer upload their init segments as they start.
TEST_P(Identity, ASecondEncoderThatStartsWithinTheFirstSegmentDoesNotLendItsInitSegment) {
  Encoder first = a;
  Encoder second = b;
  first.head = second.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  for (const Duration offset : {400ms, 900ms, 1700ms}) {
    channel = fmt::format("at{}", offset / 1ms);
    start_put("init.mp4", "first", 0, GetParam());
    wait(offset);
    start_put("init.mp4", "second", 0, GetParam());
    for (int number = 0; number < 4; ++number) {
      wait(2s - offset);
      first.start_push(number);
      wait(offset);
      second.start_push(number);
    }
    ASSERT_EQ(listed(0), "a0 a1 a2 a3") << channel;
    for (Number number = 0; number < 4; ++number) {
      const auto init = event().tracks[0]->at(number).decoding->init.value_or(timeline::Object{});
      EXPECT_EQ(init.digest, Digest::of("first")) << channel;
    }
  }
}

// The segment is large, and its connection was open before, so nothing shows when its upload began.
TEST_P(Identity, ASegmentIsNotListedWithAKeyThatWasSentAfterItsPlaylist) {
  Encoder sealed = a;
  sealed.head = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n";
  const auto connection = start_put("k.key", "own", 0, GetParam());
  wait(2s);
  sealed.list(0);
  wait(20ms);
  put("k.key", "next", 0, GetParam());
  wait(20ms);
  next_connection = connection;
  start_put("v0.ts", "a0", 0, GetParam());
  wait(1s);
  EXPECT_EQ(listed(0), "");
  EXPECT_EQ(sealed.push(1), 409);
}

// Two encoders with the same numbers, in step. In one history the first is the quicker with number 3, and in
// the other the second. The origins get the same requests, so they list the wrong one in either.
TEST_P(Identity, NoReceiverCanTellEncodersThatAreInStep) {
  std::vector<std::string> listings;
  for (const bool first_is_quicker : {true, false}) {
    channel = first_is_quicker ? "first" : "second";
    broadcast({a}, 0, 3);
    const Encoder first = a.holding(first_is_quicker ? "x" : "y");
    const Encoder second = b.holding(first_is_quicker ? "y" : "x");
    wait(1980ms);
    (first_is_quicker ? first : second).start_push(3);
    wait(40ms);
    EXPECT_EQ((first_is_quicker ? second : first).push(3), 409);
    listings.push_back(listed(0));
  }
  EXPECT_THAT(listings, testing::Each("a0 a1 a2 x3"));
}

// A copy that lags uploads number 0, and lists it. In its twin that playlist is lost, the copy diverges, and
// its next playlist has the same text and overtakes its file. The reply is due before they differ.
TEST_P(Identity, NoReceiverCanTellThatAPlaylistHasOvertakenACopyThatDiverges) {
  for (const bool diverges : {false, true}) {
    channel = diverges ? "diverges" : "lags";
    for (int number = 0; number < 2; ++number) {
      wait(2s);
      push_copies(a, number, 2);
    }
    EXPECT_EQ(a.at(2).push(0), 200);
    if (diverges) b.at(2).upload(0);
    wait(1s);
    EXPECT_EQ(listed(0), "a0 a1");
  }
}

INSTANTIATE_TEST_SUITE_P(, Identity, testing::Values("@main.1", "@main", ""));

using IdentityWithNoNumber = Identity;

// The first process dies before one rendition has sent anything.
TEST_P(IdentityWithNoNumber, ARestartAfterOneSegmentKeepsAFirstSegmentThatItsPlaylistOvertakes) {
  for (const Duration down : {100ms, 300ms, 700ms, 1500ms}) {
    channel = fmt::format("down{}", down / 1ms);
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n", 0,
        GetParam());
    broadcast({a, w}, 0, 3);
    broadcast({b}, 0, 1);
    wait(2s + down);
    const Encoder c = a.holding("c");
    const Encoder x = w.holding("x");
    EXPECT_EQ(x.list(0), 202) << channel;
    x.upload(0);
    EXPECT_EQ(c.push(0), 200) << channel;
    EXPECT_TRUE(broadcast({c, x}, 1, 3)) << channel;
    EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | c0 c1 c2");
    EXPECT_EQ(listed(1), "w0 w1 w2 | b0 | x0 x1 x2");
  }
}

TEST_P(IdentityWithNoNumber, APlaylistIsNotRefusedForAFileThatAnotherRenditionShowsToBeADeadProcesss) {
  for (const Encoder& encoder : {a, w}) encoder.upload(0);
  wait(2300ms);
  const Encoder x = w.holding("x");
  EXPECT_EQ(b.push(0), 200);
  EXPECT_EQ(x.list(0), 202);
  x.upload(0);
  EXPECT_EQ(listed(1), "x0");
}

// As from Shaka Packager, when it joins its input in the middle of a segment.
TEST_P(IdentityWithNoNumber, AShortFirstSegmentDoesNotMakeJitterARestart) {
  std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n";
  put("init.mp4", "x", 0, GetParam());
  for (int number = 0; number < 3; ++number) {
    wait(number == 0 ? 400ms : 2500ms);
    put(fmt::format("{}.m4s", number), fmt::format("a{}", number), 0, GetParam());
    playlist += fmt::format("#EXTINF:{},\n{}.m4s\n", number == 0 ? 0.4 : 2, number);
    EXPECT_EQ(put("v.m3u8", playlist, 0, GetParam()), 200) << number;
  }
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

TEST_P(IdentityWithNoNumber, NorDoesItMakeTheOtherRenditionsFirstSegmentOne) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"en.m3u8\"\n#EXT-X-STREAM-INF:"
      "BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n",
      0, GetParam());
  std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
  for (int number = 0; number < 4; ++number) {
    wait(400ms);
    put(fmt::format("{}.aac", number), fmt::format("en{}", number), 0, GetParam());
    playlist += fmt::format("#EXTINF:{},\n{}.aac\n", number == 0 ? 0.4 : 2, number);
    start_put("en.m3u8", playlist, 0, GetParam());
    wait(1600ms);
    a.start_push(number);
  }
  wait(400ms);
  EXPECT_EQ(listed(0), "en0 en1 en2 en3");
  EXPECT_EQ(listed(1), "a0 a1 a2 a3");
}

// Each of two processes gets only one rendition's first playlist through.
TEST_P(IdentityWithNoNumber, ARenditionThatNothingTiesToTheRunIsRefused) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n", 0,
      GetParam());
  broadcast({a}, 0, 1);
  wait(2400ms);
  const http::Response reply = await(w.start_push(0));
  EXPECT_EQ(reply.status, 409);
  EXPECT_THAT(std::string(reply.body.view()), testing::HasSubstr("number each start"));
  EXPECT_EQ(event().tracks.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(, IdentityWithNoNumber, testing::Values("@main", ""));

}  // namespace
}  // namespace tidewave::ingest
