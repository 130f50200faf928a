// Requests that are late, lost, overtaken or left behind by a dead process. A start gets only its own files.
#include <gmock/gmock.h>

#include "support/encrypted.h"
#include "support/known_issue.h"
#include "support/mishap_fixture.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

using Mishaps = MishapFixture;

TEST_P(Mishaps, ARestartThatLostItsInitSegmentIsNotGivenTheOldOne) {
  mp4.first = 1'800'000'000;
  put("init.mp4", "old");
  broadcast({mp4}, mp4.first, mp4.first + 1);
  wait(8s);
  mp4.first += 10;
  EXPECT_EQ(await(with_init(b).start_push(mp4.first)).status, 412);
  EXPECT_EQ(with_inits(), "a1800000000:old");
}

TEST_P(Mishaps, AnInitSegmentMayComeAfterItsPlaylist) {
  const auto reply = mp4.start_push(0);
  wait(1s);
  put("init.mp4", "x", 1);
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(mp4.push(1), 200);
  EXPECT_EQ(with_inits(), "a0:x a1:x");
}

TEST_P(Mishaps, APauseThatIsLongerThanTheRunsLifeKeepsItsInitSegment) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 2);
  wait(20min);
  EXPECT_EQ(await(mp4.start_push(2)).status, 200);
  EXPECT_EQ(with_inits(), "a0:x a1:x a2:x");
}

TEST_P(Mishaps, ARunMaySendItsInitSegmentAgainAfterAPause) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 2);
  wait(20s);
  broadcast({mp4}, 2, 22);
  EXPECT_THAT(with_inits(), EndsWith("a21:x"));
  put("init.mp4", "x");
  broadcast({mp4}, 22, 24);
  EXPECT_THAT(with_inits(), EndsWith("a22:x a23:x"));
}

TEST_P(Mishaps, ARunKeepsItsInitSegmentThroughAPauseIfItsNumbersOrDatesShowThatItWentOn) {
  for (const auto& [first, count, is_dated] :
       {std::tuple{0, 700, false}, {1'800'000'000, 2, false}, {0, 2, true}}) {
    channel = fmt::format("from{}to{}", first, count);
    mp4.first = first;
    if (is_dated) mp4.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:00Z";
    put("init.mp4", "x");
    broadcast({mp4}, first, first + count);
    wait(20min);
    mp4.push(first + count);
    EXPECT_THAT(with_inits(), EndsWith(fmt::format("a{}:x", first + count)));
  }
}

TEST_P(Mishaps, ARunKeepsItsInitSegmentThroughADiscontinuityThatComesLate) {
  mp4.tags[3] = "#EXT-X-DISCONTINUITY";
  put("init.mp4", "x");
  broadcast({mp4}, 0, 3);
  wait(700ms);
  broadcast({mp4}, 3, 8);
  EXPECT_EQ(listed(0), "a0 a1 a2 | a3 a4 a5 a6 a7");
}

TEST_P(Mishaps, AnInitSegmentMayChangeAtALateDiscontinuityAndChangeBackOnlyUnderAnotherName) {
  for (const std::string ads : {"init.mp4", "ad.mp4"}) {
    for (const Duration late : {200ms, 1500ms, 3000ms}) {
      channel = fmt::format("{}{}", ads[0], late / 1ms);
      const auto map = [](const std::string& name) { return fmt::format("#EXT-X-MAP:URI=\"{}\"\n", name); };
      mp4.tags = {{3, map(ads) + "#EXT-X-DISCONTINUITY"}, {5, map("init.mp4") + "#EXT-X-DISCONTINUITY"}};
      put("init.mp4", "x");
      for (int number = 0; number < 7; ++number) {
        if (number == 3) put(ads, "y");
        if (number == 5 && ads == "init.mp4") put(ads, "x");
        wait(mp4.tags.contains(number) ? 2s + late : 2s);
        mp4.head = map(number == 6 ? ads : "init.mp4");
        EXPECT_EQ(mp4.push(number) / 100, number >= 3 && ads == "init.mp4" ? 4 : 2)
            << channel << ' ' << number;
      }
      EXPECT_EQ(with_inits(), ads == "init.mp4" ? "a0:x a1:x a2:x" : "a0:x a1:x a2:x a3:y a4:y a5:x a6:x")
          << channel;
    }
  }
}

TEST_P(Mishaps, APlaylistMayBeLostJustBeforeADiscontinuityThatComesLate) {
  mp4.tags[3] = "#EXT-X-DISCONTINUITY";
  put("init.mp4", "x");
  broadcast({mp4}, 0, 2);
  wait(2s);
  mp4.upload(2);
  wait(700ms);
  EXPECT_TRUE(broadcast({mp4}, 3, 5));
  EXPECT_THAT(with_inits(), EndsWith("a3:x a4:x"));
  EXPECT_EQ(listed(0), "a0 a1 a2 | a3 a4");
}

TEST_P(Mishaps, ARestartsRenditionsCountAlikeThoughOnesFirstPlaylistsAreLost) {
  Encoder other{.rig = this, .name = "w"};
  a.window = other.window = 5;
  broadcast({a, other}, 0, 1);
  a.tags[1] = other.tags[1] = "#EXT-X-DISCONTINUITY";
  wait(3s);
  broadcast({a, other}, 1, 4);
  wait(3s);
  other = b.holding("x");
  other.name = "w";
  wait(2s);
  other.upload(0);
  b.push(0);
  broadcast({b, other}, 1, 6);
  EXPECT_THAT(listed(0), EndsWith("a3 | b0 b1 b2 b3 b4 b5"));
  EXPECT_THAT(listed(1), EndsWith("w3 | x0 x1 x2 x3 x4 x5"));
}

TEST_P(Mishaps, AFirstSegmentMayBeLateIfItsUploadWasOpenedWithTheInitSegment) {
  put("init.mp4", "x");
  wait(2600ms);
  put_slowly("v0.ts", "a0", 2600ms);
  EXPECT_EQ(mp4.list(0) / 100, 2);
  EXPECT_EQ(with_inits(), "a0:x");
}

TEST_P(Mishaps, AFirstSegmentMayBeOpenedJustBeforeAnotherRenditions) {
  const Encoder other{.rig = this, .name = "w"};
  wait(3s);
  put_slowly("v0.ts", "a0", 2040ms);
  put_slowly("w0.ts", "w0", 2080ms);
  EXPECT_EQ(a.list(0), 200);
  EXPECT_EQ(other.list(0) / 100, 2);
  EXPECT_EQ(listed(1), "w0");
}

TEST_P(Mishaps, ALateFirstPlaylistIsNotRefusedForASegmentThatTheNextOneProves) {
  wait(3s);
  put_slowly("v0.ts", "a0", 2s);
  wait(200ms);
  const auto reply = start_put("v.m3u8", a.playlist(0));
  wait(1800ms);
  EXPECT_EQ(a.push(1), 200);
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(listed(0), "a0 a1");
}

TEST_P(Mishaps, ARestartKeepsAFirstSegmentWhosePlaylistHadToBeSentAgain) {
  const Encoder old{.rig = this, .name = "w", .content = "old", .head = "#EXT-X-MAP:URI=\"w.mp4\"\n"};
  const Encoder retried = old.holding("w").as(b.label);
  put("init.mp4", "x");
  put("w.mp4", "x");
  broadcast({mp4, old}, 0, 8);
  wait(2050ms);
  put("init.mp4", "y", 2, b.label);
  put("w.mp4", "y", 2, b.label);
  retried.upload(0);
  with_init(b).at(2).start_push(0);
  wait(1130ms);
  EXPECT_EQ(retried.at(2).list(0), 200);
  EXPECT_THAT(listed(1), EndsWith("old7 | w0"));
}

TEST_P(Mishaps, AnInitSegmentMayComeEarlyOnThePlaylistsConnection) {
  next_connection = start_put("init.mp4", "x");
  const auto connection = std::exchange(next_connection, {});
  wait(20s);
  mp4.upload(0);
  next_connection = connection;
  start_put("v.m3u8", mp4.playlist(0));
  wait(1s);
  EXPECT_EQ(with_inits(), "a0:x");
}

TEST_P(Mishaps, ADeadProcesssFileDoesNotStandForOneThatWasLost) {
  a.upload(0);
  wait(2200ms);
  EXPECT_EQ(await(start_put("v.m3u8", b.playlist(0), 0, b.label)).status, 202);
  EXPECT_FALSE(has_event());
}

TEST_P(Mishaps, AKeyMayBeUploadedByHandWhileTheEncoderRuns) {
  a.head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n";
  const auto refused = a.start_push(0);
  for (const int number : {1, 2}) {
    wait(1900ms);
    if (number == 2) put("k.key", "k");
    wait(100ms);
    a.start_push(number);
  }
  wait(1s);
  EXPECT_EQ(await(refused).status, 412);
  EXPECT_EQ(with_inits(), "a0:k a1:k a2:k");
}

TEST_P(Mishaps, AKeyFromBeforeTheRunMustOpenItsTransportStream) {
  a.head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n";
  const std::string packets(4 * 188, '\x47');
  for (const std::string key : {"the run's own key", "a dead process's"}) {
    channel = key.substr(0, 1);
    put("k.key", key.substr(0, 16));
    wait(1min);
    put("v0.ts", sealed(packets, "the run's own key"));
    EXPECT_EQ(a.list(0), channel == "t" ? 200 : 412);
    EXPECT_EQ(has_event(), channel == "t");
  }
}

TEST_P(Mishaps, ARunThatBeganAtTheTimeInSecondsKeepsItsInitSegmentThroughAnOutage) {
  const int first = mp4.first = 1'800'000'000;
  put("init.mp4", "x");
  broadcast({mp4}, first, first + 50);
  wait(1min);
  broadcast({mp4}, first + 80, first + 84);
  EXPECT_THAT(with_inits(), EndsWith("a1800000083:x"));
  // Only a restart gets this far.
  wait(1min);
  mp4.first = first + 230;
  EXPECT_EQ(await(with_init(b).start_push(mp4.first)).status, 412);
}

TEST_P(Mishaps, AFirstPlaylistThatComesTwiceBeginsOneRun) {
  put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=4\nv.m3u8\n");
  put("init.mp4", "x");
  wait(2s);
  mp4.upload(0);
  wait(1500ms);
  const auto retry = start_put("v.m3u8", mp4.playlist(0));
  wait(100ms);
  next_age = 1600ms;
  EXPECT_EQ(mp4.at(2).list(0), 202);
  EXPECT_EQ(await(retry).status / 100, 2);
  EXPECT_EQ(mp4.push(1), 200);
  EXPECT_EQ(listed(0), "a0 a1");
  EXPECT_EQ(publisher.ledger().notes().tables().runs.size(), 1);
}

TEST_P(Mishaps, APlaylistIsNotGivenTheFileOfAnEncoderAtAnotherAddress) {
  wait(2s);
  EXPECT_EQ(push_from("192.0.2.1", false, a, 0).status, 200);
  wait(2s);
  b.upload(1);
  EXPECT_EQ(push_from("192.0.2.1", false, a, 1).status, 200);
  EXPECT_EQ(listed(0), "a0 a1");
}

TEST_P(Mishaps, AnEncoderWhoseAddressChangesKeepsItsInitSegment) {
  put("init.mp4", "x");
  broadcast({mp4}, 0, 5);
  wait(10s);
  const http::Response reply = push_from("192.0.2.2", false, mp4, 10);
  EXPECT_EQ(reply.status, 202);
  wait(5s);  // For the two before it, which are lost.
  EXPECT_THAT(with_inits(), EndsWith("a10:x"));
}

TEST_P(Mishaps, AnEndHoldsAgainstAnEncoderWhoseAddressChangesUntilItRestarts) {
  broadcast({a}, 0, 20);
  ASSERT_TRUE(command({"end", {{"channel", channel}}}));
  for (int number = 20; number < 30; ++number) {
    wait(2s);
    EXPECT_EQ(push_from(number < 24 ? "192.0.2.1" : "192.0.2.2", false, a, number).status, 409) << number;
  }
  EXPECT_TRUE(event().ended);
  wait(3s);
  EXPECT_EQ(push_from("192.0.2.3", false, b, 0).status, 200);
}

TEST_P(Mishaps, ARestartAtAnotherAddressShowsAfterItsNamesAreForgotten) {
  broadcast({a}, 0, 20);
  wait(15min);
  EXPECT_EQ(push_from("192.0.2.2", false, b, 0).status, 200);
  EXPECT_THAT(listed(0), EndsWith("| b0"));
}

TEST_P(Mishaps, EachOfManyRestartsMayHaveANewAddress) {
  for (int nth = 0; nth < 40; ++nth) {
    const Encoder encoder = a.restarted(fmt::format("{}-", nth));
    for (int number = 0; number < 6; ++number) {
      wait(2s);
      push_from(fmt::format("192.0.2.{}", nth), false, encoder, number);
    }
    ASSERT_THAT(listed(0), EndsWith(encoder.content + "5"));
  }
}

TEST_P(Mishaps, CopiesMayComeFromSeveralAddresses) {
  for (int number = 0; number < 6; ++number) {
    wait(2s);
    if (number < 3) push_from("192.0.2.1", false, a, number);
    EXPECT_EQ(push_from("2001:db8::1", false, a.at(1), number).status, 200) << number;
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 a5");
}

TEST_P(Mishaps, BehindAProxyARestartIsListedAtOnce) {
  for (int number = 0; number < 40; ++number) {
    wait(2s);
    EXPECT_EQ(push_from("192.0.2.1", true, a, number).status, 200);
  }
  wait(200ms);
  for (int number = 0; number < 19; ++number) {
    wait(2s);
    const http::Response reply = push_from("192.0.2.1", true, b, number);
    EXPECT_EQ(reply.status, 200) << number;
  }
  EXPECT_THAT(listed(0), EndsWith("a39 | b0 b1 b2 b3 b4 b5 b6 b7 b8 b9 b10 b11 b12 b13 b14 b15 b16 b17 b18"));
}

TEST_P(Mishaps, BehindAProxyAPlaylistMayHaveOneEntry) {
  a.window = 1;
  for (int number = 0; number < 5; ++number) {
    wait(2s);
    EXPECT_EQ(push_from("192.0.2.1", true, a, number).status, 200);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4");
}

TEST_P(Mishaps, BehindAProxyADiscontinuityThatComesLateCostsNoSegments) {
  a.tags[3] = "#EXT-X-DISCONTINUITY";
  for (int number = 0; number < 6; ++number) {
    wait(number == 3 ? 2200ms : 2s);
    push_from("192.0.2.1", true, a, number);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 | a3 a4 a5");
}

TEST_P(Mishaps, BehindAProxyAnAdMayBeginAndEndLateInEachRendition) {
  for (const int window : {1, 2, 5}) {
    channel = fmt::format("window{}", window);
    a.window = window;
    a.tags[3] = a.tags[5] = "#EXT-X-DISCONTINUITY";
    Encoder other = a.holding("w");
    other.name = "w";
    for (int number = 0; number < 8; ++number) {
      wait(2s - world.elapsed() % 2s + (a.tags.contains(number) ? 700ms : 0s));
      for (const Encoder& encoder : {a, other})
        EXPECT_EQ(push_from("192.0.2.1", true, encoder, number).status, 200) << channel << ' ' << number;
    }
    EXPECT_EQ(listed(0), "a0 a1 a2 | a3 a4 | a5 a6 a7") << channel;
    EXPECT_EQ(listed(1), "w0 w1 w2 | w3 w4 | w5 w6 w7") << channel;
  }
}

// With other names or the same.
TEST_P(Mishaps, BehindAProxyADiscontinuityMayFollowARestart) {
  for (const int first : {1'800'000'000, 0}) {
    channel = fmt::format("from{}", first);
    a.first = first;
    for (int number = 0; number < 20; ++number) {
      wait(2s);
      push_from("192.0.2.1", true, a, a.first + number);
    }
    b.tags[4] = "#EXT-X-DISCONTINUITY";
    for (int number = 0; number < 18; ++number) {
      wait(number == 0 || number == 4 ? 2200ms : 2s);
      push_from("192.0.2.1", true, b, number);
    }
    EXPECT_THAT(listed(0), EndsWith(a.body(first + 19) +
                                    " | b0 b1 b2 b3 | b4 b5 b6 b7 b8 b9 b10 b11 b12 b13 b14 b15 b16 b17"));
  }
}

TEST_P(Mishaps, APlaylistIsGivenBackOnlyToItsOwnStart) {
  a.push(0);
  for (const char* label : {"@main", "@main.5"})
    EXPECT_EQ(await(send(http::Method::kGet, fmt::format("/ingest/match{}/v.m3u8", label), "")).status, 404);
}

// A restart reads its playlists back and replaces both init segments, but the network loses w's.
TEST_P(Mishaps, ARenditionDoesNotKeepItsInitSegmentOnceAnothersIsReplaced) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  std::vector<Encoder> both;
  for (const std::string name : {"v", "w"}) {
    put(name + ".mp4", "old " + name);
    both.push_back({.rig = this,
                    .name = name,
                    .head = fmt::format("#EXT-X-MAP:URI=\"{}.mp4\"\n", name),
                    .tags = {{3, "#EXT-X-DISCONTINUITY"}}});
  }
  broadcast(both, 0, 3);
  wait(5s);
  put("v.mp4", "new v");
  EXPECT_FALSE(broadcast(both, 3, 5));
  EXPECT_EQ(listed(0), "v0 v1 v2");
  EXPECT_EQ(listed(1), "w0 w1 w2");
}

TEST_P(Mishaps, BehindAProxyANumberThatTheProcessBeforeHadTimeToMakeIsLeftOut) {
  client = IpAddress::parse("192.0.2.1").value_or(IpAddress{});
  for (int number = 0; number < 3; ++number) {
    wait(2s);
    push_from("192.0.2.1", true, a, number);
  }
  b.tags[3] = "#EXT-X-DISCONTINUITY";
  wait(4200ms);
  start_put("v3.ts", "a3");
  start_put(b.path(), b.playlist(3), 0, b.label);
  for (int number = 4; number < 7; ++number) {
    wait(2s);
    push_from("192.0.2.1", true, b, number);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 | b4 b5 b6");
}

TEST_P(Mishaps, BehindAProxyARestartsRenditionsCountAlikeThoughTheLastRunsDidNot) {
  Encoder other{.rig = this, .name = "w"};
  a.tags[2] = other.tags[3] = "#EXT-X-DISCONTINUITY";
  other.first = 1;
  if (is_appliance()) a.label = other.label = "@main";  // Each dates from its own first number.
  for (int number = 0; number < 5; ++number) {
    wait(number == 2 ? 2500ms : 2s);
    push_from("192.0.2.1", true, a, number);
    push_from("192.0.2.1", true, other, number + 1);
  }
  other = b.holding("x");
  other.name = "w";
  for (int number = 0; number < 26; ++number) {
    wait(2s);
    for (const Encoder& encoder : {b, other}) push_from("192.0.2.1", true, encoder, number);
  }
  const auto last = [&](int track) { return event().tracks.at(track)->next - 1; };
  EXPECT_THAT(listed(0), EndsWith("b25"));
  EXPECT_THAT(listed(1), EndsWith("x25"));
  EXPECT_EQ(last(0), last(1));
}

TEST_P(Mishaps, BehindAProxyARunOutlastsLostPlaylistsOnceItIsOldEnough) {
  for (const int first : {0, 1'800'000'000}) {
    channel = fmt::format("from{}", first);
    mp4.first = first;
    client = IpAddress::parse("192.0.2.1").value_or(IpAddress{});
    put("init.mp4", "x");
    for (int number = 0; number < 50; ++number) {
      wait(2s);
      if (number < 40 || number > 45) push_from("192.0.2.1", true, mp4, first + number);
    }
    EXPECT_THAT(with_inits(), EndsWith(fmt::format("a{}:x a{}:x", first + 48, first + 49))) << channel;
  }
}

TEST_P(Mishaps, BehindAProxyAYoungRunOutlastsLostPlaylists) {
  for (int number = 0; number < 10; ++number) {
    wait(2s);
    if (number < 2 || number > 7) push_from("192.0.2.1", true, a, number);
  }
  EXPECT_THAT(listed(0), EndsWith("a8 a9"));
}

TEST_P(Mishaps, AnOldUploadDoesNotPutTheEndOff) {
  broadcast({a}, 0, 6);
  a.end(5);
  wait(2300ms);
  a.at(1).upload(3);
  wait(800ms);
  EXPECT_TRUE(event().ended);
}

TEST_P(Mishaps, AQuickRestartMayListAtAnOriginThatLastSawTheOldRunsFirstPlaylist) {
  a.upload(0);
  a.at(1).list(0);
  broadcast({a}, 1, 3);
  wait(400ms);
  a.at(2).end(2);
  wait(1500ms);
  b.upload(0);
  EXPECT_EQ(b.at(1).list(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_P(Mishaps, AReplacedKeyDoesNotMakeARestartOfACopyThatLags) {
  a.head = "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n";
  put("k.key", "first");
  wait(2s);
  a.list(0);
  put("k.key", "second");
  broadcast({a}, 1, 2);
  wait(2s);
  put("k.key", "first", 1);
  wait(2s);
  a.at(1).push(0);
  wait(3s);
  EXPECT_EQ(with_inits(), "");
}

TEST_P(Mishaps, AFileThatOutlivesItsProcessOnAnOpenConnectionIsNotTheNextRuns) {
  struct Distant : Reply {
    http::SocketCounters socket_counters() const override {
      return {.peer_closed = has_closed, .round_trip = 40ms};
    }
  };
  for (const bool has_died : {true, false}) {
    channel = has_died ? "died" : "lives";
    const auto connection = std::make_shared<Distant>();
    next_connection = connection;
    start_put("poster.jpg", "opens the connection");
    wait(2500ms);
    next_connection = connection;
    start_put("v0.ts", "a0");
    wait(40ms);
    connection->has_closed = has_died;
    wait(100ms);
    EXPECT_EQ((has_died ? b : a).list(0), has_died ? 202 : 200);
    EXPECT_EQ(listed(0), has_died ? "" : "a0");
  }
}

TEST_P(Mishaps, APlaylistThatTakesLongerToReadThanARoundTripStillShowsThatItsSenderLives) {
  struct Near : Reply {
    http::SocketCounters socket_counters() const override {
      if (std::exchange(is_busy, false)) world->run_for(1ms);
      return {.round_trip = 50us};
    }
    sim::World* world = nullptr;
    mutable bool is_busy = false;
  };
  const auto connection = std::make_shared<Near>();
  connection->world = &world;
  for (const int number : {0, 1}) {
    wait(2s);
    a.upload(number);
    connection->is_busy = true;
    connection->response.status = 0;
    next_connection = connection;
    EXPECT_EQ(a.list(number), 200);
  }
  EXPECT_EQ(listed(0), "a0 a1");
}

TEST_P(Mishaps, ADeadProcesssLateUploadDrawsNoRefusal) {
  for (const int comes_before : {2, 3}) {
    channel = fmt::format("before{}", comes_before);
    const auto connection = start_put("poster.jpg", "opens the connection");
    broadcast({a}, 0, 2);
    wait(2s);
    for (int number = 0; number < 5; ++number) {
      wait(1s);
      if (number == comes_before) {
        connection->has_closed = true;
        next_connection = connection;
        start_put("v2.ts", "a2");
      }
      wait(1s);
      EXPECT_EQ(b.push(number), 200) << comes_before << ' ' << number;
    }
    EXPECT_EQ(listed(0), "a0 a1 | b0 b1 b2 b3 b4");
  }
}

TEST_P(Mishaps, APlaylistThatOvertakesItsSegmentIsNotHeldForAFileFromTwoProcessesAgo) {
  broadcast({a}, 0, 8);
  wait(2s);
  a.upload(8);
  broadcast({a.holding("c").as("@main.2").at(1)}, 0, 2);
  wait(1s);
  broadcast({b}, 0, 8);
  wait(2s);
  const auto reply = start_put("v.m3u8", b.playlist(8), 0, b.label);
  wait(50ms);
  EXPECT_EQ(reply->response.status, 202);
  b.upload(8);
  EXPECT_THAT(listed(0), EndsWith("b7 b8"));
}

TEST_P(Mishaps, ARenditionWhoseFirstPlaylistIsLateWaitsForTheOthersToShowThatItIsTheirs) {
  const Encoder late{.rig = this, .name = "w"};
  wait(2s);
  late.upload(0);
  a.push(0);
  wait(2500ms);
  const auto reply = start_put(late.path(), late.playlist(0));
  wait(800ms);
  a.push(1);
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(listed(1), "w0");
}

TEST_P(Mishaps, ASegmentIsNotTooSoonBecauseItsRenditionsPlaylistsAreLate) {
  const Encoder old{.rig = this, .name = "w", .content = "old"};
  const Encoder late = old.holding("w").as(b.label);
  broadcast({a, old}, 0, 3);
  wait(2200ms);
  b.push(0);
  wait(1300ms);
  late.push(0);
  wait(700ms);
  b.push(1);
  late.upload(1);
  wait(1300ms);
  EXPECT_EQ(late.list(1), 200);
  EXPECT_THAT(listed(1), EndsWith("| w0 w1"));
}

TEST_P(Mishaps, AFirstPlaylistThatOvertakesItsSegmentDoesNotHoldItUpForADeadProcesssFile) {
  a.upload(0);
  wait(2200ms);
  const Duration sent = world.elapsed();
  const int status = b.list(0);
  EXPECT_LT(world.elapsed() - sent, 600ms);
  b.upload(0);
  EXPECT_EQ(listed(0), "b0");
  EXPECT_EQ(status, 202);
}

TEST_P(Mishaps, ADivergedCopyIsNotListedEvenIfItIsFirstWithAName) {
  broadcast({a, a.at(1)}, 0, 2);
  broadcast({a.holding("b").at(1), a}, 2, 3);
  EXPECT_KNOWN_ISSUE("diverged-copy-first", listed(0), /*wanted=*/"a0 a1 a2", /*today=*/"a0 a1 b2");
}

TEST_P(Mishaps, AFirstPlaylistMayOvertakeItsSegment) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  const auto reply = start_list(b, 0);
  EXPECT_EQ(reply->response.status, 202);
  b.upload(0);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
}

TEST_P(Mishaps, AFirstPlaylistGetsNo200ForTheLastProcesssSegment) {
  broadcast({a}, 0, 3);
  wait(2500ms);
  const http::Response reply = await(start_list(b, 0));
  EXPECT_EQ(reply.status, 202);
  EXPECT_THAT(reply.body.view(), HasSubstr("waiting for"));
  b.upload(0);
  EXPECT_TRUE(broadcast({b}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2");
}

// It gets no 200, as a restart under the same number that has lost its segments sends the same.
TEST_P(Mishaps, AnEndMarkerAtAnotherOriginEndsTheEvent) {
  broadcast({a}, 0, 3);
  EXPECT_EQ(a.at(1).end(2), 202);
  wait(3100ms);
  EXPECT_TRUE(event().ended);
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

TEST_P(Mishaps, AnEndMarkerAtAnotherOriginIsNoSecondCopy) {
  broadcast({a}, 0, 3);
  EXPECT_EQ(a.at(1).end(2), 202);
  for (int number = 0; number < 4; ++number) EXPECT_TRUE(broadcast({b.at(number % 3)}, number, number + 1));
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0 b1 b2 b3");
}

TEST_P(Mishaps, ARetryAtAnotherOriginDoesNotHideTheNextRestart) {
  broadcast({a}, 0, 3);
  a.at(1).push(2);
  broadcast({a.at(1)}, 3, 5);
  EXPECT_TRUE(broadcast({b.at(1)}, 0, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | b0 b1 b2");
}

TEST_P(Mishaps, TheFileOfAProcessThatListedNothingIsNotTakenForTheNextOnes) {
  a.upload(0);
  wait(2500ms);
  const auto reply = start_list(b.at(1), 0);
  b.at(2).upload(0);
  EXPECT_EQ(await(reply).status, 202);
  EXPECT_TRUE(broadcast({b}, 1, 3));
  EXPECT_EQ(listed(0), "b0 b1 b2");
}

TEST_P(Mishaps, AFirstSegmentWaitsForTheInitSegmentThatItHasOvertaken) {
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

TEST_P(Mishaps, EachProcessGetsItsOwnInitSegmentThoughItsRequestsComeLastFirst) {
  for (const OriginIndex origins : {1, 3}) {
    channel = fmt::format("by{}", origins);
    send_init(a);
    broadcast({with_init(a)}, 0, 3);
    for (const std::string life : {"b", "c", "d"}) {
      const Encoder next = with_init(a.holding(life).as(fmt::format("@main.{}", life[0] - 'a' + 1)));
      wait(2500ms);
      const auto reply = start_list(next, 0);
      next.at(1 % origins).upload(0);
      wait(150ms);
      send_init(next.at(2 % origins));
      EXPECT_EQ(await(reply).status, 202);
      EXPECT_EQ(last_init(), life);
    }
    EXPECT_TRUE(broadcast({with_init(a.holding("d").as("@main.4"))}, 1, 3));
    EXPECT_EQ(listed(0), "a0 a1 a2 | b0 | c0 | d0 d1 d2");
    EXPECT_EQ(last_init(), "d");
  }
}

TEST_P(Mishaps, AProcessThatStartedAtOnceDoesNotGetTheNextInitSegment) {
  send_init(a);
  broadcast({with_init(a)}, 0, 3);
  const Encoder next = with_init(b);
  wait(200ms);
  send_init(next);
  wait(2700ms);
  const auto reply = next.start_push(0);
  wait(150ms);
  send_init(a.holding("c").as("@main.6"));
  EXPECT_EQ(await(reply).status, 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | b0");
  EXPECT_EQ(last_init(), "b");
}

TEST_P(Mishaps, ALateFirstSegmentAndItsRetriedPlaylistAreNoRestart) {
  wait(2s);
  EXPECT_EQ(a.list(0), 202);
  wait(2s);
  EXPECT_EQ(a.push(0), 200);
  EXPECT_TRUE(broadcast({a}, 1, 3));
  EXPECT_EQ(listed(0), "a0 a1 a2");
}

TEST_P(Mishaps, ASenderThatJoinsInStepWithOtherBytesClosesTheRun) {
  broadcast({a}, 0, 3);
  for (int number = 3; number < 6; ++number) {
    EXPECT_EQ(broadcast({a}, number, number + 1), number == 3);
    EXPECT_EQ(a.holding("b").at(1).push(number), 409);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3");
}

TEST_P(Mishaps, ASenderThatIsHalfASegmentBehindDoesNotBeginTheRunAgain) {
  broadcast({a}, 0, 4);
  for (int number = 3; number < 6; ++number) {
    wait(1200ms);
    a.holding("b").at(1).start_push(number);
    wait(800ms);
    EXPECT_EQ(a.push(number + 1), 409);
  }
  EXPECT_EQ(listed(0), "a0 a1 a2 a3");
}

TEST_P(Mishaps, TwoShortProcessesMayListNoRenditionInCommon) {
  put("master.m3u8",
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nw.m3u8\n");
  Encoder other = b;
  other.name = "w";
  broadcast({a}, 0, 1);
  wait(2s);
  broadcast({other}, 0, 1);
  wait(10s);
  EXPECT_THAT(listed(0), HasSubstr("| b0"));
}

TEST_P(Mishaps, TheInitSegmentOfAProcessThatListedNothingIsNotTakenForTheNextOnes) {
  send_init(a);
  wait(1s);
  send_init(b.at(1));
  wait(2s);
  b.upload(0);
  with_init(b).at(2).list(0);
  wait(4s);
  EXPECT_EQ(last_init(), "b");
}

TEST_P(Mishaps, ARestartOnTheSameInputIsListed) {
  broadcast({a}, 0, 5);
  broadcast({b.holding("a")}, 0, 3);
  EXPECT_EQ(listed(0), "a0 a1 a2 a3 a4 | a0 a1 a2");
}

TEST_P(Mishaps, ADatedRestartOnTheSameInputIsListedAtOnce) {
  Encoder dated = a;
  dated.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:00Z";
  broadcast({dated}, 0, 3);
  dated.tags[0] = "#EXT-X-PROGRAM-DATE-TIME:2027-01-04T21:30:08Z";
  EXPECT_EQ(dated.as(b.label).push(0), 200);
  EXPECT_EQ(listed(0), "a0 a1 a2 | a0");
}

TEST_P(Mishaps, ACopyThatDivergedDoesNotTakeOverWhenTheGoodOneDies) {
  broadcast({a, a.holding("b").at(1)}, 0, 3);
  broadcast({a.holding("b").at(1)}, 3, 6);
  EXPECT_EQ(listed(0), "a0");
}

TEST_P(Mishaps, ARunStaysClosedThoughItsTwoCopiesAgreeAgain) {
  broadcast({a, a.at(1)}, 0, 1);
  broadcast({a, a.holding("b").at(1)}, 1, 3);
  broadcast({a, a.at(1)}, 3, 22);
  EXPECT_FALSE(broadcast({a.at(1)}, 22, 24));
  EXPECT_EQ(listed(0).find_first_of("|b"), std::string::npos);
  EXPECT_EQ(event().frontier(), 2);
}

TEST_P(Mishaps, ARewrittenSegmentClosesTheRun) {
  for (const Encoder& next : {a, a.holding("b")}) {
    channel = next.content;
    broadcast({a}, 0, 3);
    EXPECT_EQ(a.holding("b").push(2), 409);
    for (int number = 3; number < 6; ++number) {
      wait(2s);
      EXPECT_EQ(next.push(number), 409);
    }
    EXPECT_EQ(listed(0), "a0 a1 a2");
  }
}

TEST_P(Mishaps, ADeadProcesssInitSegmentMayBeHeldUpUntilTheNextOnesHasPassed) {
  put("init.mp4", "own", 0, b.label);
  wait(500ms);
  put("init.mp4", "dead");
  for (int number = 0; number < 3; ++number) {
    wait(1500ms);
    with_init(b).push(number);
  }
  EXPECT_EQ(with_inits(), "b0:own b1:own b2:own");
}

TEST_P(Mishaps, AFirstPlaylistThatIsOverASegmentLateGetsOnlyItsOwnSegment) {
  for (const bool is_own : {false, true}) {
    channel = is_own ? "own" : "dead";
    broadcast({a}, 0, 10);
    wait(2200ms);
    (is_own ? b : a.holding("dead").as("@main.2")).upload(0);
    wait(2530ms);
    EXPECT_EQ(b.list(0), is_own ? 200 : 202);
    EXPECT_THAT(listed(0), EndsWith(is_own ? "a9 | b0" : "a9"));
  }
}

TEST_P(Mishaps, AnUploadThatWasOpenedBeforeTheMediaCountsOnlyForItsOwnStart) {
  for (const Encoder& sender : {a, b}) {
    channel = sender.content;
    wait(2s);
    put_slowly("v0.ts", "a0", 2s);
    wait(200ms);
    sender.list(0);
    EXPECT_EQ(listed(0), channel == "a" ? "a0" : "");
  }
}

TEST_P(Mishaps, AnInitSegmentIsNotThatOfAProcessThatDiedJustBefore) {
  for (const auto& [open, pause] : {std::pair{0s, 2500ms}, {4s, 200ms}}) {
    for (const Encoder& sender : {a, b}) {
      channel = fmt::format("{}{}", sender.content, open / 1s);
      wait(open);
      put_slowly("init.mp4", "a", open);
      wait(pause);
      with_init(sender).push(0);
      EXPECT_EQ(with_inits(), sender.content == "a" ? "a0:a" : "");
    }
  }
}

TEST_P(Mishaps, ASlowStartDoesNotGetItsSuccessorsInitSegment) {
  send_init(a);
  wait(3400ms);
  mp4.start_push(0);
  wait(330ms);
  send_init(b);
  broadcast({with_init(b)}, 0, 2);
  EXPECT_EQ(with_inits(), "a0:a b0:b b1:b");
}

INSTANTIATE_TEST_SUITE_P(, Mishaps, both_forms(), form_name);

}  // namespace
}  // namespace tidewave::ingest
