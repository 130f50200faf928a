// Which upload each entry of an encoder's playlist means.
#include "push/push_fixture.h"
#include "push/window.h"
#include "support/encrypted.h"
#include "support/known_issue.h"

namespace tidewave::push {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Receiving : public testing::Test, public PushRig {};

TEST_F(Receiving, ARingIsExactWhicheverOfSegmentAndPlaylistIsReadFirst) {
  broadcast(0, 2);
  wait(2s);
  begin("0.ts");
  list(1, {"1.ts", "0.ts"});
  wait(700ms);
  complete("0.ts", "s2");
  wait(1300ms);
  list(2, {"0.ts", "1.ts"});
  wait(10ms);
  put("1.ts", "s3");
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0 s1 s2 s3");
}

TEST_F(Receiving, ACutUploadIsNotReplacedByTheRingsLastTurn) {
  broadcast(0, 2);
  wait(2s);
  begin("0.ts");
  list(2, {"0.ts"});
  receiver->on_cut(target("0.ts"));
  broadcast(3, 8);
  drain();
  EXPECT_THAT(listed(), testing::MatchesRegex("s0 s1 (lost|\\|) s3 s4 s5 s6 s7"));
}

TEST_F(Receiving, AnInitSegmentThatIsReplacedUnderAKeyStaysUnencrypted) {
  const std::string head = "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://id\"\n";
  put("init.mp4", "i0");
  wait(2s);
  put("0.m4s", "s0");
  list(0, {head + "0.m4s"});
  wait(2s);
  put("init.mp4", "i1");
  put("1.m4s", "s1");
  list(0, {head + "0.m4s", "1.m4s"});
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0+i0 s1+i1");
  const timeline::Decoding& decoding = *event().tracks[0]->newest().decoding;
  EXPECT_THAT(decoding.init_keys, testing::IsEmpty());
  EXPECT_THAT(decoding.keys,
              testing::ElementsAre(testing::Field(&timeline::Key::uri, HasSubstr("skd://id"))));
}

TEST_F(Receiving, TheLocalUrlReachesNoOrigin) {
  trio.world.on_request = [](const sim::Host&, const sim::Host&, const http::Request& request) {
    EXPECT_THAT(std::string(request.body.view()), testing::Not(HasSubstr("secret")));
  };
  const std::string url = "http://:@127.0.0.1:1" + target("");
  put("all/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n" + url + "a%20b/v.m3u8\n");
  put("k.key", "k0");
  wait(2s);
  put("a%20b/0%23.ts", "s0");
  list(0, {fmt::format("#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"{0}k.key\"\n{0}a%20b/0%23.ts", url)}, "",
       "a%20b/v.m3u8");
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0+k0");
  EXPECT_TRUE(event().master);
}

TEST_F(Receiving, APlaylistAsPeopleSaveItReadsAsACleanOne) {
  wait(2s);
  put("0.ts", "s0");
  put("v.m3u8",
      "\xEF\xBB\xBF#EXTM3U\r\n\r\n#EXT-X-TARGETDURATION:2\r\n#EXT-X-DEFINE:NAME=\"n\",VALUE=\"0\"\r\n#EXTINF:"
      "2,\r\n{$n}.ts\r\n#EXT-X-ENDLIST");
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0");
  EXPECT_TRUE(event().ended);
}

TEST_F(Receiving, AnAdServersUrlIsNotTakenForAnUploadOfThatName) {
  wait(2s);
  put("0.ts", "s0");
  list(0, {"https://cdn.test/live/0.ts"});
  wait(2s);
  list(1, {"https://ads.test/spot/0.ts"});
  drain();
  EXPECT_EQ(listed(), "s0");
}

TEST_F(Receiving, TheEndMarkerOfAnEncoderThatFailsEndsNothing) {
  broadcast(0, 2);
  list(1, {"1.ts"}, "#EXT-X-ENDLIST\n");
  wait(100ms);
  receiver->finish(Exit::kFailed);
  wait(20s);
  EXPECT_FALSE(event().ended);
  start_encoder();
  broadcast(0, 2, "t");
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0 s1 | t0 t1");
}

TEST_F(Receiving, TheEndMarkerOfAnEncoderThatLivesOnEndsTheEventInTimeIfPushIsToldSo) {
  ends_at = EndsAt::kMarker;
  start_encoder();
  broadcast(0, 2);
  list(1, {"1.ts"}, "#EXT-X-ENDLIST\n");
  wait(4s);
  EXPECT_TRUE(event().ended);
}

TEST_F(Receiving, TheEndMarkerOfAnEncoderThatIsSlowToFailEndsNothing) {
  broadcast(0, 2);
  list(1, {"1.ts"}, "#EXT-X-ENDLIST\n");
  wait(10min);
  EXPECT_FALSE(event().ended);
  const auto id = event().id;
  receiver->finish(Exit::kFailed);
  start_encoder();
  broadcast(0, 2, "t");
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(), "s0 s1 | t0 t1");
  EXPECT_EQ(event().id, id);
}

TEST_F(Receiving, ARestartWithinOneCommandIsANewRunEvenWithTheSameBytes) {
  broadcast(0, 3);
  broadcast(0, 1);
  broadcast(0, 2, "t");
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0 s1 s2 | s0 | t0 t1");
}

TEST_F(Receiving, ARestartWithinOneCommandIsANewRunAlsoWithNumbersFromTheClock) {
  std::set<std::string> runs;
  trio.world.on_request = [&](const sim::Host& from, const sim::Host&, const http::Request& request) {
    if (&from == &host) runs.emplace(ingest::folder_of(request.target));
  };
  // The first is killed, and the second is stopped after one segment.
  broadcast(1000, 1002);
  list(1000, {"1000.ts", "1001.ts"});
  broadcast(1005, 1006);
  list(1005, {"1005.ts"}, "#EXT-X-ENDLIST\n");
  broadcast(1008, 1009);
  wait(100ms);
  EXPECT_KNOWN_ISSUE("push-misses-a-restart", runs.size(), /*wanted=*/3U, /*today=*/1U);
  Duration waited = 100ms;
  for (; listed() != "s1000 s1001 | s1005 | s1008" && waited < 10s; waited += 100ms) wait(100ms);
  EXPECT_KNOWN_ISSUE("push-misses-a-restart", waited / 1ms, /*wanted=*/100, /*today=*/testing::Le(2600));
  EXPECT_EQ(listed(), "s1000 s1001 | s1005 | s1008");
  EXPECT_EQ(loss(), "");
}

TEST_F(Receiving, UploadsThatComeTwiceOrOutOfTurnAreNoRestart) {
  broadcast(0, 1);
  put("0.ts", "s0");
  list(0, {"0.ts"});
  broadcast(1, 3);
  list(1, {"1.ts"});
  broadcast(3, 4);
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0 s1 s2 s3");
}

TEST_F(Receiving, APathWithoutTheSecretIsRefused) {
  for (const std::string& path : {std::string("/ingest/match@main.1/0.ts"), target("../other/0.ts")}) {
    EXPECT_EQ(receiver->screen({http::Method::kPut, path}).value_or(http::Response()).status, 403);
    EXPECT_EQ(request({http::Method::kPut, path}), 403);
  }
  EXPECT_THAT(reports, Contains(HasSubstr("does not begin with {url}")));
}

TEST(Folder, OrdinarySegmentsMakeRoomBeforeASlateDoes) {
  Folder folder;
  const Bytes body(std::string(kFolderBytes / 64, 'x'));
  folder.complete(folder.open("slate.ts"), body);
  for (int number = 0; number < 100; ++number) {
    const VersionPtr version = folder.open(fmt::format("{}.ts", number));
    folder.complete(version, body);
    folder.note_use(version, Folder::Reuse::kUnlikely);
  }
  const ingest::Location playlist{"secret", "v.m3u8"};
  EXPECT_TRUE(folder.find(playlist, "slate.ts"));
  EXPECT_FALSE(folder.find(playlist, "30.ts"));
  EXPECT_TRUE(folder.find(playlist, "40.ts"));
}

TEST_F(Receiving, AnInitSegmentAndAKeyOutlastABreakThatFillsTheFolder) {
  const std::string head = "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n";
  put("init.mp4", "i");
  put("k.key", "k");
  wait(2s);
  put("0.m4s", "s0");
  list(0, {head + "0.m4s"});
  const Bytes ad(std::string(kFolderBytes / 64, 'x'));
  for (int number = 0; number < 70; ++number)
    request({http::Method::kPut, target(fmt::format("ad{}.m4s", number)), {}, ad});
  wait(2s);
  put("1.m4s", "s1");
  list(1, {head + "1.m4s"});
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0+i+k s1+i+k");
}

TEST(Folder, OldKeysDoNotCrowdOutSegments) {
  Folder folder;
  const Bytes body(std::string(kFolderBytes / 64, 'x'));
  folder.complete(folder.open("slate.ts"), body);
  for (int number = 0; number < 100; ++number) {
    const VersionPtr version = folder.open(fmt::format("{}.key", number));
    folder.complete(version, body);
    folder.note_use(version, Folder::Reuse::kDecoding);
  }
  const ingest::Location playlist{"secret", "v.m3u8"};
  EXPECT_TRUE(folder.find(playlist, "slate.ts"));
  EXPECT_FALSE(folder.find(playlist, "0.key"));
  EXPECT_TRUE(folder.find(playlist, "99.key"));
}

TEST_F(Receiving, AFileMayBeNamedInTheQuery) {
  wait(2s);
  put("upload?copy=0&file=0.aac", "s0");
  list(0, {"upload?copy=0&file=0.aac"}, "#EXT-X-ENDLIST\n", "upload?copy=0&file=v.m3u8");
  std::set<std::string> names;
  trio.world.on_request = [&](const sim::Host& from, const sim::Host&, const http::Request& request) {
    if (&from == &host) names.emplace(ingest::name_of(request.target));
  };
  EXPECT_TRUE(drain());
  EXPECT_THAT(names, testing::ElementsAre("0-0-0.aac", "v.m3u8"));
  EXPECT_EQ(listed(), "s0");
}

TEST_F(Receiving, AWindowThatSlidesUnderTheSameNumberLosesNothing) {
  broadcast(0, 3);
  list(0, {"0.ts", "1.ts", "2.ts"});
  wait(2s);
  put("3.ts", "s3");
  list(0, {"1.ts", "2.ts", "3.ts"});
  list(0, {"1.ts", "2.ts", "3.ts"}, "#EXT-X-ENDLIST\n");
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(), "s0 s1 s2 s3");
}

TEST_F(Receiving, ASegmentGetsTheKeyThatOpensIt) {
  const std::string head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n";
  const std::array<std::string, 2> keys = {"k0 0123456789abc", "k1 0123456789abc"};
  put("k.key", keys[0]);
  put("k.key", keys[1]);
  for (const int number : {0, 1}) {
    wait(2s);
    put("only.ts", sealed(std::string(188, 'G'), keys[number]));
    list(number, {head + "only.ts"});
  }
  EXPECT_EQ(loss(), "");
  EXPECT_THAT(listed(), testing::AllOf(HasSubstr("+k0 "), testing::EndsWith("+k1")));
}

class TwoEncoders : public Receiving {
 protected:
  // Segment `number` of a process that began at `start`. Its playlist grows, and is dated once.
  void make(const std::string& name, int start, int number) {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
    if (number == 0) put(name + ".mp4", "i");
    put(fmt::format("{}{}.m4s", name, number), fmt::format("{}{}", name, start + number));
    std::vector<std::string> entries;
    for (int each = 0; each <= number; ++each) entries.push_back(fmt::format("{}{}.m4s", name, each));
    entries[0].insert(
        0, fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:{:02}Z\n", name,
                       2 * start));
    list(0, entries, "", name + ".m3u8");
  }
};

TEST_F(TwoEncoders, OneThatLivesOnRepeatsNothingWhenTheOtherRestarts) {
  for (int time = 0; time < 9; ++time) {
    wait(2s);
    make("v", time / 3 * 3, time % 3);
    make("w", 0, time);
  }
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(0), "v0+i v1+i v2+i | v3+i v4+i v5+i | v6+i v7+i v8+i");
  EXPECT_EQ(listed(1), "w0+i w1+i w2+i | w3+i w4+i w5+i | w6+i w7+i w8+i");
}

TEST_F(TwoEncoders, BothRestartingMakeOneNewRun) {
  for (int time = 0; time < 6; ++time) {
    wait(2s);
    for (const char* name : {"v", "w"}) make(name, time / 3 * 3, time % 3);
  }
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(1), "w0+i w1+i w2+i | w3+i w4+i w5+i");
}

TEST(Window, WhatIsLeftKeepsItsNumbersAndDates) {
  const std::string text =
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00Z\n"
      "#EXT-X-DISCONTINUITY\n#EXT-X-CUE-OUT:4\n#EXTINF:2,\n0.ts\n#EXTINF:2,\n1.ts\n";
  EXPECT_EQ(without_oldest(text, *hls::parse_media(text), 1),
            "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-TARGETDURATION:2\n"
            "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:02.000Z\n#EXTINF:2,\n1.ts\n");
}

TEST_F(Receiving, AnEndMarkerWaitsForTheExitCodeHoweverLate) {
  broadcast(0, 2);
  list(1, {"1.ts"}, "#EXT-X-ENDLIST\n");
  wait(10min);
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(), "s0 s1");
  EXPECT_TRUE(event().ended);
}

TEST_F(Receiving, AnEncoderThatListsNoSegmentIsReported) {
  const std::map<std::string, std::string> uploads = {
      {"0.ts", "s0"},
      {"empty.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"},
      {"master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n"},
      {"match.mpd", "<MPD/>"}};
  wait(16s);
  EXPECT_THAT(reports, Contains("Nothing is published: the encoder has uploaded nothing."));
  for (const auto& [path, body] : uploads) {
    start_encoder();
    put(path, body);
    wait(16s);
    EXPECT_THAT(reports, Contains(HasSubstr("Nothing is published: the encoder has uploaded " + path)));
    EXPECT_FALSE(spool->has_published());
  }
  start_encoder();
  reports.clear();
  broadcast(0, 10);
  EXPECT_THAT(reports, testing::IsEmpty());
  EXPECT_TRUE(spool->has_published());
}

}  // namespace
}  // namespace tidewave::push
