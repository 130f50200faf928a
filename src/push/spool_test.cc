// Delivery to three origins that hang, refuse, or are out of reach.
#include "push/push_fixture.h"

namespace tidewave::push {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

class Spooling : public testing::Test, public PushRig {
 protected:
  void cut_off_all() {
    for (const std::size_t origin : {0, 1, 2}) cut_off(origin);
  }
  void order(const std::string& name) {
    trio.origin(0).command({name, {{"channel", "match"}}},
                           [](const Result<std::string>& done) { EXPECT_TRUE(done); });
    wait(100ms);
  }
};

// As ffmpeg writes when lost sound returns. The origins hold their replies until those pictures have come.
TEST_F(Spooling, ABurstOfShortSegmentsWhoseRepliesAreHeldDoesNotHoldOtherRenditionsUp) {
  struct Holder final : Transport {
    explicit Holder(Transport& next) : next(next) {}
    Handle send(const Address& to, Call call, Done done) override {
      has_pictures |= call.target.ends_with("/v.m3u8");
      return call.target.ends_with("/a.m3u8") ? nullptr : next.send(to, std::move(call), std::move(done));
    }
    Transport& next;
    bool has_pictures = false;
  } holder(host);
  spool->move_origin(0, {{trio.host(0).name(), origin::Trio::kIngestPort}, &holder});
  std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n";
  for (int number = 0; number < 22; ++number) {
    put(fmt::format("a{}.ts", number), fmt::format("a{}", number));
    put("a.m3u8", text += fmt::format("#EXTINF:0.021,\na{}.ts\n", number));
  }
  wait(1ms);
  put("0.ts", "s0");
  list(0, {"0.ts"});
  wait(2s);
  EXPECT_TRUE(holder.has_pictures);
}

TEST_F(Spooling, EachOriginGetsEachUploadOnceAndInOrder) {
  std::map<std::string, std::string> got;
  trio.world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request& request) {
    if (&from == &host) got[to.name()].append(ingest::name_of(request.target)) += ' ';
  };
  broadcast(0, 2);
  list(1, {"1.ts"});
  EXPECT_TRUE(drain());
  for (const std::size_t at : {0, 1, 2})
    EXPECT_EQ(got[trio.host(at).name()], "0-0-0.ts v.m3u8 0-1-1.ts v.m3u8 ");
  EXPECT_EQ(spool->bytes(), 0U);
  EXPECT_THAT(reports, testing::IsEmpty());
}

TEST_F(Spooling, OriginsSendEachOtherNoSegmentThatPushBringsThem) {
  broadcast(0, 3);
  EXPECT_TRUE(drain());
  for (const std::size_t at : {0, 1, 2})
    EXPECT_EQ(trio.metric(at, "tidewave_origin_copy_bytes_sent_total"), 0);
}

TEST_F(Spooling, TheOnlyOriginInReachWaitsForNoOtherCopy) {
  const std::size_t leader = trio.leader();
  for (const std::size_t step : {1, 2}) cut_off((leader + step) % 3);
  broadcast(0, 10);
  wait(50ms);
  EXPECT_THAT(listed(0, leader), EndsWith("s9"));
}

TEST_F(Spooling, AHungOriginDelaysNeitherASegmentNorTheExit) {
  const std::size_t leader = trio.leader();
  trio.host((leader + 1) % 3).pause();
  broadcast(0, 1);
  for (int number = 1; number < 30; ++number) {
    broadcast(number, number + 1);
    wait(50ms);
    EXPECT_THAT(listed(0, leader), EndsWith(fmt::format("s{}", number)));
  }
  EXPECT_THAT(reports, Contains(HasSubstr(trio.host((leader + 1) % 3).name())));
  receiver->finish(Exit::kFinished);
  wait(2s);
  EXPECT_TRUE(spool->is_drained());
  EXPECT_TRUE(spool->outcome());
}

TEST_F(Spooling, AnOutageWithARestartInItLosesNothing) {
  broadcast(0, 2);
  wait(100ms);
  cut_off_all();
  broadcast(2, 60);
  receiver->finish(Exit::kFailed);
  start_encoder();
  broadcast(0, 60, "t");
  trio.world.heal();
  EXPECT_TRUE(drain());
  EXPECT_EQ(event().tracks[0]->next, 120U);
  EXPECT_THAT(listed(), HasSubstr("s58 s59 | t0 t1"));
}

TEST_F(Spooling, AnOutageBetweenTwoVariantsLosesNeither) {
  for (const std::size_t origin : {0, 1, 2})
    trio.world.link(host, trio.host(origin)).request_bytes_per_second = 100'000;
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\ntop.m3u8\n");
  for (int number = 0; number < 3; ++number) {
    wait(1800ms);
    for (const std::string name : {"low", "top"}) {
      const std::string file = fmt::format("{}{}.ts", name, number);
      put(file, file + std::string(name == "low" ? 20'000 : 50'000, ' '));
      list(number, {file}, "", name + ".m3u8");
      wait(100ms);
    }
  }
  ASSERT_TRUE(trio.world.run_until([&] { return event().tracks[0]->next == 3; }, 2s));
  cut_off_all();
  wait(1min);
  ASSERT_EQ(listed(1), "top0.ts top1.ts");
  trio.world.heal();
  EXPECT_TRUE(drain());
  EXPECT_EQ(listed(1), "top0.ts top1.ts top2.ts");
}

// The encoder is half a second slower with its second variant, and has yet to finish the third segment.
class SlowVariant : public Spooling {
 protected:
  SlowVariant() {
    put("master.m3u8",
        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\ntop.m3u8\n");
    for (int number = 0; number < 3; ++number) {
      wait(1500ms);
      make("low", number);
      wait(500ms);
      if (number < 2) make("top", number);
    }
  }

  void make(const std::string& name, int number) {
    const std::string file = fmt::format("{}{}.ts", name, number);
    put(file, file);
    list(number, {file}, "", name + ".m3u8");
  }
};

TEST_F(SlowVariant, LosesNothingToAnOutage) {
  cut_off_all();
  make("top", 2);
  wait(1min);
  trio.world.heal();
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(1), "top0.ts top1.ts top2.ts");
}

TEST_F(SlowVariant, GetsAStandInIfTheEncoderHangs) {
  wait(21s);
  EXPECT_EQ(listed(1), "top0.ts top1.ts lost");
}

TEST_F(SlowVariant, GetsAStandInIfPushStops) {
  EXPECT_EQ(loss(), "");
  cut_off_all();
  wait(16s);
  EXPECT_EQ(listed(1), "top0.ts top1.ts lost");
}

TEST_F(Spooling, AnOperatorsEndHoldsAgainstARunThatBeganBeforeItInAnOutage) {
  broadcast(0, 2);
  wait(100ms);
  cut_off_all();
  receiver->finish(Exit::kFailed);
  start_encoder();
  broadcast(0, 5, "t");
  order("end");
  wait(10s);
  trio.world.heal();
  broadcast(5, 10, "t");
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(listed(), "s0 s1");
}

TEST_F(Spooling, ALongerOutageDropsTheOldestButNotTheInitSegmentOrMaster) {
  cut_off_all();
  put("init.mp4", "i");
  put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=123456\nv.m3u8\n");
  for (int number = 0; number < 200; ++number) {
    wait(2s);
    put("only.m4s", fmt::format("s{}", number));
    list(number, {"#EXT-X-MAP:URI=\"init.mp4\"\nonly.m4s"});
  }
  trio.world.heal();
  EXPECT_THAT(drain().error().message, HasSubstr("no origin accepted 5"));
  EXPECT_THAT(reports, Contains(HasSubstr("oldest uploads are dropped")));
  EXPECT_THAT(listed(), testing::AllOf(HasSubstr("s60+i s61+i"), EndsWith("s199+i")));
  ASSERT_TRUE(event().master);
  EXPECT_EQ(event().master->variants.at(0).bandwidth, 123456U);
}

TEST_F(Spooling, ItHoldsNoMoreThanItsLimit) {
  cut_off_all();
  const Bytes body(std::string(kSpoolBytes / 100, 'x'));
  for (int number = 0; number < 110; ++number) spool->add("v.m3u8", {.file = {std::to_string(number), body}});
  EXPECT_EQ(spool->bytes(), 100 * body.size());
  EXPECT_THAT(reports, Contains(HasSubstr("oldest uploads are dropped")));
}

TEST_F(Spooling, RefusalsAreShownAndFailTheOutcome) {
  host.token = "wrong";
  broadcast(0, 3);
  EXPECT_FALSE(drain());
  EXPECT_THAT(reports,
              testing::ElementsAre(HasSubstr("refused 0-0-0.ts: 401 present this channel's ingest key")));
}

TEST_F(Spooling, APlaylistThatCannotBeReadGetsTheOriginsReason) {
  put("all.ts", "bytes");
  list(0, {"#EXT-X-BYTERANGE:5@0\nall.ts"});
  EXPECT_THAT(drain().error().message, HasSubstr("v.m3u8"));
  EXPECT_THAT(reports, Contains(HasSubstr("EXT-X-BYTERANGE")));
}

TEST_F(Spooling, AnInitSegmentThatATakeDownRefusedIsSentAgainButNoSegmentIs) {
  for (int number = 0; number < 9; ++number) {
    if (number == 3) order("take-down");
    if (number == 6) order("allow");
    if (number == 0 || number == 4) put("init.mp4", fmt::format("i{}", number));
    wait(2s);
    put("only.m4s", fmt::format("s{}", number));
    list(number, {"#EXT-X-MAP:URI=\"init.mp4\"\nonly.m4s"});
    wait(100ms);
  }
  EXPECT_FALSE(drain());
  EXPECT_EQ(listed(), "s6+i4 s7+i4 s8+i4");
}

TEST_F(Spooling, WhatATakeDownRefusedIsOfferedToNoFurtherOrigin) {
  broadcast(0, 2);
  wait(1s);
  order("take-down");
  cut_off(2);
  broadcast(2, 3);
  wait(100ms);
  EXPECT_EQ(spool->bytes(), 0U);
  EXPECT_THAT(reports, testing::Each(HasSubstr("403")));
}

TEST_F(Spooling, RunsAreNumberedByTheClockAndAlwaysRise) {
  wait(1s);
  const std::uint64_t first = spool->begin_run();
  EXPECT_EQ(first, static_cast<std::uint64_t>(host.wall_time().time_since_epoch() / 1ms));
  host.wall_offset -= 1h;
  EXPECT_GT(spool->begin_run(), first);
}

TEST_F(Spooling, ALostSegmentDoesNotHideThatTheLastPlaylistWasRefused) {
  broadcast(0, 2);
  wait(1s);
  order("take-down");
  list(2, {"2.ts"});
  EXPECT_THAT(loss(),
              testing::AllOf(HasSubstr("did not deliver 1"), HasSubstr("no origin accepted the last")));
}

TEST_F(Spooling, ALastSegmentOfNoLengthIsNoLoss) {
  const std::string playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n#EXTINF:0,\n1.ts\n";
  put("0.ts", "s0");
  put("1.ts", "s1");
  put("v.m3u8", playlist);
  put("v.m3u8", playlist + "#EXT-X-ENDLIST\n");
  EXPECT_EQ(loss(), "");
}

TEST_F(Spooling, AListedSegmentThatNeverCameFailsTheOutcomeButAGapDoesNot) {
  broadcast(0, 2);
  wait(2s);
  list(2, {"#EXT-X-GAP\n2.ts"});
  wait(2s);
  list(3, {"3.ts"});
  broadcast(4, 9);
  EXPECT_EQ(loss(), "the encoder did not deliver 1 of the segments that it listed (first: 0-3-3.ts)");
}

TEST_F(Spooling, ASegmentWhoseOnlyPlaylistWasOvertakenFailsTheOutcome) {
  broadcast(0, 2);
  broadcast(3, 4);
  list(2, {"2.ts"});
  broadcast(4, 9);
  EXPECT_THAT(loss(), HasSubstr("0-2-2.ts"));
}

TEST_F(Spooling, ASegmentThatIsStoredButNotPublishedFailsTheOutcome) {
  broadcast(0, 2);
  wait(2s);
  put("2.ts", "s2");
  list(2, {"#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"absent.key\"\n2.ts"});
  broadcast(3, 12);
  receiver->finish(Exit::kFailed);
  start_encoder();
  broadcast(0, 2, "t");
  EXPECT_EQ(loss(), "no origin confirmed 1 of the segments as published (first: 0-2-2.ts)");
  EXPECT_THAT(listed(), testing::Not(HasSubstr("s2")));
}

TEST_F(Spooling, ABackupThatStandsByHasLostNothing) {
  broadcast(0, 2);
  Spool backup(host, {{{trio.host(0).name(), origin::Trio::kIngestPort}, &host}}, "match@backup",
               [](std::string_view line) { ADD_FAILURE() << line; });
  backup.begin_run();
  backup.add("v.m3u8", {.file = {"b.ts", Bytes("b0")}});
  backup.add("v.m3u8", {.kind = Upload::Kind::kMediaPlaylist,
                        .file = {"v.m3u8", Bytes("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\nb.ts\n")},
                        .end = 1});
  broadcast(2, 5);
  EXPECT_TRUE(backup.outcome());
}

TEST_F(Spooling, APushWhoseClockWasSetBackGoesOnAirAtOnce) {
  broadcast(0, 2);
  wait(1s);
  host.wall_offset -= 1h;
  restart_push();
  broadcast(0, 2, "t");
  wait(1s);
  // This one starts in an outage, and then reaches a single origin.
  host.wall_offset -= 1h;
  cut_off_all();
  restart_push();
  broadcast(0, 2, "u");
  trio.world.heal();
  cut_off(1);
  cut_off(2);
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(), "s0 s1 | t0 t1 | u0 u1");
}

TEST_F(Spooling, WhatPushHoldsOutlivesItsKillsWhateverTheClockSays) {
  broadcast(0, 2);
  wait(100ms);
  cut_off_all();
  broadcast(2, 4);
  host.wall_offset -= 1h;
  restart_push();
  broadcast(0, 2, "t");
  restart_push();
  broadcast(0, 2, "u");
  trio.world.heal();
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(), "s0 s1 s2 s3 | t0 t1 | u0 u1");
  EXPECT_THAT(backlog.all, testing::IsEmpty());
}

TEST_F(Spooling, WhatWasLeftLongAgoDoesNotGoOnAir) {
  cut_off_all();
  broadcast(0, 2);
  receiver.reset();
  spool.reset();
  wait(kSpoolTime);
  trio.world.heal();
  restart_push();
  broadcast(0, 2, "t");
  EXPECT_EQ(loss(), "");
  EXPECT_EQ(listed(), "t0 t1");
  EXPECT_THAT(reports, Contains(HasSubstr("4 are over 5 minutes old")));
}

}  // namespace
}  // namespace tidewave::push
