#include <gmock/gmock.h>

#include "manifest/mpd_fixture.h"

namespace tidewave::timeline {
namespace {

TEST(MasterPlaylist, VideoWithNoCodecsBesideAnAudioVariantGetsThemFromItsMedia) {
  const Fmp4Broadcast match;
  Master master{.alternatives = {{.track = Fmp4Broadcast::kEnglish, .group = "sound"}},
                .variants = {{.track = 0, .groups = {{GroupType::kAudio, "sound"}}}}};
  EXPECT_FALSE(manifest::with_all_codecs(match.event(), master));
  master.variants.push_back({.track = Fmp4Broadcast::kEnglish, .codecs = {"mp4a.40.5"}});
  const Master whole = manifest::with_all_codecs(match.event(), master).value_or(master);
  EXPECT_THAT(whole.variants[0].codecs, testing::ElementsAre("avc1.64001f", "mp4a.40.2"));
  EXPECT_EQ(whole.variants[1], master.variants[1]);
}

TEST(MasterPlaylist, UnderSteeringEachPlaylistHasAnIdThatIsTheSameInAllPathways) {
  const Master master{.alternatives = {{.track = 2, .group = "64", .name = "English"},
                                       {.track = 3, .group = "128", .name = "English"},
                                       {.track = 4,
                                        .group = "128",
                                        .name = "Own",
                                        .other_attributes = R"(STABLE-RENDITION-ID="own")"}},
                      .variants = {{.track = 0, .bandwidth = 9}, {.track = 1, .bandwidth = 9}}};
  const auto ids_in = [&](const manifest::Offer& offer) {
    const std::string text = manifest::write_master_playlist(master, offer);
    std::string ids;
    for (std::size_t at = 0; (at = text.find("STABLE-", at)) != std::string::npos;) {
      at = text.find('"', at) + 1;
      ids += text.substr(at, text.find('"', at) - at) + " ";
    }
    return ids;
  };
  const std::string once = "track-2 track-3 own track-0 track-1 ";
  EXPECT_EQ(ids_in({.pathways = {{.id = "main"}, {.id = "backup"}}}), once + once);
  EXPECT_EQ(ids_in({.pathways = {{}}}), "own ");
}

TEST(MasterPlaylist, EachVideoRangeHasAnIFrameVariantThatStatesIt) {
  Fmp4Broadcast match;
  const Master master{.variants = {{.track = 0, .bandwidth = 2, .other_attributes = "SCORE=1,VIDEO-RANGE=PQ"},
                                   {.track = 0, .bandwidth = 1}}};
  match.publish(1, [](AddSegment& segment) { segment.object.key_frame_end = 2; });
  EXPECT_THAT(manifest::i_frame_variants(match.event(), master),
              testing::ElementsAre(testing::Field(&Variant::other_attributes, "VIDEO-RANGE=PQ"),
                                   testing::Field(&Variant::other_attributes, "")));
}

}  // namespace
}  // namespace tidewave::timeline
