// Which upload a playlist means, where several have the same name.
#include <gtest/gtest.h>

#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

// The parameter is the URL's label.
class FileNames : public testing::TestWithParam<std::string>, public Rig {
 protected:
  void upload(const std::string& path, const std::string& content) { put(path, content, 0, GetParam()); }
  void pace() { wait(2s - world.elapsed() % 2s); }

  // Adds an entry to the playlist, and sends that.
  std::shared_ptr<Reply> start_list(const std::string& playlist, const std::string& path,
                                    bool breaks = false) {
    auto& all = entries_[playlist];
    all.emplace_back(path, breaks);
    const int next = static_cast<int>(all.size());
    const PackagerPlaylist text{
        .first = std::max(0, next - window),
        .next = next,
        .file = [&](int at) { return all[at].first; },
        .tags = [&](int at) { return all[at].second ? "#EXT-X-DISCONTINUITY\n" : ""; }};
    return start_put(playlist, text.text(), 0, GetParam());
  }
  int list(const std::string& playlist, const std::string& path, bool breaks = false) {
    return await(start_list(playlist, path, breaks)).status;
  }

  int window = 3;

 private:
  Table<std::vector<std::pair<std::string, bool>>> entries_;
};

TEST_P(FileNames, ALateSegmentIsNotAnotherRenditionsFromASubfolder) {
  for (window = 1; window <= 3; window += 2) {
    for (int number = 0; number < 4; ++number) {
      const std::string name = fmt::format("{}{}.ts", window, number);
      pace();
      upload("audio/" + name, "a" + name);
      EXPECT_EQ(list("audio.m3u8", "audio/" + name), 200);
      EXPECT_EQ(list("video.m3u8", name), 202);
      upload(name, name);
    }
  }
  EXPECT_EQ(listed(1), "10.ts 11.ts 12.ts 13.ts 30.ts 31.ts 32.ts 33.ts");
}

TEST_P(FileNames, ALateSegmentIsNotAnUnlistedOneFromASubfolder) {
  for (int number = 0; number < 4; ++number) {
    const std::string name = fmt::format("{}.ts", number);
    // An ad is sent ahead, and another rendition just before.
    if (number == 0) upload("ad/0.ts", "ad");
    wait(2100ms);
    if (number > 0) upload("other/" + name, "other");
    EXPECT_EQ(list("video.m3u8", name), 202);
    upload(name, name);
  }
  EXPECT_EQ(listed(0), "0.ts 1.ts 2.ts 3.ts");
}

TEST_P(FileNames, AFirstPlaylistWaitsForWhatShowsThatASubfolderIsAnothers) {
  pace();
  upload("audio/0.ts", "audio");
  const auto reply = start_list("video.m3u8", "0.ts");
  wait(200ms);
  list("audio.m3u8", "audio/0.ts");
  EXPECT_EQ(await(reply).status, 202);
  upload("0.ts", "video");
  EXPECT_EQ(listed(1), "video");
}

TEST_P(FileNames, OnlyTheFirstPlaylistWithBareNamesWaits) {
  for (int number = 0; number < 5; ++number) {
    pace();
    upload(fmt::format("media/{}.ts", number), std::to_string(number));
    EXPECT_EQ(list("v.m3u8", fmt::format("{}.ts", number)), 200);
    EXPECT_LT(world.elapsed() % 2s, number == 0 ? 600ms : 100ms);
  }
  EXPECT_EQ(listed(0), "0 1 2 3 4");
}

INSTANTIATE_TEST_SUITE_P(, FileNames, testing::Values("@main.1", ""),
                         [](const auto& info) { return info.param.empty() ? "unnamed" : "named"; });

}  // namespace
}  // namespace tidewave::ingest
