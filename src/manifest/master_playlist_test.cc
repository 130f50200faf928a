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

}  // namespace
}  // namespace tidewave::timeline
