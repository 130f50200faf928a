// One origin is lost and set aside, and the other two restart.
#include "base/set_aside.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

TEST_F(SettingAside, WaitsForItsLevel) {
  const auto raise_to = [this](Level level) {
    origin(0).command({"raise-level", {{"level", std::to_string(level)}}},
                      [](const Result<std::string>& reply) { EXPECT_TRUE(reply); });
    world.run_for(2s);
  };
  ASSERT_TRUE(form());
  raise_to(kLevelOfSettingAside - 1);
  lose_origin_2();
  for (const std::size_t at : {0, 1}) {
    const auto stored = log_in(host(at).disk().image().at("journal"), {.cluster_id = fleet.cluster_id});
    EXPECT_FALSE(stored.value().committed.checkpoint({}).seats);
  }
  raise_to(kLevelOfSettingAside);
  restart(1);
  EXPECT_LT(keep_publishing(0, 3s), 2s);
}

}  // namespace
}  // namespace tidewave::origin
