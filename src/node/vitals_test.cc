#include "node/vitals.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "net/io/loop.h"
#include "sim/world/world.h"

namespace tidewave::node {
namespace {

class Allotments : public testing::Test {
 protected:
  Allotments() { write("proc/meminfo", "MemTotal:  1000 kB\nMemFree:  10 kB\nMemAvailable:  800 kB\n"); }
  ~Allotments() override { std::filesystem::remove_all(root); }

  void write(std::string_view file, std::string_view text) const {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  }

  const std::filesystem::path root = testing::TempDir() + "tidewave-vitals-" + std::to_string(getpid());
};

TEST_F(Allotments, WithoutLimitsAreTheMachines) {
  write("proc/self/cgroup", "0::/\n");
  write("sys/fs/cgroup/cpu.max", "max 100000\n");
  write("sys/fs/cgroup/memory.max", "max\n");
  EXPECT_GE(Allotment::read(root).cores, 1);
  EXPECT_EQ(Allotment::read(root).memory_left, 800 * 1024);
}

TEST_F(Allotments, FollowTheTightestGroupAbove) {
  write("proc/self/cgroup", "0::/slice/edge\n");
  write("sys/fs/cgroup/slice/cpu.max", "25000 100000\n");
  write("sys/fs/cgroup/slice/edge/cpu.max", "50000 100000\n");
  write("sys/fs/cgroup/slice/edge/memory.max", "5000\n");
  write("sys/fs/cgroup/slice/edge/memory.stat", "anon 3000\nfile 1500\nsock 500\n");
  EXPECT_EQ(Allotment::read(root).cores, 0.25);
  EXPECT_EQ(Allotment::read(root).memory_left, 1500);
  EXPECT_EQ(Allotment::read(root).largest_snapshot(), 2500);
}

TEST_F(Allotments, TimeThatIsNeitherIdleNorATasksIsInterrupts) {
  sim::World world;
  VitalsReader vitals(world.add_host("edge"), root);
  write("proc/sys/net/ipv4/tcp_mem", "100\t200\t300\n");
  write("proc/net/sockstat",
        "sockets: used 9\nTCP: inuse 4 orphan 0 tw 0 alloc 5 mem 150\nUDP: inuse 0 mem 1\n");
  for (long second = 0; second < 10; ++second) {
    const long hundredth = second * sysconf(_SC_CLK_TCK) / 100;
    std::string stat = "cpu  1 1 1 1 1\n";
    for (int core = 0; core < CPU_SETSIZE; ++core)
      stat += fmt::format("cpu{} {} 0 {} {} 0 0 0\n", core, 8 * hundredth, 20 * hundredth, 21 * hundredth);
    write("proc/stat", stat);
    world.run_for(1s);
    vitals.read();
  }
  EXPECT_NEAR(vitals.read().cores_busy, 0.79, 0.01);
  EXPECT_NEAR(vitals.read().interrupts, 0.51, 0.01);
  EXPECT_EQ(vitals.read().socket_memory, 0.75);
}

TEST_F(Allotments, UseIsMeasuredAgainstTheQuota) {
  write("proc/self/cgroup", "0::/\n");
  write("sys/fs/cgroup/cpu.max", "10000 100000\n");
  sim::World world;
  VitalsReader vitals(world.add_host("edge"), root);
  vitals.read();
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 20; std::clock() < end;) {
  }
  world.run_for(1s);
  EXPECT_NEAR(vitals.read().quota, 0.55, 0.06);
}

TEST(TimeAwake, CountsWorkAndNotSleep) {
  const Duration before = time_awake();
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 50; std::clock() < end;) {
  }
  const net::Loop clock;
  const Instant began = clock.now();
  const Duration worked = time_awake();
  usleep(200'000);
  EXPECT_GE(worked - before, 19ms);
  EXPECT_LE(time_awake() - worked, clock.now() - began - 150ms);
}

TEST_F(Allotments, ReadVersionOneGroups) {
  write("proc/self/cgroup", "4:memory:/edge\n1:cpu,cpuacct:/edge\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu,cpuacct/edge/cpu.cfs_quota_us", "10000\n");
  write("sys/fs/cgroup/cpu,cpuacct/edge/cpu.cfs_period_us", "100000\n");
  write("sys/fs/cgroup/memory/edge/memory.limit_in_bytes", "5000\n");
  write("sys/fs/cgroup/memory/edge/memory.stat", "rss 1\ntotal_rss 4000\n");
  EXPECT_EQ(Allotment::read(root).cores, 0.1);
  EXPECT_EQ(Allotment::read(root).memory_left, 1000);
}

}  // namespace
}  // namespace tidewave::node
