#include "base/page_space.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <span>

namespace tidewave {
namespace {

class PageSpaceTest : public testing::Test {
 protected:
  enum class Page : std::uint8_t { kUnmapped, kEmpty, kResident };

  Page state_of(char* address) const {
    unsigned char resident = 0;
    if (mincore(address, page, &resident) != 0) return Page::kUnmapped;
    return (resident & 1) != 0 ? Page::kResident : Page::kEmpty;
  }
  std::span<char> take_filled(std::size_t pages, char content) {
    const std::span block(space.take(pages * page), pages * page);
    std::memset(block.data(), content, block.size());
    return block;
  }
  void release(std::span<char> block) { space.release(block.data(), block.size()); }

  const std::size_t page = getpagesize();
  PageSpace space{10};
};

TEST_F(PageSpaceTest, BlocksThatGoBetweenOthersFreeTheirMemoryAndSplitOnlyAFewMappings) {
  std::vector<std::span<char>> blocks(201);
  for (std::span<char>& block : blocks) block = take_filled(1, 'a');
  std::map<Page, int> states;
  for (std::size_t nth = 1; nth < blocks.size(); nth += 2) {
    release(blocks[nth]);
    ++states[state_of(blocks[nth].data())];
  }
  EXPECT_EQ(states, (std::map<Page, int>{{Page::kUnmapped, 9}, {Page::kEmpty, 91}}));

  for (std::size_t nth = 0; nth < blocks.size(); nth += 2) release(blocks[nth]);
  EXPECT_EQ(state_of(blocks[101].data()), Page::kUnmapped);
}

TEST_F(PageSpaceTest, BytesThatTheKernelHasBorrowedOutlastTheReuseOfTheirAddress) {
  PageSpace crowded(1);
  const std::array blocks{crowded.take(page), crowded.take(page), crowded.take(page)};
  std::memset(blocks[1], 'a', page);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const iovec lent{blocks[1], page};
  ASSERT_EQ(vmsplice(ends[1], &lent, 1, 0), page);
  crowded.release(blocks[1], page);
  ASSERT_EQ(crowded.take(page), blocks[1]);
  std::memset(blocks[1], 'b', page);

  std::string sent(page, '\0');
  ASSERT_EQ(read(ends[0], sent.data(), page), page);
  EXPECT_EQ(sent, std::string(page, 'a'));
  for (const int end : ends) close(end);
}

TEST_F(PageSpaceTest, NoBlockOverlapsAnotherWhateverTheOrder) {
  std::mt19937 random(1);
  std::vector<std::pair<std::span<char>, char>> blocks(100);
  for (int step = 0; step < 5000; ++step) {
    auto& [block, content] = blocks[random() % blocks.size()];
    for (std::size_t at = 0; at < block.size(); at += page) ASSERT_EQ(block[at], content);
    if (!block.empty()) release(block);
    content = static_cast<char>(1 + step % 100);
    block = take_filled(1 + random() % (step % 50 == 0 ? 1000 : 8), content);
  }
}

}  // namespace
}  // namespace tidewave
