#include "cache/store/page_cache.h"

#include <gtest/gtest.h>

namespace tidewave::cache {
namespace {

TEST(PageReader, ReadingsShareRoomForTheirPagesAndAreRefusedBeyondIt) {
  PageCache cache;
  cache.size_by(0, 200 << 20);
  std::vector<std::function<void(const Result<VerifiedBody>&)>> fetches;
  PageReader reader(cache, [&](const ObjectRef&, auto done) { fetches.push_back(std::move(done)); });
  int refused = 0;
  const auto read = [&](std::uint64_t first, std::uint64_t next) {
    const auto attempt = [=](const timeline::PageSource& pages) {
      for (timeline::PageRef page{.index = first}; page.index < next; ++page.index) {
        page.object = {.digest = Digest::of(std::to_string(page.index)), .size = 10 << 20};
        pages(page);
      }
    };
    reader.read("match", 1, attempt, [&](const Result<>& outcome) { refused += outcome ? 0 : 1; });
  };

  read(0, 11);
  EXPECT_EQ(refused, 1);
  EXPECT_TRUE(fetches.empty());
  for (int viewer = 0; viewer < 100; ++viewer) read(0, 8);
  EXPECT_EQ(refused, 1);
  read(8, 12);
  EXPECT_EQ(refused, 2);
  fetches.clear();
  read(8, 12);
  EXPECT_EQ(refused, 2);
}

}  // namespace
}  // namespace tidewave::cache
