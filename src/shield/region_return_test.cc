// What a region's return costs in TLS handshakes: one for the first call between two nodes since either
// started.
#include <gmock/gmock.h>

#include <set>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

struct ReturnCost {
  // The most in any second at one shield, as caller or as called.
  int peak_at_survivor = 0;
  int peak_at_returner = 0;
  Duration ready_after{};  // From the start of the last node, until every edge is fresh.
};

bool are_edges_fresh(const Tree& tree) {
  return std::ranges::all_of(tree.edges, [](const auto& edge) { return edge.follower.age().has_value(); });
}

int most_in_a_second(const std::vector<Duration>& times) {
  std::ptrdiff_t most = 0;
  for (auto first = times.begin(); first != times.end(); ++first)
    most = std::max(most, std::lower_bound(first, times.end(), *first + 1s) - first);
  return static_cast<int>(most);
}

// One of three regions is down for 40 s. Its 13 shields and 52 edges then start within a second, and for 4 s
// handshakes delay all shields' answers by `lag`.
ReturnCost play_return(Duration lag) {
  Tree tree(1, 39, 156, 1, false, 3);
  sim::World& world = tree.world;
  const auto returns = [&](const std::string& name) { return tree.region_of[name] == "region-1"; };
  world.run_for(12s);

  std::set<std::string> down;
  std::multimap<Duration, std::function<void()>> starts;
  const auto take_down = [&](auto& node) {
    if (!returns(node.host.name())) return;
    node.host.kill();
    down.insert(node.host.name());
    starts.emplace(world.between(0s, 1s), [&] {
      down.erase(node.host.name());
      tree.restart(node);
    });
  };
  std::ranges::for_each(tree.shields, take_down);
  std::ranges::for_each(tree.edges, take_down);
  world.run_for(40s);

  std::set<std::pair<std::string, std::string>> pairs;
  std::map<std::string, std::vector<Duration>> handshakes;
  world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request&) {
    if (down.contains(to.name()) || !(returns(from.name()) || returns(to.name()))) return;
    if (!pairs.emplace(from.name(), to.name()).second) return;
    for (const sim::Host* end : {&from, &to}) handshakes[end->name()].push_back(world.elapsed());
  };
  const auto delay_shields = [&](Duration by) {
    for (Tree::ShieldNode& shield : tree.shields) {
      for (Tree::EdgeNode& edge : tree.edges) world.link(shield.host, edge.host).delay += by;
      for (Tree::ShieldNode& other : tree.shields) world.link(shield.host, other.host).delay += by;
    }
  };
  const Duration began = world.elapsed();
  delay_shields(lag);
  for (const auto& [at, start] : starts) {
    world.run_for(began + at - world.elapsed());
    start();
  }
  const Duration started = world.elapsed();
  world.run_until([&] { return are_edges_fresh(tree); }, 3s);
  ReturnCost cost{.ready_after = world.elapsed() - started};
  world.run_for(began + 4s - world.elapsed());
  delay_shields(-lag);
  world.run_for(16s);
  world.on_request = nullptr;

  for (const Member& shield : tree.fleet.shields) {
    int& peak = returns(shield.name) ? cost.peak_at_returner : cost.peak_at_survivor;
    peak = std::max(peak, most_in_a_second(handshakes[shield.name]));
  }
  return cost;
}

// With no spreading these were 30 and 126. See journal/region-return.md.
TEST(ARegionThatReturns, SpreadsItsFirstCallsThoughTheyMakeShieldsSlow) {
  const ReturnCost cost = play_return(600ms);
  EXPECT_LE(cost.peak_at_survivor, 20);
  EXPECT_LE(cost.peak_at_returner, 80);
  EXPECT_LE(cost.ready_after / 1ms, 700);
}

// Restarts all edges of a fleet of 39 shields in three regions, and notes which shields they call.
class StartingEdges : public testing::Test {
 protected:
  StartingEdges() {
    tree.world.run_for(2s);
    for (Tree::EdgeNode& edge : tree.edges) tree.restart(edge);
    tree.world.on_request = [this](const sim::Host& from, const sim::Host& to, const http::Request& request) {
      if (from.name().starts_with("edge"))
        called[std::string(request.path())].emplace(from.name(), to.name());
    };
  }

  double shields_per_edge(std::string_view path) {
    return static_cast<double>(called[std::string(path)].size()) / static_cast<double>(tree.edges.size());
  }

  std::map<std::string, std::set<std::pair<std::string, std::string>>> called;  // By path.
  Tree tree{1, 39, 30, 1, false, 3};
};

TEST_F(StartingEdges, AreFreshAtOnceAndTakeTenSecondsOverTheirGreetings) {
  tree.world.run_for(100ms);
  EXPECT_TRUE(are_edges_fresh(tree));
  tree.world.run_for(2400ms);
  EXPECT_LE(shields_per_edge(kGreetingPath), 4);
  tree.world.run_for(7500ms);
  EXPECT_EQ(shields_per_edge(kGreetingPath), 15);
}

TEST_F(StartingEdges, TryOneOtherShieldWhileTheirOwnAreBusyWithHandshakes) {
  for (Tree::ShieldNode& shield : tree.shields) {
    for (Tree::EdgeNode& edge : tree.edges) tree.world.link(shield.host, edge.host).delay += 350ms;
  }
  EXPECT_TRUE(tree.world.run_until([&] { return are_edges_fresh(tree); }, 400ms));
  tree.world.run_for(1s);
  EXPECT_EQ(shields_per_edge(kRefreshPath), 3);
}

class AnEdgeOfAReturningRegion : public testing::Test {
 protected:
  AnEdgeOfAReturningRegion() {
    tree.world.run_for(2s);
    tree.world.on_request = [this](const sim::Host& from, const sim::Host& to, const http::Request& request) {
      if (&from == &edge.host && request.path() == kRefreshPath) probed.insert(to.name());
    };
    own = probed_within(1s);
  }

  std::set<std::string> probed_within(Duration span) {
    probed.clear();
    tree.world.run_for(span);
    return probed;
  }
  bool is_near(const std::string& shield) { return tree.region_of[shield] == "region-0"; }

  Tree tree{1, 39, 1, 1, false, 3};
  Tree::EdgeNode& edge = tree.edges[0];
  std::set<std::string> probed;
  std::set<std::string> own;
};

TEST_F(AnEdgeOfAReturningRegion, IsFreshThroughOneFarShieldUntilItsOwnAreReady) {
  const auto cut_off_own_region = [&](int cut) {
    for (Tree::ShieldNode& shield : tree.shields) {
      if (!is_near(shield.host.name())) continue;
      for (Parent& origin : tree.origins) tree.world.link(shield.host, origin.host).cut = cut;
      if (cut > 0) tree.restart(shield);
    }
  };
  cut_off_own_region(1);
  tree.restart(edge);
  probed_within(75ms);  // One round trip between regions.
  EXPECT_TRUE(are_edges_fresh(tree));
  tree.world.run_for(425ms);
  EXPECT_EQ(probed.size(), 3);

  cut_off_own_region(0);
  tree.world.run_for(4s);
  EXPECT_EQ(probed_within(1s), own);
}

TEST_F(AnEdgeOfAReturningRegion, LeavesTheFarShieldIfOnlyItsOwnTwoAreDown) {
  for (const std::string& shield : own) tree.world.find_host(shield)->kill();
  tree.restart(edge);
  tree.world.run_for(4s);
  const std::set<std::string> followed = probed_within(1s);
  EXPECT_EQ(followed.size(), 2);
  for (const std::string& shield : followed) EXPECT_TRUE(is_near(shield)) << shield;
}

TEST(AnEdgeThatStartedBehindItsRelays, AsksNoFarShieldWhenItStepsInLater) {
  Tree tree(1, 12, 9, 1, true, 3);
  Tree::EdgeNode& member = tree.ranked_edge(2);
  tree.restart(member);
  tree.world.run_for(5s);
  std::set<std::string> regions;
  tree.world.on_request = [&](const sim::Host& from, const sim::Host& to, const http::Request& request) {
    if (&from == &member.host && to.name().starts_with("shield") && request.path() == kRefreshPath)
      regions.insert(tree.region_of[to.name()]);
  };
  for (Tree::ShieldNode& shield : tree.shields) tree.world.link(shield.host, member.host).delay = 100ms;
  for (Tree::EdgeNode& edge : tree.edges) {
    if (&edge != &member) edge.host.kill();
  }
  tree.world.run_for(2s);
  EXPECT_THAT(regions, testing::ElementsAre(tree.region_of[member.host.name()]));
}

TEST(AnEdgeThatStarts, FindsTheOnlyShieldThatItCanReachInTime) {
  for (std::size_t only = 0; only < 40; only += 3) {
    Tree tree(1, 40, 1);
    for (Tree::ShieldNode& shield : tree.shields) {
      if (&shield != &tree.shields[only]) tree.world.cut_both_ways(shield.host, tree.edges[0].host);
    }
    tree.restart(tree.edges[0]);
    EXPECT_TRUE(tree.world.run_until([&] { return are_edges_fresh(tree); }, 2500ms)) << only;
  }
}

TEST(AClusterThatStartsAtOnce, IsFreshWithinThreeProbes) {
  for (const int shields : {1, 2, 4, 40}) {
    Tree tree(1, shields, 6);
    for (Tree::ShieldNode& shield : tree.shields) tree.restart(shield);
    for (Tree::EdgeNode& edge : tree.edges) tree.restart(edge);
    EXPECT_TRUE(tree.world.run_until([&] { return are_edges_fresh(tree); }, 3 * kRefreshInterval)) << shields;
  }
}

}  // namespace
}  // namespace tidewave::cache
