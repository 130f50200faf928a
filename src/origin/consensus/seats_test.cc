// The agreement while origins are set aside and taken back. tests/sim/planted takes out each of its rules,
// and the script for that rule must then fork the log.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "origin/consensus/paxos_fixture.h"
#include "support/seeds.h"

namespace tidewave::origin {
namespace {

TEST(Seats, NoEntryIsForkedOrForgottenThoughOriginsStartFromOnePeerOnAnyDisk) {
  const std::vector<std::uint64_t> all = seeds(1500);
  std::size_t lone_starts = 0;
  std::size_t entries = 0;
  for (const std::uint64_t seed : all) {
    PaxosModel model(seed, /*with_batches=*/seed % 2 == 1);
    for (int step = 0; step < 5000 && !HasFailure(); ++step) model.step_with_seats();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    lone_starts += model.lone_starts();
    entries += model.chosen().size();
  }
  EXPECT_GT(lone_starts, 3 * all.size());
  EXPECT_GT(entries, 3 * all.size());
}

// The leader and its partner have set the third aside, which does not know that yet.
class SeatsScript : public testing::Test, public PaxosModel {
 protected:
  static constexpr std::size_t kLeader = 0;
  static constexpr std::size_t kPartner = 1;
  static constexpr std::size_t kAside = 2;

  SeatsScript() : PaxosModel(1, /*with_batches=*/false) {
    talk(kLeader, kAside);
    talk(kPartner, kAside);
    talk(kLeader, kPartner);
    choose(kLeader, kPartner, "seats2");
  }

  void talk(std::size_t one, std::size_t other) {
    for (int round = 0; round < 3; ++round) {
      tell(one, other);
      tell(other, one);
    }
  }
  // If those two can.
  void choose(std::size_t leader, std::size_t other, std::string entry) {
    if (!paxos(leader).owns_ballot()) take_lead(leader);
    talk(leader, other);
    try_to_propose(leader, std::move(entry));
    talk(leader, other);
  }
  // With a ballot that one later campaign does not reach.
  void get_a_promise_from_the_partner() {
    for (int round = 0; round < 5; ++round) take_lead(kAside);
    talk(kAside, kPartner);
  }
  void start_empty_from(std::size_t at, std::size_t peer) {
    restart_empty(at);
    talk(peer, at);
  }
};

TEST_F(SeatsScript, TheOriginThatIsAsideIsNotCounted) {
  choose(kLeader, kAside, "unknown to the partner");
  start_empty_from(kLeader, kPartner);
  choose(kPartner, kLeader, "next");
  EXPECT_THAT(chosen(), testing::ElementsAre("seats2", "next"));
}

TEST_F(SeatsScript, TheOriginThatIsAsideCountsNoQuorum) {
  // It gathers two promises, each of which is lost before the other origin has heard of it.
  get_a_promise_from_the_partner();
  start_empty_from(kPartner, kLeader);
  talk(kAside, kLeader);
  try_to_propose(kAside, "stale");
  start_empty_from(kLeader, kPartner);
  // Only the leader learns that this is chosen.
  take_lead(kPartner);
  talk(kPartner, kLeader);
  try_to_propose(kPartner, "next");
  tell(kPartner, kLeader);
  tell(kAside, kPartner);
  start_empty_from(kLeader, kPartner);
  choose(kPartner, kLeader, "last");
  EXPECT_THAT(chosen(), testing::ElementsAre("seats2", "next", "last"));
}

TEST_F(SeatsScript, OnePeerIsNotEnoughWhileAReturnIsUnderWay) {
  try_to_propose(kLeader, "seats-");
  tell(kLeader, kPartner);
  choose(kPartner, kAside, "unknown to the leader");
  start_empty_from(kPartner, kLeader);
  choose(kLeader, kPartner, "next");
  EXPECT_FALSE(paxos(kPartner).voting());
  talk(kPartner, kAside);
  talk(kPartner, kLeader);
  choose(kLeader, kPartner, "last");
  EXPECT_THAT(chosen(), testing::ElementsAre("seats2", "seats-", "unknown to the leader", "last"));
}

TEST_F(SeatsScript, APromiseFromBeforeTheReturnDoesNotCount) {
  get_a_promise_from_the_partner();
  start_empty_from(kPartner, kLeader);
  choose(kLeader, kPartner, "seats-");
  tell(kLeader, kAside);
  // Only the partner learns that this is chosen.
  try_to_propose(kLeader, "next");
  tell(kLeader, kPartner);
  try_to_propose(kAside, "stale");
  talk(kAside, kLeader);
  EXPECT_THAT(chosen(), testing::ElementsAre("seats2", "seats-", "next"));
}

}  // namespace
}  // namespace tidewave::origin
