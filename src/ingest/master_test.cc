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
  KNOWN_ISSUE("master-at-another-origin",
              { EXPECT_THAT(rig.master_playlist(), testing::HasSubstr("avc1.640032")); });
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

TEST_F(NextMaster, IsNotThatOfACopyThatDiffers) {
  const Encoder odd = first.at(1).holding("odd");
  broadcast({first, first.at(1)}, 3, 5);
  EXPECT_FALSE(broadcast({first, odd}, 5, 7));
  send_master(odd, "avc1.640032");
  broadcast({first, odd}, 7, 8);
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
  KNOWN_ISSUE("late-master", { EXPECT_EQ(rig.listed(0), "b0 b1 b2"); });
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
