#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// ffmpeg writes such a playlist when lost sound returns.
TEST(ShortSegments, ThatFillAPlaylistDoNotSetTheLengthOfTheGapsAfterThem) {
  Rig rig;
  rig.put("master.m3u8",
          "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"a\",URI=\"a.m3u8\"\n"
          "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n",
          0, "@main.1");
  const Encoder video{.rig = &rig, .label = "@main.1"};
  const Encoder sound{.rig = &rig, .name = "a", .label = "@main.1"};
  broadcast({video, sound}, 0, 3);
  std::string text = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:3\n";
  for (int number = 3; number < 8; ++number) {
    sound.upload(number);
    text += fmt::format("#EXTINF:0.021,\n{}\n", sound.segment_path(number));
  }
  rig.put(sound.path(), text, 0, sound.label);
  broadcast({video}, 3, 13);
  const timeline::Track& track = *rig.event().tracks.at(1);
  EXPECT_EQ(track.newest().kind, timeline::Slot::Kind::kGap);
  EXPECT_EQ(track.newest().duration, 2s);
  EXPECT_LT(track.next, 20);
}

}  // namespace
}  // namespace tidewave::ingest
