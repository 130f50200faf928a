// When a backup or a later run must go on air, and when an operator's end must keep it off.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class Takeovers : public testing::Test, public Rig {
 protected:
  void order(const std::string& name) { ASSERT_TRUE(command({name, {{"channel", "match"}}})); }
  std::size_t events() const { return state().channel(channel)->events.size(); }

  // Gives the playlist's status.
  int push_spooled(const Encoder& encoder, int number, Duration age) {
    const std::string milliseconds = std::to_string(age / 1ms);
    const auto put_spooled = [&](const std::string& path, const std::string& body) {
      return await(send(http::Method::kPut, fmt::format("/ingest/{}{}/{}", channel, encoder.label, path),
                        body, 0, {{"Tidewave-Run", "unique"}, {"Tidewave-Age", milliseconds}}))
          .status;
    };
    put_spooled(encoder.segment_path(number), encoder.body(number));
    return put_spooled(encoder.path(), encoder.playlist(number));
  }

  Encoder main{.rig = this, .content = "m", .label = "@main.1"};
  Encoder backup{.rig = this, .content = "b", .label = "@backup.1"};
};

TEST_F(Takeovers, ABackupThatIsFirstHeardByItsBacklogRepeatsNothing) {
  broadcast({main}, 0, 12);
  wait(4s);
  for (int number = 0; number < 14; ++number) push_spooled(backup, number, (13 - number) * 2s);
  broadcast({backup}, 14, 16);
  EXPECT_THAT(listed(0), EndsWith("m11 | b12 b13 b14 b15"));
}

TEST_F(Takeovers, SuchABacklogBeginsNoEventAfterTheEnd) {
  broadcast({main}, 0, 6);
  main.end(5);
  wait(8s);
  EXPECT_EQ(push_spooled(backup, 0, 14s), 409);
  EXPECT_EQ(events(), 1U);
  EXPECT_EQ(push_spooled(backup.as("@backup.2"), 0, 2s), 200);
  EXPECT_EQ(events(), 2U);
}

TEST_F(Takeovers, ABackupMayRestartBeforeItsFirstPlaylist) {
  main.head = backup.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  put("init.mp4", "m", 0, main.label);
  put("init.mp4", "first", 0, "@backup.0");
  put("init.mp4", "second", 0, backup.label);
  broadcast({main, backup}, 0, 3);
  main.end(2);
  broadcast({backup}, 3, 8);
  EXPECT_EQ(listed(0), "m0 m1 m2 | b3 b4 b5 b6 b7");
  EXPECT_EQ(event().tracks[0]->at(3).decoding->init.value_or(timeline::Object{}).digest,
            Digest::of("second"));
}

TEST_F(Takeovers, AMarkerThatTheMainNeverReachedIsListedThoughTheBackupIsFarAhead) {
  main.tags = backup.tags = {{2, "#EXT-X-CUE-OUT:8"}, {6, "#EXT-X-CUE-IN"}};
  backup.first = 3;
  main.push(0);
  for (int number = 1; number < 11; ++number) {
    wait(1500ms);
    backup.push(number + 2);
    wait(500ms);
    if (number < 6) main.push(number);
  }
  const std::string playlist = media_playlist(0);
  EXPECT_THAT(listed(0), testing::StartsWith("m0 m1 m2 m3 m4 m5 | b"));
  EXPECT_THAT(playlist, testing::HasSubstr("CUE-IN"));
  EXPECT_EQ(playlist.find("CUE-OUT"), playlist.rfind("CUE-OUT")) << playlist;
}

TEST_F(Takeovers, ALooseTargetDurationDoesNotOutlastThePlayersThreeSegments) {
  broadcast({main, backup}, 0, 3);
  for (int number = 3; number < 6; ++number) {
    broadcast({backup}, number, number + 1);
    main.upload(number);
    std::string text = main.playlist(number);
    put("v.m3u8", text.replace(text.find("DURATION:2"), 10, "DURATION:6"), 0, main.label);
  }
  broadcast({backup}, 6, 8);
  EXPECT_THAT(listed(0), EndsWith("| b6 b7"));
}

TEST_F(Takeovers, ALastSegmentOfAnHourDoesNotHoldTheBackupUp) {
  broadcast({main, backup}, 0, 3);
  wait(2s);
  main.upload(3);
  put("v.m3u8", main.playlist(2, "#EXTINF:3600,\nv3.ts\n"), 0, main.label);
  backup.push(3);
  broadcast({backup}, 4, 6);
  EXPECT_THAT(listed(0), EndsWith("| b4 b5"));
}

TEST_F(Takeovers, ThePackagersTargetDurationDoesNotHoldTheBackupUp) {
  broadcast({main, backup}, 0, 3);
  for (int number = 3; number < 6; ++number) {
    broadcast({backup}, number, number + 1);
    main.upload(number);
    std::string text = main.playlist(number);
    put("v.m3u8", text.replace(text.find("DURATION:2"), 10, "DURATION:30"), 0, main.label);
  }
  broadcast({backup}, 6, 8);
  EXPECT_EQ(listed(0), "m0 m1 m2 m3 m4 m5 | b6 b7");
}

TEST_F(Takeovers, AnEndHoldsThroughAnUnnamedEncodersOwnDiscontinuity) {
  main.label = "";
  main.tags[6] = "#EXT-X-DISCONTINUITY";
  broadcast({main}, 0, 3);
  order("end");
  broadcast({main}, 3, 6);
  wait(200ms);
  for (int number = 6; number < 14; ++number) EXPECT_FALSE(broadcast({main}, number, number + 1));
  EXPECT_EQ(events(), 1);
}

TEST_F(Takeovers, AnEndHoldsAgainstABackupThatWasCutOff) {
  for (const char* label : {"@backup.1", "@backup"}) {
    channel = "match";
    main.label = fmt::format("@main.{}", world.elapsed() / 1s);
    broadcast({main, backup.as(label)}, 0, 5);
    broadcast({main}, 5, 320);
    order("end");
    wait(20s);
    EXPECT_FALSE(broadcast({backup.as(label)}, 330, 334));
    EXPECT_TRUE(event().ended) << label;
  }
}

TEST_F(Takeovers, AnEndHoldsAgainstABackupThatHadNeverBeenHeard) {
  for (const char* label : {"@backup.1", "@backup"}) {
    for (const int first : {0, 1, 1'800'000'000}) {
      channel = fmt::format("from{}-{}", first, std::string_view(label).size());
      broadcast({main}, 0, 4);
      ASSERT_TRUE(command({"end", {{"channel", channel}}}));
      wait(16s);
      backup.first = first;
      EXPECT_FALSE(broadcast({backup.as(label)}, first + 12, first + 16));
      EXPECT_TRUE(event().ended) << channel;
    }
  }
}

TEST_F(Takeovers, SoItDoesIfThatBackupListsADiscontinuity) {
  for (const int tagged : {10, 11, 12}) {
    channel = fmt::format("at{}", tagged);
    broadcast({main}, 0, 4);
    ASSERT_TRUE(command({"end", {{"channel", channel}}}));
    wait(16s);
    backup.tags = {{tagged, "#EXT-X-DISCONTINUITY"}};
    EXPECT_FALSE(broadcast({backup}, 12, 16));
    EXPECT_TRUE(event().ended) << channel;
  }
}

TEST_F(Takeovers, SoItDoesIfTheMainHasBegunTheNextEvent) {
  const Encoder next = main.as("@main.2").holding("n");
  broadcast({main}, 0, 4);
  order("end");
  wait(10s);
  broadcast({next}, 0, 3);
  next.end(2);
  EXPECT_FALSE(broadcast({backup}, 12, 18));
  EXPECT_EQ(listed(0), "n0 n1 n2");
  EXPECT_TRUE(event().ended);
}

TEST_F(Takeovers, ARestartAfterAnEndMayLoseItsFirstRequestsOrListSeveralSegmentsAtOnce) {
  for (const int first : {0, 1, 1'800'000'000}) {
    channel = fmt::format("from{}", first);
    broadcast({main}, 0, 4);
    ASSERT_TRUE(command({"end", {{"channel", channel}}}));
    backup.first = first;
    for (int number = first; number < first + 4; ++number) {
      wait(2s);
      if (first > 1) backup.upload(number);
    }
    broadcast({backup}, first + 4, first + 8);
    EXPECT_FALSE(event().ended) << channel;
  }
}

TEST_F(Takeovers, ASwitchIsObeyedWhateverTheTwoSourcesSegmentsLast) {
  for (const auto& [own, wanted] : {std::pair{1, 4}, {2, 2}, {2, 6}, {2, 10}, {4, 10}, {6, 2}}) {
    for (int phase = 0; phase < 4 * std::max(own, wanted); ++phase) {
      SCOPED_TRACE(fmt::format("{} s, {} s, phase {}", own, wanted, phase));
      Rig rig;
      const Encoder on_air{.rig = &rig, .content = "b", .seconds = own, .label = "@backup.1"};
      const Encoder standby{.rig = &rig, .content = "m", .seconds = wanted, .label = "@main.1"};
      const Duration ordered = 24s + phase * 250ms;
      const Duration standby_from = 1s + phase % 3 * 750ms + own * 1s;
      Duration advanced = ordered;
      Number listed = 0;
      for (Duration now = 250ms; now <= ordered + wanted * 2s + own * 1s + 2s; now += 250ms) {
        if (now % (own * 1s) == 0s) on_air.start_push(now / (own * 1s) - 1);
        if (now > standby_from && (now - standby_from) % (wanted * 1s) == 0s)
          standby.start_push((now - standby_from) / (wanted * 1s) - 1);
        ASSERT_TRUE(now != ordered || rig.command({"switch", {{"channel", "match"}, {"source", "main"}}}));
        rig.wait(now + 250ms - rig.world.elapsed());
        if (now < ordered || rig.listed(0).find('m') != std::string::npos) continue;
        if (std::exchange(listed, rig.event().frontier()) != rig.event().frontier()) advanced = now;
        ASSERT_LE(now - advanced, own * 1s + 3s);
      }
      EXPECT_THAT(rig.listed(0), testing::ContainsRegex("^[b0-9 ]+\\| m[m0-9 ]+$"));
    }
  }
}

TEST_F(Takeovers, WhatWasRefusedAfterAnEndStaysUnpublished) {
  broadcast({main}, 0, 3);
  order("end");
  broadcast({main}, 3, 60);
  order("allow");
  broadcast({main}, 60, 62);
  EXPECT_EQ(listed(0), "m60 m61");
}

TEST_F(Takeovers, TheNextRunMayNumberFromZeroAgainWithNewNames) {
  for (const int first : {0, 1400}) {
    channel = fmt::format("from{}", first);
    main.first = first;
    broadcast({main}, first, first + 5);
    for (int number = 0; number < 3; ++number) {
      wait(2s);
      const std::string name = fmt::format("again{}.ts", number);
      put(name, name, 0, "@main.2");
      const PackagerPlaylist again{.next = number + 1,
                                   .file = [](int at) { return fmt::format("again{}.ts", at); }};
      EXPECT_EQ(put("v.m3u8", again.text(), 0, "@main.2"), 200);
    }
    EXPECT_THAT(listed(0), EndsWith("4 | again0.ts again1.ts again2.ts"));
  }
}

TEST_F(Takeovers, TheNextRunKeepsAllItsOriginsButNeedsItsInitSegmentAgain) {
  main.head = "#EXT-X-MAP:URI=\"init.mp4\"\n";
  for (const auto& [content, count, status] : {std::tuple{"m", 310, 200}, {"n", 4, 200}, {"o", 2, 412}}) {
    wait(100ms);
    main = main.restarted(content);
    if (status == 200) put("init.mp4", "init", 0, main.label);
    for (int number = 0; number < count; ++number) {
      wait(2s);
      main.at((number + 1) % 3).upload(number);
      EXPECT_EQ(main.at(number % 3).list(number), status) << content << number;
    }
  }
  EXPECT_THAT(listed(0), EndsWith("m309 | n0 n1 n2 n3"));
}

TEST_F(Takeovers, CopiesThatAllBeginAgainStayOneSource) {
  broadcast({main, main.at(1), main.at(2)}, 0, 5);
  const Encoder again = main.restarted("n");
  for (int number = 0; number < 6; ++number) {
    wait(2s);
    for (const OriginIndex origin : kEveryOrigin) again.at(origin).start_push(number);
  }
  EXPECT_TRUE(broadcast({again.at(1), again.at(2)}, 6, 8));
  EXPECT_EQ(listed(0), "m0 m1 m2 m3 m4 | n0 n1 n2 n3 n4 n5 n6 n7");
}

TEST_F(Takeovers, ARingOfNamesIsRefusedAndBeginsNoRun) {
  for (int number = 0; number < 10; ++number) {
    wait(2s);
    const PackagerPlaylist ring{.first = std::max(0, number - 2), .next = number + 1, .file = [](int at) {
                                  return fmt::format("{}.ts", at % 4);
                                }};
    for (const OriginIndex origin : {0, 1}) {
      put(fmt::format("{}.ts", number % 4), std::to_string(number), origin, main.label);
      EXPECT_EQ(put("v.m3u8", ring.text(), origin, main.label), number < 4 ? 200 : 409);
    }
  }
  EXPECT_EQ(listed(0), "0 1 2 3");
}

TEST_F(Takeovers, AFileThatNoPlaylistListsMayChange) {
  for (int number = 0; number < 4; ++number) {
    put("thumbnail.jpg", std::to_string(number), 0, main.label);
    EXPECT_TRUE(broadcast({main}, number, number + 1));
  }
  EXPECT_EQ(listed(0), "m0 m1 m2 m3");
}

}  // namespace
}  // namespace tidewave::ingest
