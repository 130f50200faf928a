// The master that is offered while some renditions have not come.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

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

}  // namespace
}  // namespace tidewave::ingest
