// The master that is offered while it, or some of its renditions, have not come.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"
#include "support/known_issue.h"

namespace tidewave::ingest {
namespace {

TEST(PartOfAMaster, SoundOrSubtitlesThatComeLongBeforeThePicturesAreNotOfferedAsAVariant) {
  for (const std::string_view type : {"AUDIO", "SUBTITLES"}) {
    Rig rig;
    const Encoder early{.rig = &rig, .name = "a", .content = "a", .label = "@main.1"};
    const Encoder pictures{.rig = &rig, .name = "v", .content = "v", .label = "@main.1"};
    rig.put("master.m3u8",
            fmt::format("#EXTM3U\n#EXT-X-MEDIA:TYPE={0},GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
                        "#EXT-X-STREAM-INF:BANDWIDTH=1000,{0}=\"a\"\nv.m3u8\n",
                        type),
            0, "@main.1");
    broadcast({early}, 0, 6);
    EXPECT_EQ(rig.master_playlist(), "");
    broadcast({early, pictures}, 6, 9);
    EXPECT_THAT(rig.master_playlist(), testing::HasSubstr(fmt::format("BANDWIDTH=1000,{}=\"a\"", type)));
  }
}

// ffmpeg's `dash` muxer numbers its playlists by stream, so the sound has the first number after the sizes.
class NumberedPlaylists : public testing::Test {
 protected:
  void run(int start, int sizes, bool offers_sound_as_a_variant = false) {
    const std::string label = is_named ? fmt::format("@main.{}", start) : "@main";
    std::string master =
        fmt::format("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"p{}.m3u8\"\n", sizes);
    std::vector<Encoder> encoders;
    for (int nth = 0; nth <= sizes; ++nth) {
      const bool is_sound = nth == sizes;
      encoders.push_back({.rig = &rig,
                          .name = fmt::format("p{}", nth),
                          .content = fmt::format("{}{}-{}-", is_sound ? "a" : "v", nth, start),
                          .label = label,
                          .began = rig.world.elapsed()});
      if (is_sound && !offers_sound_as_a_variant) continue;
      master += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={},CODECS=\"{}mp4a.40.2\",AUDIO=\"a\"\np{}.m3u8\n",
                            1000 + nth, is_sound ? "" : "avc1.640028,", nth);
    }
    ASSERT_EQ(rig.put("master.m3u8", master, 0, label), 200);
    for (int number = 0; number < 4; ++number) {
      rig.wait(2s);
      for (const Encoder& encoder : encoders) encoder.start_push(number);
    }
    rig.wait(1s);
  }

  void expect_a_new_event(int sizes) {
    const auto& events = rig.state().channel(rig.channel)->events;
    ASSERT_EQ(events.size(), 2);
    for (std::size_t track = 0; track < events.front()->tracks.size(); ++track)
      EXPECT_THAT(rig.listed(*events.front(), track), testing::MatchesRegex("([av][0-9]-1-[0-3] ?){4}"));
    const timeline::Master& master = *rig.event().master;
    EXPECT_EQ(rig.event().tracks.size(), sizes + 1);
    EXPECT_EQ(rig.listed(master.alternatives.at(0).track.value_or(0)),
              fmt::format("a{0}-2-0 a{0}-2-1 a{0}-2-2 a{0}-2-3", sizes));
    for (int nth = 0; nth < sizes; ++nth) {
      EXPECT_EQ(rig.listed(master.variants.at(nth).track),
                fmt::format("v{0}-2-0 v{0}-2-1 v{0}-2-2 v{0}-2-3", nth));
    }
  }

  Rig rig;
  bool is_named = true;
};

TEST_F(NumberedPlaylists, AnUnnamedRestartWithASizeMoreKeepsVideoOutOfTheAudio) {
  is_named = false;
  run(1, 2);
  run(2, 3);
  expect_a_new_event(3);
}

TEST_F(NumberedPlaylists, ARestartWithASizeMoreBeginsANewEvent) {
  run(1, 2);
  run(2, 3);
  expect_a_new_event(3);
}

TEST_F(NumberedPlaylists, ARestartWithASizeFewerBeginsANewEvent) {
  run(1, 3);
  run(2, 2);
  expect_a_new_event(2);
}

TEST_F(NumberedPlaylists, SoDoesOneWhoseSoundIsAVariantToo) {
  run(1, 3, true);
  run(2, 2, true);
  expect_a_new_event(2);
}

TEST_F(NumberedPlaylists, SoundThatBecomesAVariantTooOrCeasesToGoesOnInTheSameEvent) {
  run(1, 2);
  run(2, 2, true);
  run(3, 2);
  EXPECT_EQ(rig.state().channel(rig.channel)->events.size(), 1);
}

class LonePlaylist : public testing::Test {
 protected:
  // Runs an encoder that sends no master, and lets it die.
  void run(int start, const std::string& name, bool is_named = true) {
    const Encoder encoder{.rig = &rig,
                          .name = name,
                          .content = fmt::format("{}{}-", name, start),
                          .label = is_named ? fmt::format("@main.{}", start) : ""};
    broadcast({encoder}, 0, 6);
    rig.wait(2s);
  }
  std::size_t events() const { return rig.state().channel(rig.channel)->events.size(); }
  std::string offered() const {
    return rig.event().master ? rig.listed(rig.event().master->variants.at(0).track) : "";
  }

  Rig rig;
};

TEST_F(LonePlaylist, ThatComesBackUnderAnotherNameIsOfferedInANewEvent) {
  run(1, "v");
  run(2, "w");
  EXPECT_EQ(events(), 2);
  EXPECT_EQ(offered(), "w2-0 w2-1 w2-2 w2-3 w2-4 w2-5");
  run(3, "v");
  EXPECT_THAT(offered(), testing::EndsWith("v3-0 v3-1 v3-2 v3-3 v3-4 v3-5"));
}

TEST_F(LonePlaylist, ThatIsJoinedByAnotherAtARestartIsStillOffered) {
  run(1, "v");
  const Encoder old{.rig = &rig, .content = "v2-", .label = "@main.2"};
  broadcast({{.rig = &rig, .name = "w", .label = old.label}, old}, 0, 6);
  EXPECT_EQ(events(), 1);
  EXPECT_THAT(offered(), testing::EndsWith("v2-5"));
}

TEST_F(LonePlaylist, ThatKeepsItsNameGoesOnInTheSameEvent) {
  run(1, "v");
  run(2, "v");
  EXPECT_EQ(events(), 1);
  EXPECT_THAT(offered(), testing::EndsWith("v1-5 | v2-0 v2-1 v2-2 v2-3 v2-4 v2-5"));
}

TEST_F(LonePlaylist, OfSoundGoesOnInTheSameEventWhenItsMasterComesLate) {
  run(1, "v");
  rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"mp4a.40.2\"\nv.m3u8\n", 0,
          "@main.1");
  broadcast({{.rig = &rig, .content = "v1-", .label = "@main.1"}}, 6, 8);
  EXPECT_EQ(events(), 1);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("mp4a"));
}

// ffmpeg sends its master once every playlist exists, and x264's first segment has 10 s by default.
TEST_F(LonePlaylist, IsNotOfferedWhileItsPicturesMayBeOnTheirWay) {
  broadcast({{.rig = &rig, .name = "a", .label = "@main.1"}}, 0, 4);
  rig.wait(1900ms);
  EXPECT_KNOWN_ISSUE("unreadable-media", offered(), testing::IsEmpty(), testing::StrEq("a0 a1 a2 a3"));
}

TEST_F(LonePlaylist, OfAnUnnamedRunIsOfferedUnderAnotherNameToo) {
  run(1, "v", false);
  run(2, "w", false);
  EXPECT_THAT(offered(), testing::HasSubstr("w2-5"));
}

class NextMaster : public testing::Test {
 protected:
  NextMaster() {
    broadcast({first}, 0, 1);
    send_master(first, "avc1.640028");
    broadcast({first}, 1, 3);
  }

  void send_master(const Encoder& encoder, std::string_view codecs) {
    const std::string text =
        fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"{}\"\nv.m3u8\n", codecs);
    ASSERT_EQ(rig.put("master.m3u8", text, encoder.origin, encoder.label), 200);
  }

  void restart_with_another_codec(Duration master_after) {
    second.start_push(0);
    rig.wait(master_after);
    send_master(second, "hvc1.1.6.L93.B0");
    broadcast({second}, 1, 3);
  }

  Rig rig;
  const Encoder first{.rig = &rig, .content = "a", .label = "@main.1"};
  const Encoder second{.rig = &rig, .content = "b", .label = "@main.2"};
};

TEST_F(NextMaster, IsUsedThoughItCameToAnotherOriginThanThePlaylists) {
  send_master(first.at(1), "avc1.640032");
  broadcast({first}, 3, 4);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("avc1.640032"));
}

TEST_F(NextMaster, IsUsedFromAnotherOriginIfItNamesAPlaylistThatTheRunHasAdded) {
  Encoder added = first;
  added.name = "w";
  added.first = 3;
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"avc1.640028\"\nv.m3u8\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS=\"avc1.640028\"\nw.m3u8\n",
          1, first.label);
  broadcast({first, added}, 3, 7);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("BANDWIDTH=2000"));
}

TEST_F(NextMaster, OfASecondEncoderUnderTheSameUrlDoesNotEndTheEvent) {
  send_master(first.at(1), "hvc1.1.6.L93.B0");
  broadcast({first}, 3, 5);
  EXPECT_EQ(rig.listed(0), "a0 a1 a2 a3 a4");
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("avc1.640028"));
}

TEST_F(NextMaster, IsUsedThoughItCameWhileTheChannelWasTakenDown) {
  ASSERT_TRUE(rig.command({"take-down", {{"channel", "match"}}}));
  EXPECT_EQ(rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"hvc1\"\nv.m3u8\n", 0,
                    second.label),
            403);
  EXPECT_FALSE(broadcast({second}, 0, 2));
  EXPECT_EQ(rig.state().channel("match"), nullptr);
  ASSERT_TRUE(rig.command({"allow", {{"channel", "match"}}}));
  broadcast({second}, 2, 6);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("hvc1"));
}

TEST_F(NextMaster, IsTheLastOfThoseThatARestartSentDuringATakeDown) {
  ASSERT_TRUE(rig.command({"take-down", {{"channel", "match"}}}));
  for (const std::string_view codec : {"av01", "hvc1"}) {
    rig.put("master.m3u8",
            fmt::format("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"{}\"\nv.m3u8\n", codec), 0,
            second.label);
    broadcast({second}, 0, 1);
  }
  ASSERT_TRUE(rig.command({"allow", {{"channel", "match"}}}));
  broadcast({second}, 1, 5);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("hvc1"));
}

TEST_F(NextMaster, IsNotAStraysThatCameUnderTheSameUrlDuringATakeDown) {
  ASSERT_TRUE(rig.command({"take-down", {{"channel", "match"}}}));
  EXPECT_EQ(rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nw.m3u8\n", 0, first.label), 403);
  ASSERT_TRUE(rig.command({"allow", {{"channel", "match"}}}));
  broadcast({first}, 3, 9);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("avc1.640028"));
}

TEST_F(NextMaster, IsUsedThoughItCameWhileTheChannelHadNoPlace) {
  rig.settings.max_channels = 1;
  rig.reconfigure();
  ASSERT_TRUE(rig.command({"take-down", {{"channel", "match"}}}));
  rig.channel = "other";
  ASSERT_EQ(first.upload(0), 200);
  rig.channel = "match";
  ASSERT_TRUE(rig.command({"allow", {{"channel", "match"}}}));
  EXPECT_EQ(rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"hvc1\"\nv.m3u8\n", 0,
                    second.label),
            403);
  ASSERT_TRUE(rig.command({"take-down", {{"channel", "other"}}}));
  broadcast({second}, 0, 4);
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("hvc1"));
}

TEST_F(NextMaster, IsNotThatOfACopyThatDiffers) {
  const Encoder odd = first.at(1).holding("odd");
  broadcast({first, first.at(2), first.at(1)}, 3, 5);
  EXPECT_FALSE(broadcast({first, first.at(2), odd}, 5, 7));
  EXPECT_EQ(
      rig.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS=\"avc1.640032\"\nv.m3u8\n",
              odd.origin, odd.label),
      409);
  broadcast({first, first.at(2), odd}, 7, 8);
  EXPECT_EQ(rig.listed(0), "a0 a1 a2 a3 a4 a5 a6 a7");
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("avc1.640028"));
}

// As ffmpeg sends it.
TEST_F(NextMaster, JustAfterTheFirstPlaylistKeepsAnotherCodecOutOfTheOldEvent) {
  restart_with_another_codec(100ms);
  EXPECT_EQ(rig.listed(0), "b0 b1 b2");
}

TEST_F(NextMaster, LongAfterTheFirstPlaylistKeepsAnotherCodecOutOfTheOldEvent) {
  restart_with_another_codec(1s);
  EXPECT_KNOWN_ISSUE("unreadable-media", rig.listed(0), testing::StrEq("b0 b1 b2"), testing::StrEq("b1 b2"));
}

TEST_F(NextMaster, IsAwaitedForANewEvent) {
  ASSERT_EQ(first.end(2), 200);
  rig.wait(10s);
  restart_with_another_codec(100ms);
  EXPECT_EQ(rig.listed(0), "b0 b1 b2");
  EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("hvc1"));
}

}  // namespace
}  // namespace tidewave::ingest
