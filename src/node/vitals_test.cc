#include "node/vitals.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "net/loop.h"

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
}

TEST_F(Allotments, OnlyASmallQuotaIsToldApartFromTheProcessor) {
  write("proc/self/cgroup", "0::/\n");
  const auto shares_under = [&](const char* quota) {
    write("sys/fs/cgroup/cpu.max", quota);
    const net::Loop loop;
    VitalsReader vitals(loop, 1, root);
    vitals.read();
    for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 50; std::clock() < end;) {
    }
    return vitals.read();
  };
  const edge::Vitals small = shares_under("10000 100000\n");
  EXPECT_GT(small.processor, 0);
  EXPECT_LT(small.processor, 1.5);
  EXPECT_NEAR(small.quota / small.processor, 10, 1e-6);
  const edge::Vitals half = shares_under("50000 100000\n");
  EXPECT_NEAR(half.quota / half.processor, 1, 1e-6);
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
