#include "base/pages.h"

#include <gtest/gtest.h>

#include <cstring>
#include <fstream>
#include <string>
#include <vector>

namespace tidewave {
namespace {

constexpr std::size_t kMiB = 1 << 20;

// What a limit on the process's data counts.
std::size_t writable_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmData:") continue;
  std::size_t kib = 0;
  status >> kib;
  return kib << 10;
}

TEST(Pages, AreWritableAndClaimLittleMoreThanWasAskedFor) {
  const std::size_t before = writable_bytes();
  std::size_t asked = 0;
  std::vector<std::shared_ptr<char>> blocks;
  for (const std::size_t size : {std::size_t{1}, 3 * kMiB + 1, 59 * kMiB, 2 * kMiB - 1, 70 * kMiB}) {
    ASSERT_TRUE(blocks.emplace_back(allocate_pages(size)));
    std::memset(blocks.back().get(), 1, size);
    asked += size;
    EXPECT_LT(writable_bytes(), before + asked + 4 * kMiB);
  }
}

}  // namespace
}  // namespace tidewave
