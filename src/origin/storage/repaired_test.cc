// An origin is "repaired" while it is ready and misses no copy. Another may then fail, so it must be true.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "origin/consensus/committed_log.h"
#include "origin/consensus/messages.h"
#include "support/known_issue.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

using testing::HasSubstr;

class Repaired : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    settings.log_history.bytes = 4 << 10;
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 1s), 1s);
    world.run_for(2s);
  }

  bool says_so() { return origin(2).ready() && figure(2, "copies_missing") == 0; }
  // Looks after every event. A copy that is being synced is on the disk 2 ms later.
  void expect_whole_when_it_first_says_so(Duration limit = 5s) {
    ASSERT_TRUE(world.run_until([&] { return says_so(); }, limit)) << summary();
    world.run_for(2ms);
    EXPECT_TRUE(has_full_copies(2)) << summary();
  }
};

TEST_F(Repaired, NotAfterACutUntilItHasWhatItMissed) {
  // The longer ones need several messages, or a snapshot.
  for (Duration cut = 500ms; cut < 12s; cut += 700ms) {
    SCOPED_TRACE(cut / 1ms);
    world.cut_both_ways(host(2), host(0));
    world.cut_both_ways(host(2), host(1));
    ASSERT_LT(keep_publishing(0, cut, 300ms), 2s);
    world.heal();
    expect_whole_when_it_first_says_so();
    world.run_for(2s);
  }
}

TEST_F(Repaired, FilesThatAKilledProcessLeftUnsyncedAreSyncedWithinThirtySeconds) {
  host(2).disk().sync_time = 1h;
  while (published < 900) ASSERT_EQ(publish(0).status, 200);
  host(2).kill();
  host(2).disk().sync_time = 50ms;
  start(2);
  EXPECT_TRUE(repaired_within(30s)) << summary();
}

TEST_F(Repaired, NotUntilTheFilesThatAKilledProcessLeftAreSynced) {
  host(2).disk().sync_time = 1h;
  while (published < 900) ASSERT_EQ(publish(0).status, 200);
  host(2).kill();
  host(2).disk().sync_time = 100ms;
  start(2);
  ASSERT_TRUE(world.run_until([&] { return says_so(); }, 1min)) << summary();
  EXPECT_KNOWN_ISSUE("repaired-before-synced", has_full_copies(2), /*wanted=*/true, /*today=*/false);
  EXPECT_TRUE(repaired_within(1min)) << summary();
}

// The third origin is sent no copies, and must fetch them.
class StoppingOrigin : public Repaired, http::Handler {
 protected:
  void SetUp() override {
    Repaired::SetUp();
    host(2).serve(kPeerPort, *this);
    ASSERT_LT(keep_publishing(0, 500ms), 1s);
  }

  void stop() {
    origin(2).stop([this] { backup_ = host(2).disk().image(); });
  }

  int files_that_its_backup_lacks() const {
    const JournalContent journal =
        decode_journal(backup_.at("journal"), {.cluster_id = "harbor", .origin = "origin-2"}).value();
    CommittedLog log(0);
    EXPECT_TRUE(log.load(journal));
    std::ignore = log.append(journal.hard_state.proposal);
    int lacking = 0;
    log.state().for_each_object([&](const timeline::Object& object) {
      lacking += backup_.contains("objects/" + object.digest.hex()) ? 0 : 1;
    });
    return lacking;
  }

 private:
  void handle(const http::Request& request, http::Responder responder) override {
    if (request.method == http::Method::kPut) return responder.send(http::text_response(503, "not now"));
    origin(2).peer_handler().handle(request, responder);
  }

  sim::MemoryDisk::Image backup_;
};

TEST_F(StoppingOrigin, FirstGetsTheCopiesThatItsJournalLists) {
  stop();
  ASSERT_LT(keep_publishing(0, 2s), 1s);
  EXPECT_EQ(files_that_its_backup_lacks(), 0);
}

TEST_F(StoppingOrigin, GetsThemAlsoIfTheOthersAreSlow) {
  stop();
  for (const int other : {0, 1}) host(other).pause();
  world.run_for(4s);
  for (const int other : {0, 1}) host(other).resume();
  world.run_for(4s);
  EXPECT_KNOWN_ISSUE("backup-lacks-copies", files_that_its_backup_lacks(), /*wanted=*/0,
                     /*today=*/testing::Le(9));
}

TEST_F(Repaired, AFileThatAllHaveLostIsACriticalProblemButOneThatIsRepairedIsNone) {
  const auto names_a_loss = [&] {
    return std::ranges::any_of(origin(0).status().problems, [](const Problem& problem) {
      return problem.severity == Problem::Severity::kCritical &&
             problem.text.starts_with("lacks 1 of the files");
    });
  };
  ASSERT_LT(keep_publishing(0, 1s), 1s);
  world.run_for(2s);
  host(0).disk().corrupt(file_of(0));
  EXPECT_FALSE(world.run_until(names_a_loss, 40s));
  for (std::size_t at = 0; at < kOrigins; ++at) host(at).disk().corrupt(file_of(0));
  EXPECT_TRUE(world.run_until(names_a_loss, 40s));
}

TEST_F(Repaired, ACopyCountsAsLostOnlyWhileBothPeersSayThatTheyLackIt) {
  for (std::size_t at = 0; at < kOrigins; ++at) {
    host(at).kill();
    sim::MemoryDisk::Image folder = host(at).disk().image();
    folder.erase(file_of(0));
    host(at).disk().restore(folder);
  }
  ASSERT_TRUE(form());
  world.run_for(10s);
  EXPECT_EQ(figure(0, "copies_missing"), 1);
  EXPECT_EQ(figure(0, "copies_lost"), 1);
  host(2).kill();
  world.run_for(10s);
  EXPECT_EQ(figure(0, "copies_lost"), 0);
}

TEST_F(Repaired, AFileThatCannotBeFetchedIsNotCalledLost) {
  const auto says = [&](std::string_view words) {
    return std::ranges::any_of(origin(0).status().problems, [&](const Problem& problem) {
      return problem.text.starts_with("lacks 1 of") && problem.text.find(words) != std::string::npos;
    });
  };
  host(2).kill();
  ASSERT_TRUE(host(2).disk().image().contains(file_of(0)));
  for (const std::size_t at : {0, 1}) host(at).disk().corrupt(file_of(0));
  EXPECT_TRUE(world.run_until([&] { return says("cannot fetch them"); }, 60s));
  EXPECT_FALSE(says("lost"));
  host(2).disk().corrupt(file_of(0));
  start(2);
  EXPECT_TRUE(world.run_until([&] { return says("they are lost"); }, 60s));
}

TEST_F(Repaired, AnOriginThatReturnsFreesWhatExpiredMeanwhileInTime) {
  const std::string expired = file_of(0);
  ASSERT_TRUE(host(2).disk().image().contains(expired));
  host(2).kill();
  ASSERT_LT(keep_publishing(0, 25min, 2s), 1s);
  ASSERT_FALSE(host(0).disk().image().contains(expired));
  start(2);
  ASSERT_LT(keep_publishing(0, 30s, 2s), 1s);
  EXPECT_FALSE(host(2).disk().image().contains(expired));
  ASSERT_LT(keep_publishing(0, 60s, 2s), 1s);
  EXPECT_FALSE(host(2).disk().image().contains(expired));
}

TEST(Scrub, TheDefaultRateCoversOneRealChannelAndItsBackup) {
  constexpr std::uint64_t kLadderBytesASecond = 19'000'000 / 8;
  constexpr std::uint64_t kStored = kLadderBytesASecond * ((21min + 10min) / 1s);
  EXPECT_GE(Settings().scrub_rate.bytes * 15, kStored);
}

// What the peers sent early in a short cut can be the first to arrive after it.
TEST_F(Repaired, NotOnTheWordOfMessagesThatACutHeldUp) {
  for (Duration rest = 0ms; rest < 1200ms; rest += 20ms) {
    SCOPED_TRACE(rest / 1ms);
    world.cut_both_ways(host(2), host(0));
    world.cut_both_ways(host(2), host(1));
    world.run_for(350ms);
    ASSERT_EQ(publish(0).status / 100, 2);
    world.run_for(rest);
    world.heal();
    expect_whole_when_it_first_says_so();
    world.run_for(2s);
  }
}

TEST_F(Repaired, NotAfterAFullDiskUntilItHasEvenWhatIsNotListedYet) {
  for (int round = 0; round < 5; ++round) {
    host(2).disk().full = true;
    const std::string bytes = fmt::format("unlisted {}", round);
    ASSERT_EQ(upload(0, fmt::format("unlisted-{}.ts", round), bytes).status / 100, 2);
    world.run_for(100ms);
    EXPECT_FALSE(origin(2).ready());
    host(2).disk().full = false;
    ASSERT_LT(keep_publishing(0, 100ms), 1s);
    expect_whole_when_it_first_says_so();
    EXPECT_TRUE(host(2).disk().has_synced(bytes));
  }
}

TEST_F(Repaired, NotWhileItsDiskHangs) {
  host(2).disk().sync_time = 1h;
  ASSERT_LT(keep_publishing(0, 1200ms), 1s);
  EXPECT_GT(figure(2, "copies_missing"), 0);
  ASSERT_LT(keep_publishing(0, 2s), 1s);
  EXPECT_FALSE(origin(2).ready());
  EXPECT_THAT(summary(), HasSubstr("cannot vote"));
  EXPECT_THAT(summary(), HasSubstr("cannot store segments"));
  EXPECT_THAT(origin(2).status().hindrances,
              testing::UnorderedElementsAre(Hindrance{Hindrance::Kind::kCannotVote},
                                            Hindrance{Hindrance::Kind::kCannotStore}));
}

TEST_F(Repaired, AgainOnceItsDiskWorksThoughNothingIsUploaded) {
  const std::string unused = "no entry names this";
  host(2).disk().full = true;
  const Call put{http::Method::kPut, std::string(kCopyPath) + Digest::of(unused).hex(), "", Bytes(unused)};
  ASSERT_EQ(call_as(Role::kOrigin, 2, put).status, 507);
  world.run_for(1min);
  EXPECT_FALSE(says_so());
  host(2).disk().full = false;
  expect_whole_when_it_first_says_so();
  world.run_for(1s);
  EXPECT_EQ(host(2).disk().image().size(), host(0).disk().image().size());
}

TEST_F(Repaired, AllAlongWithoutAFault) {
  between_events = [&] { ASSERT_TRUE(says_so()) << summary(); };
  EXPECT_LT(keep_publishing(0, 5s), 1s);
}

class SlowRepair : public testing::TestWithParam<std::pair<int, std::size_t>> {};

// One segment, or all at once, take longer than any usual call may.
TEST_P(SlowRepair, EndsAndCarriesEachSegmentAboutOnce) {
  const auto [segments, size] = GetParam();
  constexpr double kLink = 1e6;
  Trio trio;
  ASSERT_TRUE(trio.form());
  for (int number = 0; number < segments; ++number) {
    const std::string bytes(size, static_cast<char>('a' + number));
    ASSERT_EQ(trio.upload(0, fmt::format("{}.ts", number), bytes).status / 100, 2);
  }
  trio.host(2).kill();
  trio.host(2).disk().restore({});
  trio.host(0).egress_bytes_per_second = trio.host(1).egress_bytes_per_second = kLink;
  int fetches = 0;
  trio.world.on_request = [&](const sim::Host&, const sim::Host&, const http::Request& request) {
    fetches += request.path().starts_with(kCopyPath) || request.path() == kObjectBatchPath ? 1 : 0;
  };
  trio.start(2);
  trio.world.run_for(2s + from_seconds(segments * static_cast<double>(size) / kLink));
  EXPECT_EQ(trio.metric(2, "tidewave_origin_copies_repaired_total"), segments);
  EXPECT_LE(fetches, segments * 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(Origins, SlowRepair,
                         testing::Values(std::pair(1, 8'000'000), std::pair(20, 2'000'000)));

TEST(Origin, RepairLeavesASourceThatTricklesForTheOther) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  for (char name = 'a'; name < 'i'; ++name)
    ASSERT_EQ(trio.upload(0, fmt::format("{}.ts", name), std::string(1'000'000, name)).status / 100, 2);
  trio.host(2).kill();
  trio.host(2).disk().restore({});
  trio.host(0).egress_bytes_per_second = 100e3;
  trio.start(2);
  trio.world.run_for(5s);
  EXPECT_EQ(trio.metric(2, "tidewave_origin_copies_repaired_total"), 8);
}

TEST(Origin, AShortHistoryStillHoldsWhatAPeerInContactLacks) {
  Trio trio;
  trio.settings.log_history.bytes = 1 << 10;
  ASSERT_TRUE(trio.form());
  trio.world.run_for(1s);
  const std::size_t lead = trio.leader();
  const std::size_t slow = (lead + 1) % kOrigins;
  for (const std::size_t other : {lead, (lead + 2) % kOrigins})
    trio.world.link(trio.host(other), trio.host(slow)).delay = 40ms;
  EXPECT_LT(trio.keep_publishing(lead, 3s, 1ms), 1s);
  EXPECT_EQ(trio.metric(slow, "tidewave_origin_snapshots_installed_total"), 0);
}

TEST(Origin, OneSnapshotIsEnoughHoweverShortTheHistory) {
  Trio trio;
  trio.settings.log_history.bytes = 1 << 10;
  ASSERT_TRUE(trio.form());
  trio.host(2).kill();
  ASSERT_LT(trio.keep_publishing(0, 3s, 1ms), 2s);
  for (const std::size_t other : {0, 1}) trio.world.link(trio.host(other), trio.host(2)).delay = 40ms;
  trio.start(2);
  EXPECT_LT(trio.keep_publishing(0, 2s, 1ms), 1s);
  EXPECT_TRUE(trio.origin(2).ready());
  EXPECT_EQ(trio.metric(2, "tidewave_origin_snapshots_installed_total"), 1);
}

}  // namespace
}  // namespace tidewave::origin
