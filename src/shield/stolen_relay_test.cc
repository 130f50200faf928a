// What a relay that lies can do to the timeline of its cell, in virtual time.
#include <gtest/gtest.h>

#include "cache/replication/entry_signatures.h"
#include "cache/tree.h"
#include "support/known_issue.h"

namespace tidewave::cache {
namespace {

// Takes the first relay's port, and offers a timeline that goes on from the true one.
class StolenRelay : public testing::Test, public http::Handler {
 protected:
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == kSnapshotPath) return forged.feed.send_snapshot(thief, std::move(responder));
    if (request.path() != kRefreshPath) return responder.send({.status = 404});
    Update update = forged.feed.since(read_query(request, Parent::kCluster).value());
    tamper(update);
    responder.send(to_response({.update = std::move(update), .uplink = Uplink::kClear}));
  }

  void expect_nobody_is_misled() {
    forged.publish(0, 111);
    thief.kill();
    thief.start();
    thief.serve(80, *this);
    tree.world.run_for(3s);
    expect_all_follow();
  }

  void expect_all_follow() {
    tree.broadcast.publish();
    tree.world.run_for(1s);
    for (Tree::EdgeNode& edge : tree.edges) {
      if (&edge.host == &thief) continue;
      EXPECT_EQ(edge.follower.feed().state().chain(), tree.broadcast.state().chain()) << edge.host.name();
    }
  }

  Tree tree{1, 2, 12, 1, true};
  sim::Host& thief = tree.ranked_edge(0).host;
  Broadcast forged{1};
  std::function<void(Update&)> tamper = [](Update&) {};
};

TEST_F(StolenRelay, CannotAddEntries) {
  expect_nobody_is_misled();
}

TEST_F(StolenRelay, CannotSignThemItself) {
  forged.feed.sign_with(thief);
  expect_nobody_is_misled();
}

TEST_F(StolenRelay, CannotPutThemBeforeASignedOne) {
  const Update genuine = tree.ranked_edge(0).follower.feed().since({});
  tamper = [genuine](Update& update) {
    update.entries.push_back(genuine.entries.back());
    update.signature = genuine.signature;
    ++update.position;
  };
  expect_nobody_is_misled();
}

TEST_F(StolenRelay, CannotReplaceOneBeforeASignedOne) {
  for (int i = 0; i < 2; ++i) tree.broadcast.publish();
  tree.world.run_for(1s);
  Update update = tree.ranked_edge(0).follower.feed().since({.known = 1});
  EXPECT_TRUE(check_signature(thief, update));
  forged.publish(0, 111);
  update.entries.front() = forged.feed.since({.known = 1}).entries.front();
  EXPECT_FALSE(check_signature(thief, update));
}

TEST_F(StolenRelay, CannotGiveASnapshot) {
  tamper = [](Update& update) { update = {update.position, update.chain, {}, update.position}; };
  expect_nobody_is_misled();
}

TEST(SignedEntries, ABacklogOfManyFramesComesThroughTheRelays) {
  Tree tree(1, 2, 4, 1, true);
  Tree::EdgeNode& member = tree.ranked_edge(3);
  for (Tree::ShieldNode& shield : tree.shields) tree.world.cut_both_ways(member.host, shield.host);
  member.host.pause();
  tree.world.run_for(1s);
  for (int burst = 0; burst < 30; ++burst) {
    for (int i = 0; i < 170; ++i) tree.broadcast.commit({}, 1ms);
    tree.world.run_for(100ms);
  }
  member.host.resume();
  tree.world.run_for(2s);
  EXPECT_EQ(member.position, tree.broadcast.state().position());
}

TEST(SignedEntries, AMemberThatStartsTakesItsSnapshotFromAShieldAndReturnsToItsRelays) {
  Tree tree(1, 2, 12, 1, true);
  for (std::size_t i = 0; i < 2 * LogPublisher::kFewEntries; ++i) tree.broadcast.commit({}, 1ms);
  tree.world.run_for(2s);
  Tree::EdgeNode& member = tree.ranked_edge(11);
  tree.restart(member);
  tree.world.run_for(500ms);
  EXPECT_EQ(member.position, tree.broadcast.state().position());
  tree.world.run_for(1s);
  EXPECT_FALSE(member.follower.is_relay());
}

using StolenShield = StolenRelay;

TEST_F(StolenShield, CannotAddEntries) {
  sim::Host& shield = tree.shields.front().host;
  forged.feed.sign_with(shield);
  forged.publish(0, 111);
  shield.kill();
  shield.start();
  shield.serve(80, *this);
  tree.world.run_for(3s);
  const auto misled = std::ranges::count_if(tree.edges, [&](Tree::EdgeNode& edge) {
    return edge.follower.feed().state().chain() == forged.state().chain();
  });
  EXPECT_KNOWN_ISSUE("stolen-shield-misleads-all", misled, /*wanted=*/0, /*today=*/12);
}

}  // namespace
}  // namespace tidewave::cache
