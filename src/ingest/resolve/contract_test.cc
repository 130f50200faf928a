// What the contract refuses is refused visibly, and the origins' own delays count against nobody.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::HasSubstr;

// The parameter is the URL's label.
class Contract : public testing::TestWithParam<std::string>, public Rig {
 protected:
  std::string problems() const {
    NodeStatus status;
    gateways[0]->add_problems(status);
    std::string all;
    for (const Problem& problem : status.problems) all += problem.text + '\n';
    return all;
  }

  const Encoder a{.rig = this, .content = "a", .window = 5, .label = GetParam()};
  const std::string map = "#EXT-X-MAP:URI=\"init1800000000.mp4\"\n";
};

// As GStreamer's hlssink does in its last playlist.
TEST_P(Contract, AWindowMaySlideThoughItsMediaSequenceDoesNotRise) {
  broadcast({a}, 0, 3);
  wait(2s);
  a.upload(3);
  const PackagerPlaylist slid{
      .next = 3, .head = date_tag(2s), .file = [&](int number) { return a.segment_path(number + 1); }};
  EXPECT_EQ(put(a.path(), slid.text() + "#EXT-X-ENDLIST\n", 0, GetParam()), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3");
}

TEST_P(Contract, UploadsThatNoPlaylistListsShowInTheStatusUntilOneDoes) {
  for (int number = 0; number < 18; ++number) {
    wait(2s);
    a.upload(number);
    EXPECT_EQ(problems().empty(), number < 15) << number;
  }
  EXPECT_THAT(problems(),
              HasSubstr(fmt::format("match{}: no playlist lists its last uploads (18, from {} on)",
                                    GetParam(), a.segment_path(0))));
  EXPECT_EQ(a.list(17), 200);
  EXPECT_EQ(problems(), "");
}

TEST_P(Contract, ADeadEncodersLastFileRaisesNoAlarm) {
  broadcast({a}, 0, 5);
  a.upload(5);
  wait(1min);
  EXPECT_EQ(problems(), "");
}

TEST_P(Contract, ARestartBehindAProxyGoesOnAir) {
  const auto pass = [&](std::string_view label, std::string_view path, std::string body) {
    return await(send(http::Method::kPut, fmt::format("/ingest/{}{}/{}", channel, label, path),
                      std::move(body), 0, {{"Via", "proxy"}}));
  };
  http::Response reply;
  for (const char* content : {"a", "b"}) {
    const Encoder process = a.restarted(content);
    for (int number = 0; number < 3; ++number) {
      wait(2s);
      pass(process.label, process.segment_path(number), process.body(number));
      reply = pass(process.label, process.path(), process.playlist(number));
    }
  }
  EXPECT_EQ(reply.status, 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2");
}

// The packager sends one request at a time, so its pauses are longer than its life.
TEST_P(Contract, ASlowStoreOrAnOutageCostsAYoungRunNothing) {
  Encoder mp4 = a;
  mp4.head = map;
  put("init1800000000.mp4", "x", 0, GetParam());
  publisher.store_time = 4s;
  EXPECT_TRUE(broadcast({mp4}, 0, 2));
  publisher.store_time = 1ms;
  publisher.stand_still(20s);
  EXPECT_TRUE(broadcast({mp4}, 2, 4));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3");
}

TEST_P(Contract, NorDoesAnOriginThatItHadToGiveUp) {
  Encoder mp4 = a;
  mp4.head = map;
  put("init1800000000.mp4", "x", 0, GetParam());
  broadcast({mp4}, 0, 1);
  wait(5s);
  EXPECT_TRUE(broadcast({mp4.at(1)}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

TEST(NextProcess, DoesNotJoinTheLastWithARenditionThatThatNeverListed) {
  Rig rig;
  const Encoder v{.rig = &rig, .content = "a"};
  const Encoder w{.rig = &rig, .name = "w"};
  broadcast({v}, 0, 2);
  rig.wait(1s);
  ++rig.start_number;
  broadcast({w, v.holding("b")}, 0, 2);
  EXPECT_EQ(rig.listed(0), "a0 a1 | b0 b1");
  EXPECT_EQ(rig.listed(1), "w0 w1");
}

TEST(NextProcess, NorWithALateCopyOfSuchARendition) {
  Rig rig;
  const Encoder v{.rig = &rig, .content = "a"};
  const Encoder w{.rig = &rig, .name = "w"};
  const Encoder b = v.holding("b");
  broadcast({v, v.at(1), v.at(2)}, 0, 1);
  ++rig.start_number;
  for (int number = 0; number < 3; ++number) {
    rig.wait(1900ms);
    for (const Encoder& each : {b, b.at(1), b.at(2), w, w.at(1)}) each.start_push(number);
    rig.wait(100ms);
    w.at(2).start_push(number);
  }
  rig.wait(1s);
  EXPECT_EQ(rig.listed(0), "a0 | b0 b1 b2");
  EXPECT_EQ(rig.listed(1), "w0 w1 w2");
}

TEST(UniqueRun, NeverBeginsAgainThoughItsRetriesComeAtThePaceOfABroadcast) {
  for (const char* vouched : {"unique", ""}) {
    Rig rig;
    const Encoder v;
    for (const int number : {0, 1, 2, 0, 1}) {
      rig.wait(2s);
      for (const auto& [path, body] :
           {std::pair{v.segment_path(number), v.body(number)}, {v.path(), v.playlist(number)}})
        rig.await(rig.send(http::Method::kPut, "/ingest/match@main.1/" + path, body, 0,
                           {{"Tidewave-Run", vouched}}));
    }
    EXPECT_EQ(rig.listed(0), "v0 v1 v2");
  }
}

INSTANTIATE_TEST_SUITE_P(, Contract, testing::Values("@main.1", "@main"));

}  // namespace
}  // namespace tidewave::ingest
