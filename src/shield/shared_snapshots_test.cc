// Edges of one cell that need a large snapshot at once, behind one uplink.
#include <gtest/gtest.h>

#include "cache/tree.h"

namespace tidewave::cache {
namespace {

class SharedSnapshots : public testing::Test, public http::Handler {
 protected:
  static constexpr std::size_t kEdges = 12;

  // The uplink carries one snapshot a second.
  SharedSnapshots() {
    pad(tree.broadcast, 'x');
    for (int burst = 0; burst < 20; ++burst) {
      for (int entry = 0; entry < 100; ++entry) tree.broadcast.commit({}, 1s);
      tree.world.run_for(100ms);
    }
    const auto uplink = std::make_shared<sim::Pipe>(sim::Pipe{4e6});
    for (Tree::ShieldNode& shield : tree.shields) {
      for (Tree::EdgeNode& edge : tree.edges) tree.world.link(shield.host, edge.host).pipe = uplink;
    }
  }

  static void pad(Broadcast& broadcast, char letter) {
    broadcast.publish();
    const timeline::Master master{
        .variants = {{.bandwidth = 1, .other_attributes = std::string(4'000'000, letter)}}};
    broadcast.commit({{std::string(Broadcast::kChannel), timeline::SetMaster{master}}});
  }

  void restart_from(std::size_t first) {
    for (std::size_t rank = first; rank < kEdges; ++rank) tree.restart(tree.ranked_edge(rank));
  }

  bool members_catch_up_within(Duration limit) {
    tree.world.run_for(limit);
    for (std::size_t rank = 3; rank < kEdges; ++rank) {
      if (tree.ranked_edge(rank).follower.feed().state().chain() != tree.broadcast.state().chain())
        return false;
    }
    return true;
  }

  // The first relay then works as before, but for its snapshots.
  void steal_relay(std::function<void(http::Responder)> give_snapshot) {
    give_snapshot_ = std::move(give_snapshot);
    tree.ranked_edge(0).host.serve(80, *this);
    restart_from(3);
  }

  void expect_refusal_of_a_snapshot(const Transport& signer, int entries) {
    Broadcast other;
    pad(other, 'y');
    for (int entry = 0; entry < entries; ++entry) other.commit({}, 1s);
    other.feed.sign_with(signer);
    int given = 0;
    steal_relay([&](http::Responder responder) {
      ++given;
      other.feed.send_snapshot(tree.ranked_edge(0).host, std::move(responder));
    });
    EXPECT_TRUE(members_catch_up_within(3s));
    EXPECT_EQ(given, 9);
  }

  Tree tree{1, 2, kEdges, 1, true};

 private:
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == kSnapshotPath) return give_snapshot_(std::move(responder));
    tree.ranked_edge(0).server.handle(request, std::move(responder));
  }

  std::function<void(http::Responder)> give_snapshot_;
};

TEST_F(SharedSnapshots, MembersThatRestartTogetherShareADownload) {
  restart_from(3);
  EXPECT_TRUE(members_catch_up_within(2500ms));
}

TEST_F(SharedSnapshots, SoDoThoseOfAWholeSite) {
  restart_from(0);
  EXPECT_TRUE(members_catch_up_within(7s));
}

TEST_F(SharedSnapshots, ARelayThatStartsTooSharesItsOwnDownload) {
  int downloads = 0;
  tree.world.on_request = [&](const sim::Host&, const sim::Host& to, const http::Request& request) {
    downloads += to.name().starts_with("shield") && request.target == kSnapshotPath ? 1 : 0;
  };
  Tree::EdgeNode& second = tree.ranked_edge(1);
  // Its neighbour is nearer than the shields.
  for (Tree::ShieldNode& shield : tree.shields) tree.world.link(second.host, shield.host).delay = 5ms;
  for (Tree::ShieldNode& shield : tree.shields)
    tree.world.link(shield.host, second.host).pipe->bytes_per_second = 1e9;
  tree.restart(tree.ranked_edge(0));
  tree.restart(second);
  tree.world.run_for(200ms);
  EXPECT_EQ(second.follower.feed().state().chain(), tree.broadcast.state().chain());
  EXPECT_EQ(downloads, 1);
  tree.world.on_request = nullptr;
}

TEST_F(SharedSnapshots, AShieldThatHasNoTimelineYetGivesNone) {
  for (Parent& origin : tree.origins) tree.world.cut_both_ways(tree.shields[0].host, origin.host);
  tree.restart(tree.shields[0]);
  int status = 0;
  const Handle call = tree.edges[0].host.send(
      tree.fleet.shields[0].address, {.target = std::string(kSnapshotPath)},
      [&](const Result<http::Response>& response) { status = response ? response->status : 0; });
  tree.world.run_for(1s);
  EXPECT_EQ(status, kStatusCutOff);
}

TEST_F(SharedSnapshots, TheNextRelayTakesOverFromOneThatHangs) {
  restart_from(3);
  tree.world.run_for(300ms);
  tree.ranked_edge(0).host.pause();
  EXPECT_TRUE(members_catch_up_within(5s));
}

TEST_F(SharedSnapshots, OrFromOneThatIsCutOff) {
  for (Tree::ShieldNode& shield : tree.shields)
    tree.world.cut_both_ways(tree.ranked_edge(0).host, shield.host);
  restart_from(3);
  EXPECT_TRUE(members_catch_up_within(5s));
}

TEST_F(SharedSnapshots, AStolenRelayCannotWithholdOne) {
  std::vector<http::Responder> held;
  steal_relay([&](http::Responder responder) { held.push_back(std::move(responder)); });
  EXPECT_TRUE(members_catch_up_within(30s));
}

TEST_F(SharedSnapshots, NorForgeOne) {
  expect_refusal_of_a_snapshot(tree.ranked_edge(0).host, 2000);
}

TEST_F(SharedSnapshots, NorReplayAnOldOne) {
  expect_refusal_of_a_snapshot(tree.shields[0].host, 1);
}

}  // namespace
}  // namespace tidewave::cache
