#include "net/io/loop.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

namespace tidewave::net {
namespace {

TEST(Loop, RunsTimersInOrderAndNeverEarly) {
  Loop loop;
  std::vector<int> order;
  const Instant start = loop.now();
  const Handle early = loop.after(1ms, [&] { order.push_back(1); });
  const Handle late = loop.after(20ms, [&] { order.push_back(2); });
  ASSERT_TRUE(loop.run_until([&] { return order.size() == 2; }, 30s));
  EXPECT_EQ(order, std::vector({1, 2}));
  EXPECT_GE(loop.now() - start, 20ms);
}

TEST(Loop, ATimerThatIsAlreadyDueCanStillBeCancelled) {
  Loop loop;
  int runs = 0;
  std::array<Handle, 2> timers;
  for (Handle& timer : timers) {
    timer = loop.after(0s, [&] {
      timers = {};
      ++runs;
    });
  }
  const Handle end = loop.after(10ms, [&] { loop.stop(); });
  std::this_thread::sleep_for(2ms);
  loop.run();
  EXPECT_EQ(runs, 1);
}

TEST(Loop, GatheringLosesNoWork) {
  Loop loop;
  int left = 5;
  Handle timer;
  const std::function<void()> step = [&] {
    loop.gather_work();
    if (--left == 0) return loop.post([&] { loop.stop(); });
    timer = loop.after(100us, step);
  };
  loop.post(step);
  loop.run();
  EXPECT_EQ(left, 0);
}

TEST(Loop, WaitsForWorkFromAnotherThread) {
  Loop loop;
  bool ran = false;
  const std::jthread other([&] {
    std::this_thread::sleep_for(10ms);
    loop.post([&] {
      ran = true;
      loop.stop();
    });
  });
  loop.run();
  EXPECT_TRUE(ran);
}

TEST(Loop, ADiskThatHangsHoldsUpNeitherLongWorkNorTheEnd) {
  std::promise<void> disk_answers;
  std::atomic<bool> has_begun = false;
  {
    Loop loop;
    loop.offload(Loop::Lane::kDisk, [&has_begun, answer = disk_answers.get_future().share()] {
      has_begun = true;
      answer.wait();
      return [] { FAIL() << "its loop is gone"; };
    });
    bool long_work_is_done = false;
    loop.offload(Loop::Lane::kLong, [&] { return [&] { long_work_is_done = true; }; });
    EXPECT_TRUE(loop.run_until([&] { return has_begun && long_work_is_done; }, 30s));
  }
  disk_answers.set_value();
}

TEST(Loop, AFileAtItsLimitOfSizeIsAnErrorAndNoSignal) {
  const Loop loop;
  const int file = memfd_create("limited", MFD_CLOEXEC);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &none);
  const int error = write(file, "a", 1) < 0 ? errno : 0;
  setrlimit(RLIMIT_FSIZE, &usual);
  close(file);
  EXPECT_EQ(error, EFBIG);
}

TEST(Loop, LongWorkHoldsUpNeitherTheLoopNorShortWork) {
  std::promise<void> short_work_is_done;
  Loop loop;
  bool long_work_is_done = false;
  loop.offload(Loop::Lane::kLong, [&] {
    short_work_is_done.get_future().wait();
    return [&] { long_work_is_done = true; };
  });
  loop.offload(Loop::Lane::kShort, [&, loops_thread = std::this_thread::get_id()] {
    EXPECT_NE(std::this_thread::get_id(), loops_thread);
    return [&, loops_thread] {
      EXPECT_EQ(std::this_thread::get_id(), loops_thread);
      short_work_is_done.set_value();
    };
  });
  EXPECT_TRUE(loop.run_until([&] { return long_work_is_done; }, 60s));
}

}  // namespace
}  // namespace tidewave::net
