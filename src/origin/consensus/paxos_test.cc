#include "origin/consensus/paxos.h"

#include <gtest/gtest.h>

#include "origin/consensus/paxos_fixture.h"
#include "origin/consensus/rejoin.h"

namespace tidewave::origin {
namespace {

void expect_one_entry_a_position(bool with_batches) {
  constexpr std::uint64_t kSeeds = 1500;
  std::size_t entries = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    PaxosModel model(seed, with_batches);
    for (int step = 0; step < 5000 && !testing::Test::HasFailure(); ++step) model.step();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed;
    entries += model.chosen().size();
  }
  EXPECT_GT(entries, 5 * kSeeds);
}

TEST(Paxos, ChoosesOneEntryAPositionThroughDuelsRestartsAndLostDisks) {
  expect_one_entry_a_position(/*with_batches=*/false);
}

TEST(Paxos, ChoosesOneEntryAPositionWhenProposalsComeApartFromVotes) {
  expect_one_entry_a_position(/*with_batches=*/true);
}

PeerState voter(Vote vote, std::string proposal = {}) {
  return {.phase = Phase::kVoting,
          .hard_state = {.vote = vote, .proposal = Bytes(std::move(proposal))},
          .synced = vote};
}

TEST(Paxos, DoesNotCountAnEntryTakenOverAgainstAPromise) {
  const Ballot old{1, 11};
  const Ballot newer{2, 22};
  Paxos paxos(0, 7, {.phase = Phase::kStarting, .hard_state = {.vote = {.promised = newer}}});
  paxos.hear(1, voter({old, old, 1}, "entry"));
  paxos.hear(2, voter({}));
  paxos.rejoin();
  paxos.synced(paxos.to_store());
  EXPECT_EQ(paxos.accepted_position(), 1U);
  EXPECT_FALSE(paxos.chosen());
}

TEST(Rejoin, NeedsWhatThePeersHadWhenFirstHeardAndNotWhatTheyChooseAfterwards) {
  const Ballot ballot{1, 11};
  const auto at = [&](Position committed) {
    PeerState peer_state = voter({ballot, ballot, committed + 1});
    peer_state.committed = committed;
    return peer_state;
  };
  Paxos paxos(0, 7, {.phase = Phase::kStarting});
  for (const Position committed : {10, 20}) {
    for (const std::size_t peer : {1, 2}) paxos.hear(peer, at(committed));
  }
  paxos.learn(10);
  EXPECT_FALSE(may_rejoin(paxos, {}));
  paxos.learn(11);
  EXPECT_TRUE(may_rejoin(paxos, {}));
}

TEST(Rejoin, AnyDiskNeedsBothPeers) {
  for (const std::uint64_t known_writes : {5, 6}) {
    Paxos paxos(0, 7, {.phase = Phase::kStarting, .hard_state = {.generations = {5, 0, 0}}});
    PeerState witness = voter({});
    witness.hard_state.generations = {known_writes, 9, 0};
    paxos.hear(1, witness);
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 10ms}));
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 1min, .shields_know_more = true}));
    EXPECT_FALSE(may_rejoin(paxos, {.waited = 1min}));
    paxos.hear(2, voter({.promised = {3, 11}}));
    EXPECT_TRUE(may_rejoin(paxos, {}));
    paxos.rejoin();
    EXPECT_EQ(paxos.mine().hard_state.vote.promised, (Ballot{3, 11}));
  }
}

}  // namespace
}  // namespace tidewave::origin
