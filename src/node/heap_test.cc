#include "node/heap.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "base/digest.h"

namespace tidewave::node {
namespace {

TEST(Heap, AThreadKeepsLittleOfAFileThatItOnceRead) {
  constexpr std::size_t kThreads = 8;
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer has replaced malloc";
  keep_little_free_memory();
  Digest::of("so that the library has set itself up");
  const std::size_t before = mallinfo2().arena;

  std::latch all_have_an_arena(kThreads);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Digest::of("so that its small blocks come first");
      Digest::of(std::string(800 << 10, 'x'));
      all_have_an_arena.arrive_and_wait();
    });
  }
  threads.clear();
  EXPECT_LT(mallinfo2().arena, before + kThreads * (256 << 10));
}

}  // namespace
}  // namespace tidewave::node
