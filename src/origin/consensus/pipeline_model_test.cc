// The agreement while leaders pipeline. tests/sim/planted takes out each of its rules, and the script for
// that rule must then fail.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "origin/consensus/paxos_fixture.h"
#include "support/seeds.h"

namespace tidewave::origin {
namespace {

// Whether proposals come apart from votes, and whether origins are set aside.
class PipelineModel : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(, PipelineModel, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(PipelineModel, ChoosesOneEntryAPositionAndNoVoidOne) {
  const auto [with_batches, with_seats] = GetParam();
  const std::vector<std::uint64_t> all = seeds(400);
  std::size_t pipelined = 0;
  for (const std::uint64_t seed : all) {
    PaxosModel model(seed, with_batches);
    model.allow_pipelines();
    for (int step = 0; step < 5000 && !HasFailure(); ++step)
      with_seats ? model.step_with_seats() : model.step();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    pipelined += model.chosen_from_pipelines();
  }
  EXPECT_GT(pipelined, all.size());
}

// The leader has "a", "b" and "c" under way, of which the others have heard nothing.
class PipelineScript : public testing::Test, public PaxosModel {
 protected:
  static constexpr std::size_t kLeader = 0;
  static constexpr std::size_t kFollower = 1;
  static constexpr std::size_t kThird = 2;

  PipelineScript() : PaxosModel(1, /*with_batches=*/false) {
    talk(kLeader, kThird);
    talk(kFollower, kThird);
    talk(kLeader, kFollower);
    take_lead(kLeader);
    talk(kLeader, kFollower);
    talk(kLeader, kThird);
    try_to_propose(kLeader, "a");
    try_to_pipeline(kLeader, "b");
    try_to_pipeline(kLeader, "c");
  }

  void talk(std::size_t one, std::size_t other) {
    for (int round = 0; round < 6; ++round) {
      tell(one, other);
      tell(other, one);
    }
  }
  void let_only_the_follower_commit_them() {
    for (int entry = 0; entry < 3; ++entry) tell(kLeader, kFollower);
  }
  void choose(std::size_t leader, std::size_t other, std::string entry) {
    take_lead(leader);
    talk(leader, other);
    try_to_propose(leader, std::move(entry));
    talk(leader, other);
  }
};

TEST_F(PipelineScript, AFollowerCommitsThemAllWithoutAReply) {
  let_only_the_follower_commit_them();
  EXPECT_THAT(chosen(), testing::ElementsAre("a", "b", "c"));
}

TEST_F(PipelineScript, AnEntryIsVoidAfterAnotherThanTheOneOnWhichItWasDecided) {
  choose(kThird, kFollower, "other");
  tell(kLeader, kThird);
  talk(kThird, kFollower);
  EXPECT_THAT(chosen(), testing::ElementsAre("other"));
  talk(kThird, kLeader);
  EXPECT_EQ(paxos(kLeader).accepted_position(), 1U);
}

TEST_F(PipelineScript, ANewLeaderFinishesTheOldPipelineBeforeItBeginsOne) {
  let_only_the_follower_commit_them();
  take_lead(kThird);
  tell(kThird, kLeader);
  tell(kLeader, kThird);
  try_to_pipeline(kThird, "other");
  talk(kThird, kLeader);
  try_to_propose(kThird, "next");
  talk(kThird, kLeader);
  EXPECT_THAT(chosen(), testing::ElementsAre("a", "b", "c", "next"));
}

TEST_F(PipelineScript, AnEmptiedOriginTakesOverAllThatItHelpedToChoose) {
  let_only_the_follower_commit_them();
  restart_empty(kFollower);
  talk(kFollower, kThird);
  tell(kFollower, kLeader);
  tell(kLeader, kFollower);
  ASSERT_TRUE(paxos(kFollower).voting());
  // From here on the leader is gone.
  restart_empty(kLeader);
  paxos(kFollower).forget(kLeader);
  paxos(kThird).forget(kLeader);
  choose(kThird, kFollower, "next");
  EXPECT_THAT(chosen(), testing::ElementsAre("a", "b", "c", "next"));
}

}  // namespace
}  // namespace tidewave::origin
