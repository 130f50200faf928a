// Origins that start on journals from before levels reach their program's before they decide anything.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "ingest/ledger/ledger.h"
#include "origin/consensus/committed_log.h"
#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"
#include "timeline/broadcast_fixture.h"

namespace tidewave::origin {
namespace {

class FirstLevel : public testing::Test, public Trio {
 protected:
  void leave_journals_with(int channels, Level level = 0) {
    timeline::Broadcast match;
    for (int round = 0; round < 10; ++round) match.publish_round();
    match.commit({timeline::EndEvent{}});
    timeline::State::Data data{.position = match.state.position(),
                               .chain = match.state.chain(),
                               .clock = match.state.clock(),
                               .level = level};
    timeline::Event event = match.event();
    event.level = level;
    for (int at = 0; at < channels; ++at) {
      event.channel = fmt::format("earlier-{}", at);
      data.channels[event.channel] = std::make_shared<timeline::Channel>(
          timeline::Channel{.events = {std::make_shared<timeline::Event>(event)}});
    }
    const ingest::Ledger ledger(timeline::State::from_data(std::move(data)).value(), {}, {});
    for (std::size_t at = 0; at < kOrigins; ++at) {
      const JournalHeader header{.cluster_id = fleet.cluster_id, .origin = host(at).name()};
      host(at).disk().restore({{kJournalPath, encode_journal(header, {Bytes(ledger.snapshot())})}});
    }
  }
};

TEST_F(FirstLevel, IsReachedThoughNothingIsUploaded) {
  leave_journals_with(0);
  ASSERT_TRUE(form());
  world.run_for(3s);
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(origin(at).state().level(), kLevel);
}

TEST_F(FirstLevel, IsThatOfAnEventWhoseUploadsComeDuringTheRestatement) {
  settings.ingest.max_channels = 1000;
  leave_journals_with(900);
  ASSERT_TRUE(form());
  ASSERT_EQ(origin(0).state().level(), 0U);
  ASSERT_LT(keep_publishing(0, 1s), 1h);
  EXPECT_EQ(origin(0).state().channel("match")->newest().level, kLevel);
}

TEST_F(FirstLevel, HoldsForTheChangesOfANewClustersFirstEntry) {
  ASSERT_TRUE(form());
  ASSERT_EQ(origin(0).state().position(), 0U);
  origin(0).command({"ceiling", {{"site", timeline::isp_key(64500)}, {"bandwidth", "1000000"}}},
                    [](const Result<std::string>& reply) { EXPECT_TRUE(reply) << reply.error().message; });
  world.run_for(2s);
  EXPECT_EQ(origin(0).state().ceiling_for("north", 64500), 1'000'000U);
}

class LaterLevel : public FirstLevel {
 protected:
  Result<std::string> raise_at(std::size_t at, const std::string& level) {
    std::optional<Result<std::string>> outcome;
    origin(at).command({"raise-level", {{"level", level}}},
                       [&](Result<std::string> reply) { outcome = std::move(reply); });
    world.run_for(2s);
    return outcome.value();
  }
};

TEST_F(LaterLevel, ComesOnlyByAnOrderAndLeavesAnOpenEventItsOwn) {
  leave_journals_with(1, kLevel - 1);
  ASSERT_TRUE(form());
  ASSERT_LT(keep_publishing(0, 2s), 1h);
  EXPECT_EQ(origin(0).state().level(), kLevel - 1);
  const std::size_t follower = (leader() + 1) % kOrigins;
  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_TRUE(raise_at(follower, std::to_string(kLevel)));
  ASSERT_LT(keep_publishing(0, 2s), 1h);
  for (std::size_t at = 0; at < kOrigins; ++at) {
    EXPECT_EQ(origin(at).state().level(), kLevel);
    EXPECT_EQ(origin(at).state().channel("match")->newest().level, kLevel - 1);
  }
}

TEST_F(LaterLevel, IsRefusedIfTheLeaderDoesNotSpeakIt) {
  leave_journals_with(1, kLevel - 1);
  ASSERT_TRUE(form());
  EXPECT_THAT(raise_at(0, std::to_string(kLevel + 1)).error().message,
              testing::HasSubstr("its program speaks level"));
  EXPECT_FALSE(raise_at(0, "two"));
  EXPECT_EQ(origin(0).state().level(), kLevel - 1);
}

TEST_F(LaterLevel, MakesAJournalUnreadableEvenIfItsEntryIsOnlyAccepted) {
  const ingest::Ledger empty;
  const Bytes entry(codec::encode(LogEntry{.record = {empty.state().next_entry({}, {}, {}, kLevel + 1)}}));
  JournalContent accepted{.snapshot = Bytes(empty.snapshot())};
  JournalContent committed = accepted;
  accepted.hard_state.proposal = entry;
  committed.committed = {entry};
  for (const JournalContent& journal : {accepted, committed}) {
    const auto loaded = CommittedLog(0).load(journal);
    ASSERT_FALSE(loaded);
    EXPECT_THAT(loaded.error().message, testing::HasSubstr("install a newer release"));
  }
}

TEST_F(LaterLevel, IsNotTakenByANewClusterThatWasGivenTheOneBefore) {
  ASSERT_TRUE(form());
  EXPECT_TRUE(raise_at(0, std::to_string(kLevel - 1)));
  ASSERT_LT(keep_publishing(0, 1s), 1h);
  EXPECT_EQ(origin(0).state().level(), kLevel - 1);
}

}  // namespace
}  // namespace tidewave::origin
