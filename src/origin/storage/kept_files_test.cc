// Every object that is listed has its copies, on origins that really delete.
#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

// A main and a backup encoder. Now and then each lists again, after a discontinuity, a file of any age.
class KeptFiles : public testing::TestWithParam<int>, public Trio {
 protected:
  KeptFiles() : Trio(GetParam()) { settings.ingest.defaults.retention = GetParam() % 2 == 0 ? 600s : 20s; }

  void send(const std::string& source, const std::string& path, std::string body) {
    const std::string target = fmt::format("/ingest/match@{}.1/{}", source, path);
    pending.push_back(
        client.send({host(source == "main" ? 0 : 1).name(), kIngestPort},
                    {http::Method::kPut, target, bearer_header("ingest"), Bytes(std::move(body))},
                    [](const Result<http::Response>&) {}));
    world.run_for(20ms);
  }

  void push(const std::string& source) {
    std::vector<std::size_t>& files = listed[source];
    const int next = static_cast<int>(files.size());
    files.push_back(next > 0 && world.chance(0.15) ? files[world.below(next)] : next);
    const auto is_fresh = [&](int number) { return std::cmp_equal(files[number], number); };
    if (is_fresh(next)) send(source, fmt::format("{}.ts", next), fmt::format("{} {}", source, next));
    const auto tags = [&](int number) {
      return number == 0 || (is_fresh(number) && is_fresh(number - 1)) ? "" : "#EXT-X-DISCONTINUITY\n";
    };
    const PackagerPlaylist playlist{.first = std::max(next - 4, 0),
                                    .next = next + 1,
                                    .file = [&](int number) { return fmt::format("{}.ts", files[number]); },
                                    .tags = tags};
    send(source, "v.m3u8", playlist.text());
  }

  std::size_t fewest_copies() {
    std::array<sim::MemoryDisk::Image, kOrigins> disks;
    for (std::size_t at = 0; at < kOrigins; ++at) disks[at] = host(at).disk().synced_image();
    std::size_t fewest = kOrigins;
    origin(0).state().for_each_object([&](const timeline::Object& object) {
      const auto has_it = [&](const auto& disk) { return disk.contains("objects/" + object.digest.hex()); };
      fewest = std::min<std::size_t>(fewest, std::ranges::count_if(disks, has_it));
    });
    return fewest;
  }

  std::map<std::string, std::vector<std::size_t>> listed;
  std::vector<Handle> pending;
};

TEST_P(KeptFiles, EveryListedObjectHasItsCopies) {
  ASSERT_TRUE(form());
  for (int round = 0; round < 120; ++round) {
    if (round < 60) push("main");
    push("backup");
    world.run_for(2s - world.elapsed() % 2s);
    ASSERT_GE(fewest_copies(), 2) << "in round " << round;
  }
  EXPECT_GT(origin(0).state().channel("match")->newest().frontier(), 100);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(figure(at, "copies_missing"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptFiles, testing::Range(1, 5));

}  // namespace
}  // namespace tidewave::origin
