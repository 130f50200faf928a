#include "net/io/workers.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <latch>
#include <thread>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

class WorkersTest : public testing::Test {
 protected:
  static constexpr Workers::Lane kLane = Workers::Lane::kTransfers;

  WorkersTest() { loop.workers().start(kLane, 1); }

  // Keeps the thread until `released` is counted down.
  void occupy() {
    jobs.push_back(loop.workers().run(
        {kLane, nullptr},
        [this] {
          occupied.count_down();
          released.wait();
        },
        [] {}));
    occupied.wait();
  }
  Handle add(char name, const void* queue, bool at_front = false) {
    return loop.workers().run(
        {kLane, queue, at_front}, [this, name] { worked += name; }, [this, name] { done += name; });
  }
  bool finishes(std::size_t count) {
    return loop.run_until([&] { return done.size() == count; }, 30s);
  }

  Loop loop;
  std::latch occupied{1};
  std::latch released{1};
  std::string worked;
  std::string done;
  std::vector<Handle> jobs;
};

TEST_F(WorkersTest, QueuesTakeTurnsAndEachKeepsItsOrder) {
  const std::array<int, 2> queues{};
  occupy();
  for (const char name : {'b', 'c', 'd'}) jobs.push_back(add(name, &queues.front()));
  jobs.push_back(add('a', &queues.front(), true));
  for (const char name : {'X', 'Y'}) jobs.push_back(add(name, &queues.back()));
  released.count_down();
  ASSERT_TRUE(finishes(6));
  EXPECT_EQ(worked, "aXbYcd");
  EXPECT_EQ(done, worked);
}

TEST_F(WorkersTest, AJobThatIsCancelledInTheQueueNeverRuns) {
  occupy();
  add('a', this).reset();
  jobs.push_back(add('b', this));
  released.count_down();
  ASSERT_TRUE(finishes(1));
  EXPECT_EQ(worked, "b");
}

TEST_F(WorkersTest, CancellingWaitsForRunningWorkAndDropsItsOutcome) {
  Handle job = loop.workers().run(
      {kLane, this},
      [this] {
        occupied.count_down();
        std::this_thread::sleep_for(20ms);
        worked += 'a';
      },
      [this] { done += 'a'; });
  occupied.wait();
  job.reset();
  EXPECT_EQ(worked, "a");
  jobs.push_back(add('b', this));
  ASSERT_TRUE(finishes(1));
  EXPECT_EQ(done, "b");
}

TEST_F(WorkersTest, HandshakesHaveALowerPriorityThanTheLoop) {
  const auto niceness = [] { return getpriority(PRIO_PROCESS, gettid()); };
  const int before = niceness();
  int of_handshakes = 0;
  loop.workers().start(Workers::Lane::kHandshakes, 1);
  jobs.push_back(loop.workers().run(
      {Workers::Lane::kHandshakes, this}, [&] { of_handshakes = niceness(); }, [this] { done += 'a'; }));
  ASSERT_TRUE(finishes(1));
  EXPECT_GE(of_handshakes, std::min(before + 1, 19));
  EXPECT_EQ(niceness(), before);
}

}  // namespace
}  // namespace tidewave::net
