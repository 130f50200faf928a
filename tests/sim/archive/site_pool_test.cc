// A site of six edges, each with memory for a sixteenth of the window, and a disk for a quarter.
#include <list>

#include "sim/archive/rig.h"

namespace tidewave::sim {
namespace {

class Site : public ArchiveRig {
 protected:
  static constexpr int kOld = 240;

  Site() : ArchiveRig(6) {
    segment_size = 64'000;
    tree.edit_edge = [](edge::Settings& settings) {
      settings.cache_memory = {1 << 20};
      settings.disk = {"cache", {4 << 20}};
    };
    start();
    publish(kOld + 10);
    segments = paths(join("rewind.m3u8"));
    segments.resize(kOld);
  }

  // Each running edge is asked for every old segment. Gives how many times the window entered the site.
  double watch_all() {
    const double before = total(tree.shields(), "tidewave_cache_served_bytes_total");
    for (const std::string& edge : tree.edges()) {
      if (!tree.host(edge).running() || edge == silent) continue;
      for (int number = 0; number < kOld; ++number) {
        const Duration began = world.elapsed();
        EXPECT_TRUE(get(edge, segments[number]).body.view() == content(1, number)) << edge << " " << number;
        slow += world.elapsed() - began > 400ms ? 1 : 0;
        slowest = std::max(slowest, world.elapsed() - began);
      }
    }
    return (total(tree.shields(), "tidewave_cache_served_bytes_total") - before) /
           static_cast<double>(kOld * segment_size);
  }

  MemoryDisk& disk() { return tree.host("edge-3").disk(); }

  std::vector<std::string> segments;
  std::string silent;
  int slow = 0;
  Duration slowest{};
};

TEST_F(Site, EachOldSegmentEntersOnceAndARestartKeepsIt) {
  EXPECT_NEAR(watch_all(), 1, 0.02);
  EXPECT_EQ(watch_all(), 0);
  for (const std::string& edge : tree.edges()) restart(edge);
  world.run_for(20s);
  EXPECT_EQ(watch_all(), 0);
  EXPECT_EQ(slow, 0);
}

TEST_F(Site, ADeadEdgeCostsItsShareOnce) {
  watch_all();
  tree.kill("edge-3");
  EXPECT_LT(watch_all(), 0.25);
  EXPECT_EQ(watch_all(), 0);
  EXPECT_EQ(slow, 0);
}

TEST_F(Site, ASilentEdgeIsSoonPassedOver) {
  watch_all();
  silent = "edge-3";
  for (const std::string& node : tree.nodes()) world.cut_both_ways(tree.host(silent), tree.host(node));
  world.run_for(3s);
  EXPECT_LT(watch_all(), 0.25);
  EXPECT_LE(slow, 10);  // Twice at each edge.
  EXPECT_LT(slowest, 500ms);
}

TEST_F(Site, ACorruptDiskCostsOnlyMisses) {
  watch_all();
  for (const auto& [path, bytes] : disk().image()) disk().corrupt(path);
  EXPECT_THAT(watch_all(), testing::AllOf(testing::Gt(0.05), testing::Lt(0.25)));
  EXPECT_EQ(watch_all(), 0);
}

TEST_F(Site, AFullDiskCostsOnlyMisses) {
  disk().full = true;
  watch_all();
  EXPECT_TRUE(disk().image().empty());
  EXPECT_EQ(slow, 0);
  disk().full = false;
  watch_all();
  EXPECT_EQ(watch_all(), 0);
}

TEST_F(Site, AHungDiskCostsOnlyMisses) {
  watch_all();
  disk().other_time = 1h;
  EXPECT_GT(watch_all(), 0.05);
  EXPECT_LT(slowest, 700ms);
}

TEST_F(Site, ExpiredSegmentsLeaveTheDisks) {
  watch_all();
  EXPECT_FALSE(disk().image().empty());
  publish(1, true);
  for (const std::string& edge : tree.edges()) {
    if (edge != "edge-3") tree.kill(edge);
  }
  world.run_for(12min);
  EXPECT_TRUE(disk().image().empty());
}

TEST_F(Site, WhileOldSegmentsComeLateOnlyLiveViewersAreAdmitted) {
  // Each viewer keeps within its share.
  for (int first = 0; first < 60; first += 3)
    std::copy_n(paths(join("rewind.m3u8")).begin() + first, 3, segments.begin() + first);
  const auto uplink = std::make_shared<Pipe>(Pipe{1e6});
  for (const std::string& shield : tree.shields()) {
    for (const std::string& edge : tree.edges()) world.link(tree.host(shield), tree.host(edge)).pipe = uplink;
  }
  std::list<Handle> calls;
  for (int number = 0; number < 60; ++number)
    calls.push_back(client.send({"edge-0", kViewerPort}, {.target = segments[number]}, [](const auto&) {}));
  world.run_for(1500ms);
  const http::Response refusal = get("edge-0", "/live/match/master.m3u8?start=0");
  EXPECT_EQ(refusal.status, 503);
  EXPECT_THAT(refusal.body.view(), testing::HasSubstr("archive"));
  EXPECT_EQ(get("edge-0", "/live/match/master.m3u8").status, 200);
  world.run_for(10s);
  EXPECT_EQ(get("edge-0", "/live/match/master.m3u8?start=0").status, 200);
}

}  // namespace
}  // namespace tidewave::sim
