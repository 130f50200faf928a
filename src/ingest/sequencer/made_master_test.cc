// Players play these masters in tests/end_to_end/ordinary-input.test.mjs.
#include "ingest/sequencer/made_master.h"

#include <gmock/gmock.h>

#include "manifest/playlist.h"

namespace tidewave::ingest {
namespace {

using media::Kind;
using media::Stream;

const Stream kSmall{Kind::kVideo, "avc1.42c01e", 640, 360};
const Stream kLarge{Kind::kVideo, "avc1.640028", 1920, 1080};
const Stream kText{Kind::kSubtitles, "wvtt"};

Stream audio(const char* language = "", const char* codec = "mp4a.40.2") {
  return {.kind = Kind::kAudio, .codec = codec, .channels = 2, .language = language};
}

class MadeMaster : public testing::Test {
 protected:
  // A segment at that rate, one at half of it, and a very short one at ten times as much.
  void add(std::uint32_t bits_per_second, const std::vector<Stream>& streams) {
    const auto decoding = std::make_shared<timeline::Decoding>(timeline::Decoding{.streams = streams});
    const auto slot = [&](std::uint32_t size, Duration length) {
      return timeline::Slot{.object = {.size = size}, .duration = length, .decoding = decoding};
    };
    const timeline::Track::Block slots{slot(bits_per_second / 4, 2s), slot(bits_per_second / 8, 2s),
                                       slot(bits_per_second / 8, 100ms)};
    event.tracks.push_back(std::make_shared<timeline::Track>(
        timeline::Track{.next = 3, .blocks = {std::make_shared<timeline::Track::Block>(slots)}}));
  }

  std::vector<timeline::Variant> variants() const { return make_master(event).variants; }

  std::string text() const {
    const std::string all = manifest::write_master_playlist(make_master(event), {.pathways = {{}}});
    return all.substr(std::string_view("#EXTM3U\n#EXT-X-VERSION:6").size());
  }

  timeline::Event event;
};

TEST_F(MadeMaster, SaysThatVideoHasNoAudio) {
  add(800'000, {kSmall});
  EXPECT_EQ(text(), R"(
#EXT-X-STREAM-INF:BANDWIDTH=800000,RESOLUTION=640x360,CODECS="avc1.42c01e"
0.m3u8
)");
}

TEST_F(MadeMaster, OffersMuxedVariantsAsOneLadderAndAudioAloneAsAnother) {
  add(800'000, {kSmall, audio()});
  add(4'000'000, {kLarge, audio()});
  add(64'000, {audio()});
  EXPECT_EQ(text(), R"(
#EXT-X-STREAM-INF:BANDWIDTH=800000,RESOLUTION=640x360,CODECS="avc1.42c01e,mp4a.40.2"
0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=4000000,RESOLUTION=1920x1080,CODECS="avc1.640028,mp4a.40.2"
1.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=64000,CODECS="mp4a.40.2"
2.m3u8
)");
  for (const auto name : {&timeline::Variant::ladder, &timeline::Variant::family}) {
    EXPECT_EQ(variants()[0].*name, variants()[1].*name);
    EXPECT_NE(variants()[0].*name, variants()[2].*name);
  }
}

TEST_F(MadeMaster, GroupsAudioByCodecAndAddsItsBandwidth) {
  add(64'000, {audio("eng")});
  add(800'000, {kSmall});
  add(96'000, {audio("eng")});
  add(192'000, {audio("fra", "ec-3")});
  add(800, {kText});
  EXPECT_EQ(text(), R"(
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-ec-3",NAME="fra",LANGUAGE="fra",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="3.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-mp4a.40.2",NAME="eng",LANGUAGE="eng",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="0.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-mp4a.40.2",NAME="eng 2",LANGUAGE="eng",CHANNELS="2",URI="2.m3u8"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="Main",DEFAULT=YES,AUTOSELECT=YES,URI="4.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=992000,RESOLUTION=640x360,CODECS="avc1.42c01e,ec-3",AUDIO="audio-ec-3",SUBTITLES="subtitles"
1.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=896000,RESOLUTION=640x360,CODECS="avc1.42c01e,mp4a.40.2",AUDIO="audio-mp4a.40.2",SUBTITLES="subtitles"
1.m3u8
)");
}

TEST_F(MadeMaster, DoesNotLetPlayersAdaptBetweenLanguages) {
  add(64'000, {audio("eng")});
  add(96'000, {audio("fra")});
  ASSERT_EQ(variants().size(), 1);
  EXPECT_THAT(text(), testing::HasSubstr(
                          "URI=\"1.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=96000,CODECS=\"mp4a.40.2\",AUDIO="));
}

TEST_F(MadeMaster, StatesNothingThatItCouldNotRead) {
  add(8000, {});
  EXPECT_EQ(text(), "\n#EXT-X-STREAM-INF:BANDWIDTH=8000\n0.m3u8\n");
  add(8000, {kSmall, audio("", "mp4a")});
  EXPECT_TRUE(variants().empty());
  event.tracks.erase(event.tracks.begin());
  EXPECT_EQ(text(), "\n#EXT-X-STREAM-INF:BANDWIDTH=8000,RESOLUTION=640x360\n0.m3u8\n");
  event.tracks.clear();
  add(800, {kText});
  EXPECT_TRUE(variants().empty());
}

}  // namespace
}  // namespace tidewave::ingest
