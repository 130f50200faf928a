#include "net/io/thread_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>

namespace tidewave::net {
namespace {

TEST(ThreadPool, AJobThatHangsHoldsUpNoneThatCameWithIt) {
  constexpr int kThreads = 8;
  for (int round = 0; round < 50; ++round) {
    std::promise<void> last_has_begun;
    const std::shared_future<void> released = last_has_begun.get_future();
    ThreadPool pool(kThreads);
    for (int nth = 1; nth < kThreads; ++nth) pool.add([released] { released.wait(); });
    pool.add([&] { last_has_begun.set_value(); });
    ASSERT_EQ(released.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
}

TEST(ThreadPool, OneThreadRunsEachJobOnceAndInOrder) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> run;
  std::promise<void> all_have_run;
  ThreadPool pool(1);
  for (const int nth : expected) pool.add([&run, nth] { run.push_back(nth); });
  pool.add([&] { all_have_run.set_value(); });
  all_have_run.get_future().wait();
  EXPECT_EQ(run, expected);
}

}  // namespace
}  // namespace tidewave::net
