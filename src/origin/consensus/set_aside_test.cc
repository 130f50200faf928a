// One origin is lost and set aside, and the other two restart.
#include "base/set_aside.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/level.h"
#include "origin/storage/backup.h"
#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

using testing::HasSubstr;

class SettingAside : public testing::Test, public Trio {
 protected:
  void begin() {
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 1s), 2s);
    world.run_for(2s);
    early_ = host(1).disk().image();
  }
  void lose_origin_2() {
    host(2).kill();
    ASSERT_LT(keep_publishing(0, 15s), 2s);
  }
  void restart(std::size_t at) {
    host(at).kill();
    start(at);
  }
  void cut(std::size_t one, std::size_t other, int change) {
    world.link(host(one), host(other)).cut += change;
    world.link(host(other), host(one)).cut += change;
  }
  bool says_set_aside(std::size_t at, std::size_t lost) {
    return figure(at, set_aside_figure(host(lost).name())) == 1;
  }
  std::string waits_for(std::size_t at) {
    const Result<> ready = origin(at).ready();
    return ready ? "nothing" : ready.error().message;
  }

  sim::MemoryDisk::Image early_;
};

enum class Folder : std::uint8_t { kOwn, kOld, kEmpty, kCorrupt };

// The folder, the one-way delay between origins in milliseconds, and whether it is the leader that restarts.
class SecondRestart : public SettingAside,
                      public testing::WithParamInterface<std::tuple<Folder, int, bool>> {};
INSTANTIATE_TEST_SUITE_P(OnAnyDisk, SecondRestart,
                         testing::Combine(testing::Values(Folder::kOwn, Folder::kOld, Folder::kEmpty,
                                                          Folder::kCorrupt),
                                          testing::Values(1, 35), testing::Bool()));

TEST_P(SecondRestart, PausesPublishingForUnderTwoSecondsAndLosesNothing) {
  const auto [folder, delay_ms, restarts_leader] = GetParam();
  world.usual_link.delay = std::chrono::milliseconds(delay_ms);
  begin();
  const std::array<sim::MemoryDisk::Image, 2> early{host(0).disk().image(), early_};
  lose_origin_2();
  const std::size_t victim = restarts_leader ? leader() : 1 - leader();
  host(victim).kill();
  if (folder == Folder::kOld) host(victim).disk().restore(early.at(victim));
  if (folder == Folder::kEmpty) host(victim).disk().restore({});
  if (folder == Folder::kCorrupt) {
    for (const auto& [path, content] : host(victim).disk().image()) host(victim).disk().corrupt(path);
  }
  start(victim);
  const Duration longest = keep_publishing(1 - victim, 5s);
  RecordProperty("longest_ms", static_cast<int>(longest / 1ms));
  EXPECT_LT(longest, 2s);
  EXPECT_LT(longest, 100ms + 6 * std::chrono::milliseconds(2 * delay_ms)) << "it waited for a timer";
  EXPECT_TRUE(has_full_copies(victim)) << summary();

  start(2);
  EXPECT_TRUE(repaired_within(5s)) << summary();
  host(victim).kill();
  EXPECT_LT(keep_publishing(2, 3s), 2s);
}

TEST_F(SettingAside, TakesTenSecondsAndShowsInTheStatus) {
  begin();
  host(2).kill();
  world.run_for(9s);
  EXPECT_FALSE(says_set_aside(0, 2));
  world.run_for(2s);
  for (const std::size_t at : {0, 1}) {
    EXPECT_TRUE(says_set_aside(at, 2));
    EXPECT_EQ(metric(at, "tidewave_origin_set_aside"), 1);
    EXPECT_EQ(waits_for(at), "nothing");
    EXPECT_THAT(origin(at).status().problems,
                testing::Contains(testing::Field(&Problem::text, HasSubstr("origin-2 is set aside"))));
  }
}

TEST_F(SettingAside, AnOriginThatWasAloneBlamesNeitherPeer) {
  begin();
  const std::size_t alone = leader();
  const std::size_t first = (alone + 1) % kOrigins;
  const std::size_t second = (alone + 2) % kOrigins;
  for (const std::size_t peer : {first, second}) host(peer).pause();
  world.run_for(1min);
  host(first).resume();
  world.run_for(3s);
  EXPECT_FALSE(says_set_aside(alone, second));
}

TEST_F(SettingAside, OneCutLinkSetsNobodyAside) {
  begin();
  const std::size_t far = (leader() + 1) % kOrigins;
  cut(leader(), far, 1);
  ASSERT_LT(keep_publishing(0, 30s), 2s);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(metric(at, "tidewave_origin_set_aside"), 0);
}

TEST_F(SettingAside, OneCutLinkSetsNobodyAsideWhenTheOriginBetweenRestarts) {
  world.usual_link.delay = 35ms;
  begin();
  cut(0, 2, 1);
  for (int round = 0; round < 6; ++round) {
    world.run_for(12s);
    restart(1);
    const auto is_anybody_aside = [&] { return says_set_aside(0, 2) || says_set_aside(2, 0); };
    ASSERT_FALSE(world.run_until(is_anybody_aside, 3s)) << round;
  }
}

enum class Then : std::uint8_t { kFollowerDies, kLeaderDies, kLeaderStaysCutOffAndDies };

// The one-way delay in milliseconds, and the second fault.
class NextFault : public testing::TestWithParam<std::tuple<int, Then>> {};
INSTANTIATE_TEST_SUITE_P(Anywhere, NextFault,
                         testing::Combine(testing::Values(1, 35),
                                          testing::Values(Then::kFollowerDies, Then::kLeaderDies,
                                                          Then::kLeaderStaysCutOffAndDies)));

// The origin returns just before, while or after it is set aside.
TEST_P(NextFault, MayComeAsSoonAsAReturnedOriginIsReady) {
  const auto [delay_ms, then] = GetParam();
  for (Duration away = 9'500ms; away < 10'500ms; away += 20ms) {
    for (const Duration later : {0ms, 40ms, 150ms}) {
      Trio trio(away / 1ms);
      trio.world.usual_link.delay = std::chrono::milliseconds(delay_ms);
      ASSERT_TRUE(trio.form());
      ASSERT_LT(trio.keep_publishing(0, 1s), 2s);
      const std::size_t leader = trio.leader();
      const std::size_t lost = (leader + 1) % kOrigins;
      const std::size_t follower = (leader + 2) % kOrigins;
      for (const std::size_t other : {leader, follower})
        trio.world.cut_both_ways(trio.host(lost), trio.host(other));
      trio.world.run_for(away);
      trio.world.heal();
      if (then == Then::kLeaderStaysCutOffAndDies)
        trio.world.cut_both_ways(trio.host(lost), trio.host(leader));
      ASSERT_TRUE(trio.world.run_until([&] { return trio.origin(lost).ready().has_value(); }, 2s));
      trio.world.run_for(later);
      trio.host(then == Then::kFollowerDies ? follower : leader).kill();
      EXPECT_LT(trio.keep_publishing(lost, 1s), 1s) << away / 1ms << " ms away, " << later / 1ms << " later";
    }
  }
}

// What it costs: without the entry, origins 0 and 2 would publish.
TEST_F(SettingAside, TheReturnedOriginCannotStepInBeforeBothHaveTakenItBack) {
  begin();
  host(2).pause();
  ASSERT_LT(keep_publishing(0, 15s), 2s);
  host(1).kill();
  host(2).resume();
  world.run_for(5s);
  EXPECT_THAT(waits_for(0), HasSubstr("needs origin-1, as origin-2 is set aside"));
  EXPECT_THAT(waits_for(2), HasSubstr("is set aside"));
  EXPECT_EQ(upload(0, "other.ts", "other").status, 503);

  host(1).disk().restore({});
  start(1);
  EXPECT_TRUE(repaired_within(5s)) << summary();
  EXPECT_FALSE(says_set_aside(0, 2));
}

TEST_F(SettingAside, AReturnThatCannotSucceedDoesNotKeepThePartnerOut) {
  begin();
  host(2).pause();
  ASSERT_LT(keep_publishing(0, 15s), 2s);
  const std::size_t partner = 1 - leader();
  host(partner).kill();
  world.run_for(1s);
  host(2).resume();
  world.run_for(3s);
  host(2).kill();
  start(partner);
  EXPECT_LT(keep_publishing(1 - partner, 3s), 2s);
}

TEST_F(SettingAside, BothOthersStillNeedTheThirdIfTheyStartTogether) {
  begin();
  lose_origin_2();
  for (const std::size_t at : {0, 1}) host(at).kill();
  for (const std::size_t at : {0, 1}) start(at);
  world.run_for(30s);
  EXPECT_THAT(waits_for(0), HasSubstr("waits for origin-2"));
  start(2);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

TEST_F(SettingAside, ASnapshotAndACheckpointKeepTheSeats) {
  settings.log_history.bytes = 1024;
  begin();
  lose_origin_2();
  for (const std::size_t at : {1, 0}) {
    host(at).kill();
    host(at).disk().restore({});
    start(at);
    ASSERT_LT(keep_publishing(1 - at, 5s), 2s);
    EXPECT_EQ(metric(at, "tidewave_origin_snapshots_installed_total"), 1);
    EXPECT_TRUE(has_full_copies(at)) << summary();
  }
  const auto stored = log_in(host(0).disk().image().at("journal"), {.cluster_id = fleet.cluster_id});
  EXPECT_EQ(stored.value().committed.seats().aside, 2);
}

TEST_F(SettingAside, ARefillGoesSlowlyWhileUploadsAreDelayed) {
  begin();
  while (published < 4000) ASSERT_EQ(publish(0).status, 200);
  lose_origin_2();
  host(1).kill();
  host(1).disk().restore({});
  host(1).disk().sync_time = 200ms;
  host(0).disk().sync_spread = 600ms;
  start(1);
  ASSERT_LT(keep_publishing(0, 4s), 4s);
  const double missing = figure(1, "copies_missing");
  ASSERT_LT(keep_publishing(0, 4s), 4s);
  EXPECT_THAT(figure(1, "copies_missing"), testing::AllOf(testing::Gt(0), testing::Lt(missing)));

  host(0).disk().sync_spread = 0s;
  world.run_for(6s);
  EXPECT_TRUE(has_full_copies(1)) << summary();
}

TEST_F(SettingAside, ARestoreGivesAllThreeTheirSeats) {
  begin();
  lose_origin_2();
  const JournalHeader header{.cluster_id = fleet.cluster_id, .origin = "origin-0"};
  const Bytes restored(restored_journal(host(0).disk().image().at("journal"), header, {}, 1).value().bytes);
  EXPECT_FALSE(log_in(restored.view(), header).value().committed.seats().aside);
}

TEST_F(SettingAside, ZeroTakesTheOriginBackAndKeepsTheOldWait) {
  begin();
  lose_origin_2();
  settings.set_aside_after = 0s;
  for (const std::size_t at : {0, 1}) ASSERT_TRUE(origin(at).reconfigure(fleet, settings));
  ASSERT_LT(keep_publishing(0, 15s), 2s);
  restart(1);
  world.run_for(5s);
  EXPECT_THAT(waits_for(1), HasSubstr("waits for origin-2"));
}

// Cuts, pauses and kills any number of origins, and gives one at a time an old or empty journal.
class Storm : public Trio {
 public:
  explicit Storm(std::uint64_t seed) : Trio(seed) {
    settings.set_aside_after = 300ms;
    if (seed % 2 == 0) settings.log_history.bytes = 1024;
    world.usual_link.delay = seed % 3 == 0 ? 35ms : 1ms;
    between_events = [this] { compare_logs(); };
  }

  void rage_for(Duration span) {
    ends_at_ = world.elapsed() + span;
    step();
    for (; world.elapsed() < ends_at_; world.run_for(20ms)) publish(world.below(kOrigins));
    world.run_for(5s);
  }

  std::size_t starts_beside_one_aside = 0;

 private:
  void compare_logs() {
    for (std::size_t at = 0; at < kOrigins; ++at) {
      const timeline::State& state = origin(at).state();
      if (chains_.try_emplace(state.position(), state.chain()).first->second != state.chain())
        ADD_FAILURE() << "a fork at " << state.position();
    }
  }

  void step() {
    if (world.elapsed() >= ends_at_) return;
    world.schedule(world.between(0s, 1s), [this] { step(); });
    const std::size_t at = world.below(kOrigins);
    const Duration span = world.between(0s, world.chance(0.5) ? 300ms : 4s);
    if (is_stopped_[at]) return;
    if (world.chance(0.3)) journals_[at].push_back(host(at).disk().image()["journal"]);
    note_repair(at);
    const std::size_t kind = world.below(4);
    if (kind < 2) return cut_off(at, /*wholly=*/kind == 0, span);
    is_stopped_[at] = true;
    const bool pauses = kind == 2 && world.chance(0.5);
    pauses ? host(at).pause() : kill(at);
    world.schedule(span, [=, this] {
      is_stopped_[at] = false;
      if (pauses) return host(at).resume();
      starts_beside_one_aside += metric((at + 1) % kOrigins, "tidewave_origin_set_aside") == 1 ? 1 : 0;
      start(at);
    });
  }

  void cut_off(std::size_t at, bool wholly, Duration span) {
    for (const std::size_t peer : {(at + 1) % kOrigins, (at + 2) % kOrigins}) {
      for (sim::Link* link : {&world.link(host(at), host(peer)), &world.link(host(peer), host(at))}) {
        if (!wholly && world.chance(0.6)) continue;
        ++link->cut;
        world.schedule(span, [link] { --link->cut; });
      }
    }
  }

  void kill(std::size_t at) {
    host(at).kill();
    if (spoiled_.value_or(at) != at || world.chance(0.3)) return;
    spoiled_ = at;
    sim::MemoryDisk::Image files = host(at).disk().image();
    files.erase("journal");
    if (!journals_[at].empty() && world.chance(0.7))
      files["journal"] = journals_[at][world.below(journals_[at].size())];
    host(at).disk().restore(files);
  }

  void note_repair(std::size_t at) {
    if (spoiled_ == at && origin(at).ready() && figure(at, "copies_missing") == 0) spoiled_.reset();
  }

  Duration ends_at_{};
  std::map<Position, Digest> chains_;
  std::array<std::vector<std::string>, kOrigins> journals_;
  std::array<bool, kOrigins> is_stopped_{};
  std::optional<std::size_t> spoiled_;
};

TEST(Seats, OutlastAStormOfFaultsWithNoForkAndNoLoss) {
  std::size_t starts = 0;
  for (std::uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Storm storm(seed);
    ASSERT_TRUE(storm.form());
    storm.rage_for(60s);
    ASSERT_LT(storm.keep_publishing(0, 1s), 2s) << storm.summary();
    EXPECT_TRUE(storm.repaired_within(30s)) << storm.summary();
    starts += storm.starts_beside_one_aside;
  }
  EXPECT_GT(starts, 0);
}

}  // namespace
}  // namespace tidewave::origin
