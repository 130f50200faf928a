// Uploads that must neither crash an origin nor keep it from returning.
#include <gmock/gmock.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

using testing::EndsWith;

class Crashes : public testing::Test, public Rig {
 protected:
  static std::string head(std::uint64_t first, int target = 2) {
    return fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n", target, first);
  }
  static std::string entry(std::string_view name, int seconds) {
    return fmt::format("#EXTINF:{},\n{}.ts\n", seconds, name);
  }
  static std::string audio(std::string_view name) {
    return fmt::format("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"{0}\",URI=\"{0}.m3u8\"\n", name);
  }
  static constexpr auto kVideo = "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nv.m3u8\n";
  static constexpr auto kBreak = "#EXT-X-DISCONTINUITY\n";

  void TearDown() override { EXPECT_THAT(publisher.failures, testing::IsEmpty()); }
};

TEST_F(Crashes, TwoLanguagesThatEachHaveOneLongSegmentGoOn) {
  put("master.m3u8", "#EXTM3U\n" + audio("en") + audio("fr") + kVideo, 0, "@main.1");
  std::map<std::string, std::pair<int, std::string>> lists;
  const auto push = [&](const std::string& name, int seconds) {
    auto& [count, text] = lists[name];
    const std::string file = fmt::format("{}-a-segment-numbered-{}", name, count);
    text += "#EXT-X-CUE-OUT-CONT:ElapsedTime=2,Duration=30\n" + entry(file, seconds);
    start_put(file + ".ts", fmt::format("{}{}", name, count++), 0, "@main.1");
    start_put(name + ".m3u8", head(0) + text, 0, "@main.1");
    wait(10ms);
  };
  for (int number = 0; number < 9; ++number, wait(2s)) {
    push("v", 2);
    if (number == 3 || number == 4) continue;
    for (const char* name : {"en", "fr"}) push(name, number == 5 ? 6 : 2);
  }
  EXPECT_THAT(listed(0), EndsWith("v8"));
  EXPECT_THAT(listed(1), EndsWith("en3 en4 en5 en6"));
  EXPECT_THAT(listed(2), EndsWith("fr3 fr4 fr5 fr6"));
}

// Only a sanitizer is sure to see this one.
TEST_F(Crashes, ADiscontinuityFreesNoEventThatIsBeingRead) {
  settings.defaults.operator_ends = true;
  reconfigure();
  const Encoder v{.rig = this, .tags = {{2, "#EXT-X-DISCONTINUITY"}}, .label = "@main.1"};
  v.push(0);
  v.upload(1);
  EXPECT_EQ(v.push(2), 200);
  EXPECT_EQ(listed(0), "v0 v1 | v2");
}

TEST_F(Crashes, NumbersThatAreFarApartDivideByNothing) {
  for (const int bits : {62, 53}) {
    channel = fmt::format("bits{}", bits);
    const auto low = [&](const std::string& name, int seconds) {
      return put(name + ".m3u8", head(0) + entry(name, seconds));
    };
    const auto high = [&](const std::string& name, int seconds) {
      return put(name + ".m3u8", head(std::uint64_t{1} << bits) + kBreak + entry(name, seconds));
    };
    low("a", 2);
    wait(6s);
    const int status = high("a", 2);
    low("b", 2);
    wait(1500ms);
    high("c", 1);
    low("d", 1);
    wait(5s);
    EXPECT_EQ(status, bits == 62 ? 400 : 202);
  }
}

TEST_F(Crashes, TwoSilentRunsDoNotTakeTurnsOnAir) {
  // Each entry is a length, after a '|' for a discontinuity.
  const auto list = [&](const std::string& name, int first, std::string_view entries,
                        OriginIndex origin = 0) {
    std::string text = head(first, name == "v" ? 6 : 2);
    for (const char each : entries)
      text += each == '|' ? kBreak : entry(name + std::to_string(first++), each - '0');
    start_put(name + ".m3u8", text, origin);
  };
  const auto upload = [&](Duration after, const std::string& name, OriginIndex origin = 0) {
    wait(after);
    start_put(name + ".ts", name, origin);
    wait(10ms);
  };
  start_put("master.m3u8", "#EXTM3U\n" + audio("a") + kVideo);
  upload(10ms, "a2");
  list("a", 0, "22|2");
  upload(1010ms, "v3");
  list("v", 1, "666");
  upload(2010ms, "a9", 1);
  list("a", 7, "222", 1);
  upload(250ms, "v10");
  list("v", 8, "26|6");
  wait(1s);
  list("a", 9, "2|22");
  wait(10ms);
  list("v", 9, "6|66");
  wait(8s);
  EXPECT_LT(publisher.notices.size(), 20);
}

}  // namespace
}  // namespace tidewave::ingest
