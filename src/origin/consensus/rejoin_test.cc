// What a starting origin waits for, when its disk may have lost acknowledged entries.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "origin/storage/backup.h"
#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

using testing::HasSubstr;
using testing::Not;

// Origins 0 and 1 have published while 2 was down. Then they have stopped too, and no shield runs.
class Starting : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    world.run_for(2s);
    host(2).kill();
    old_ = host(1).disk().image();
    ASSERT_LT(keep_publishing(0, 1s), 2s);
    host(0).kill();
    host(1).kill();
  }

  void expect_a_wait_for_origin_0() {
    start(1);
    start(2);
    world.run_for(1min);
    for (const std::size_t at : {1, 2}) {
      const Result<> ready = origin(at).ready();
      ASSERT_FALSE(ready);
      EXPECT_THAT(ready.error().message, HasSubstr("waits for origin-0"));
      EXPECT_THAT(ready.error().message, HasSubstr("tidewave replace-origin origin-0"));
      EXPECT_THAT(origin(at).status().hindrances,
                  testing::UnorderedElementsAre(Hindrance{Hindrance::Kind::kNoContact, "origin-0"},
                                                Hindrance{Hindrance::Kind::kAwaitsPeer, "origin-0"}));
      EXPECT_FALSE(refresh(at));
    }
    EXPECT_EQ(upload(1, "other.ts", "other").status, 503);
  }

  sim::MemoryDisk::Image old_;
};

// All three folders are a backup's or empty, and a shield that has run throughout calls a little late.
class Restoring : public testing::TestWithParam<bool>, public Trio {
 protected:
  void SetUp() override {
    fleet.shields = {{"caller", {"caller", 1}}, {"other", {"other", 1}}};
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    std::array<sim::MemoryDisk::Image, kOrigins> backup;
    for (std::size_t at = 0; at < kOrigins && GetParam(); ++at) backup[at] = host(at).disk().image();
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    world.run_for(1s);
    newest_ = {.from = "other", .known = origin(0).state().position(), .chain = origin(0).state().chain()};
    for (std::size_t at = 0; at < kOrigins; ++at) {
      host(at).kill();
      own_[at] = host(at).disk().image();
      host(at).disk().restore(backup[at]);
    }
    for (std::size_t at = 0; at < kOrigins; ++at) start(at);
    world.run_for(100ms);
    // A shield that has just started knows nothing, and cannot speak for the other.
    for (std::size_t at = 0; at < kOrigins; ++at) refresh(at, {.from = "caller"});
    world.run_for(600ms);
    for (std::size_t at = 0; at < kOrigins; ++at) refresh(at, newest_);
    world.run_for(1min);
  }

  cache::Query newest_;
  std::array<sim::MemoryDisk::Image, kOrigins> own_;
};
INSTANTIATE_TEST_SUITE_P(FromABackupOrNothing, Restoring, testing::Bool());

TEST_P(Restoring, OriginsWaitUntilAFolderWithTheShieldsEntriesIsBack) {
  for (std::size_t at = 0; at < kOrigins; ++at) {
    const Result<> ready = origin(at).ready();
    EXPECT_THAT(ready ? "" : ready.error().message, HasSubstr("a shield knows"));
  }
  host(0).kill();
  host(0).disk().restore(own_[0]);
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_P(Restoring, OnlyANewStartWithNoShieldGivesTheEntriesUp) {
  EXPECT_EQ(upload(1, "other.ts", "other").status, 503);
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
  ASSERT_TRUE(form());
  EXPECT_EQ(upload(1, "other.ts", "other").status, 200);
}

TEST_F(Starting, AfterARestoreTheyWaitForAShieldWithLaterEntriesOnlyWhileItCalls) {
  const cache::Query later{
      .from = "caller", .known = origin(0).state().position(), .chain = origin(0).state().chain()};
  fleet.shields = {{"caller", {"caller", 1}}};
  old_.at("journal") =
      restored_journal(old_.at("journal"), {.cluster_id = "harbor", .origin = "origin-1"}, {}, 1)
          .value()
          .bytes;
  for (std::size_t at = 0; at < kOrigins; ++at) {
    host(at).disk().restore(at == 1 ? old_ : sim::MemoryDisk::Image());
    start(at);
  }
  for (int call = 0; call < 100; ++call) {
    world.run_for(100ms);
    for (std::size_t at = 0; at < kOrigins; ++at) ASSERT_FALSE(refresh(at, later));
  }
  world.run_for(5s);
  EXPECT_EQ(upload(1, "other.ts", "other").status, 200);
}

TEST_F(Starting, WithNoShieldToVouchTheyRenameTheHistoryBeforeAnyIsReady) {
  std::set<timeline::HistoryId> names{origin(0).state().history()};
  std::array<sim::MemoryDisk::Image, kOrigins> backup;
  for (int round = 0; round < 3; ++round) {
    for (std::size_t at = 0; at < kOrigins; ++at) start(at);
    ASSERT_TRUE(world.run_until([&] { return origin(round).ready().has_value(); }, 5s));
    EXPECT_TRUE(names.insert(origin(round).state().history()).second);
    // The backup has the first renaming only as a vote.
    for (std::size_t at = 0; at < kOrigins; ++at) {
      host(at).kill();
      if (round == 0) backup[at] = host(at).disk().image();
      host(at).disk().restore(backup[at]);
    }
  }
}

TEST_F(Starting, AShieldThatHasRunThroughoutKeepsTheHistorysNameThoughItCallsLate) {
  const timeline::State before = origin(0).state();
  fleet.shields = {{"caller", {"caller", 1}}};
  for (std::size_t at = 0; at < kOrigins; ++at) start(at);
  world.run_for(2s);
  EXPECT_TRUE(refresh(2, {.from = "caller", .known = before.position(), .chain = before.chain()}));
  ASSERT_TRUE(repaired_within(10s)) << summary();
  ASSERT_LT(keep_publishing(0, 3s), 1s);
  EXPECT_EQ(origin(0).state().history(), before.history());
}

// The origins have started, and have published for a while, before any of two shields reaches them.
class CutOffAtTheStart : public Starting {
 protected:
  void SetUp() override {
    Starting::SetUp();
    before_ = origin(0).state();
    fleet.shields = {{"caller", {"caller", 1}}, {"dead", {"dead", 1}}};
    start_origins();
    world.run_for(20s);
    ASSERT_LT(keep_publishing(0, 3s), 1s);
  }

  virtual void start_origins() {
    for (std::size_t at = 0; at < kOrigins; ++at) start(at);
  }

  // The history's name when a shield that keeps calling is first answered.
  std::optional<timeline::HistoryId> name_given(std::size_t at, Position known, const Digest& chain) {
    for (int call = 0; call < 40; ++call, world.run_for(100ms)) {
      if (refresh(at, {.from = "caller", .known = known, .chain = chain}))
        return origin(at).state().history();
    }
    return std::nullopt;
  }

  timeline::State before_;
};

class CutOffFromOne : public CutOffAtTheStart, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Origins, CutOffFromOne, testing::Values(0, 1, 2));

TEST_P(CutOffFromOne, AShieldThatHasRunThroughoutNeverSeesAnotherName) {
  EXPECT_EQ(name_given(GetParam(), before_.position(), before_.chain()), before_.history());
  ASSERT_LT(keep_publishing(0, 5s), 1s);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(name_given(at, 0, {}), before_.history());
}

TEST_P(CutOffFromOne, NorIfAnOriginHasStartedAgain) {
  for (const bool is_emptied : {false, true}) {
    host(GetParam()).kill();
    if (is_emptied) host(GetParam()).disk().restore({});
    start(GetParam());
    world.run_for(10s);
  }
  EXPECT_EQ(name_given(GetParam(), before_.position(), before_.chain()), before_.history());
}

TEST_P(CutOffFromOne, NorIfAllHaveStartedAgain) {
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
  start_origins();
  world.run_for(10s);
  EXPECT_EQ(name_given(GetParam(), before_.position(), before_.chain()), before_.history());
}

TEST_P(CutOffFromOne, AnOriginAloneGivesNoNameThatTheOthersCouldTakeBack) {
  for (const int other : {1, 2}) host((GetParam() + other) % kOrigins).kill();
  EXPECT_EQ(name_given(GetParam(), 0, {}), std::nullopt);
}

class CutOffAndStaggered : public CutOffAtTheStart {
  // The last learns of the renaming before it votes.
  void start_origins() override {
    start(0);
    start(1);
    world.run_for(4s);
    host(2).disk().restore({});
    for (const std::size_t at : {0, 1}) world.link(host(at), host(2)).delay = 50ms;
    start(2);
  }
};

TEST_F(CutOffAndStaggered, AShieldThatHasRunThroughoutNeverSeesAnotherName) {
  EXPECT_EQ(name_given(2, before_.position(), before_.chain()), before_.history());
}

TEST_F(CutOffAtTheStart, FoldersThatHaveGrownPastAShieldAreNotVouchedForAtTheNextStart) {
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
  start_origins();
  EXPECT_THAT(name_given(0, before_.position() + 5, Digest::of("lost")), Not(before_.history()));
  EXPECT_NE(origin(0).state().history(), before_.history());
}

TEST_F(CutOffAtTheStart, ANameThatAnEmptyShieldWasGivenIsFinal) {
  const auto name = name_given(0, 0, {});
  EXPECT_THAT(name, testing::Optional(Not(before_.history())));
  world.run_for(1s);
  for (const std::size_t at : {1, 2}) EXPECT_EQ(name_given(at, before_.position(), before_.chain()), name);
}

TEST_F(CutOffAtTheStart, AShieldThatKnewMoreThanTheFoldersVouchesForNothing) {
  name_given(0, origin(0).state().position() - 1, Digest::of("lost"));
  world.run_for(5s);
  EXPECT_NE(origin(0).state().history(), before_.history());
}

TEST_F(Starting, AnOldDiskThatNobodyCanExposeLosesNothing) {
  host(1).disk().restore(old_);
  expect_a_wait_for_origin_0();
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_F(Starting, AJournalWhoseEndReadsAsZerosLosesNothing) {
  sim::MemoryDisk::Image image = host(1).disk().image();
  std::string& journal = image.at("journal");
  std::fill(journal.begin() + std::ssize(old_.at("journal")), journal.end(), '\0');
  host(1).disk().restore(image);
  expect_a_wait_for_origin_0();
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_F(Starting, TheLostOriginOnAnEmptyFolderEndsTheWait) {
  expect_a_wait_for_origin_0();
  host(0).disk().restore({});
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_F(Starting, NobodyOffersToGiveUpAFolderBesideOneThatIsLost) {
  host(1).disk().restore({});
  start(1);
  start(2);
  world.run_for(5s);
  for (const std::size_t at : {1, 2}) {
    const std::string text = origin(at).ready().error().message;
    EXPECT_THAT(text, HasSubstr("waits for origin-0"));
    EXPECT_THAT(text, Not(HasSubstr("replace-origin")));
  }
  EXPECT_THAT(origin(1).status().hindrances, testing::Contains(Hindrance{Hindrance::Kind::kEmptyFolder}));
  EXPECT_THAT(origin(2).status().hindrances,
              testing::Contains(Hindrance{Hindrance::Kind::kAwaitsPeer, "origin-0"}));
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_F(Starting, ARunningOriginIsNotReadyWhileItsOnlyPeerWaits) {
  ASSERT_TRUE(form());
  host(0).kill();
  host(1).kill();
  start(1);
  world.run_for(5s);
  const Result<> ready = origin(2).ready();
  EXPECT_THAT(ready ? "" : ready.error().message, HasSubstr("no other origin that it reaches"));
  start(0);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

// Origin 2 has voted throughout, and lacks what the other two then committed.
TEST_F(Starting, AnEmptyOriginCopiesAStartingOneThatIsAheadOfTheVoterAndCannotReachIt) {
  ASSERT_TRUE(form());
  world.run_for(2s);
  for (const std::size_t at : {0, 1}) world.cut_both_ways(host(at), host(2));
  ASSERT_LT(keep_publishing(0, 2s), 2s);
  world.run_for(2s);
  for (const std::size_t at : {0, 1}) host(at).kill();
  host(1).disk().restore({});
  world.heal();
  world.cut_both_ways(host(0), host(2));
  for (const std::size_t at : {0, 1}) start(at);
  world.run_for(5s);
  EXPECT_LT(keep_publishing(1, 1s), 1s);
  world.heal();
  EXPECT_TRUE(repaired_within(30s)) << summary();
}

TEST_F(Starting, AnOriginThatListsTheOthersInAnotherOrderIsNotHeard) {
  start(0);
  start(1);
  start(2);
  // Origin 1 passes for origin 2, as it would with another cluster.toml.
  std::swap(host(1).identity, host(2).identity);
  world.run_for(5s);
  EXPECT_FALSE(origin(0).ready());
}

// The other two go on from an old disk, as an operator or an earlier release can make them.
TEST_F(Starting, TheOnlyOriginWithAcknowledgedEntriesKeepsThemAndIsNotToldToEmptyItsFolder) {
  const sim::MemoryDisk::Image lagging = host(2).disk().image();
  ASSERT_TRUE(form());
  world.run_for(2s);
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).kill();
  const sim::MemoryDisk::Image good = host(0).disk().image();
  const Position position = origin(0).state().position();
  host(2).disk().restore(lagging);
  host(0).disk().restore({});
  host(1).disk().restore(old_);
  ASSERT_TRUE(form());
  for (int file = 0; origin(1).state().position() <= position; ++file)
    ASSERT_EQ(upload(1, fmt::format("other-{}.ts", file), "other").status / 100, 2);
  host(0).kill();
  host(0).disk().restore(good);
  start(0);
  world.run_for(5min);

  EXPECT_FALSE(origin(0).ready());
  EXPECT_TRUE(host(0).disk().has_synced(segment(published - 1)));
  EXPECT_EQ(origin(0).state().channel("match")->newest().frontier(), published);
  EXPECT_THAT(summary(), HasSubstr("has another history than origin-1"));
  EXPECT_THAT(summary(), Not(HasSubstr("empty")));
  EXPECT_THAT(origin(0).status().hindrances,
              testing::Contains(Hindrance{Hindrance::Kind::kOtherHistory, "origin-1"}));
}

TEST_F(Starting, OnFoldersThatWerePutBackRenamesTheHistoryThoughAShieldIsAsOld) {
  const timeline::State before = origin(0).state();
  const cache::Query old_shield{.from = "caller", .known = before.position(), .chain = before.chain()};
  fleet.shields = {{"caller", {"caller", 1}}};
  const std::array backups{host(0).disk().image(), host(1).disk().image(), host(2).disk().image()};
  const auto backed_up = published;
  for (int life = 0; life < 2; ++life) {
    published = backed_up;
    for (std::size_t at = 0; at < kOrigins; ++at) {
      host(at).kill();
      host(at).disk().restore(backups.at(at));
      start(at);
    }
    world.run_for(2s);
    ASSERT_TRUE(refresh(2, old_shield));
    ASSERT_TRUE(repaired_within(10s)) << summary();
    keep_publishing(0, 3s);
  }
  EXPECT_KNOWN_ISSUE("old-shield-vouches", origin(0).state().history() != before.history(), /*wanted=*/true,
                     /*today=*/false);
}

}  // namespace
}  // namespace tidewave::origin
