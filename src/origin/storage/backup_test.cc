#include "origin/storage/backup.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "ingest/ledger/decide.h"

namespace tidewave::origin {
namespace {

class RestoredRules : public testing::Test {
 protected:
  // A minute after the last, in whichever history.
  void commit(CommittedLog& log, Incarnation leader, const std::string& channel,
              decltype(ingest::IngestRequest::what) what, std::vector<std::string> settings_given = {}) {
    ingest::IngestRequest fact{channel, std::move(what), {.boot = leader, .serial = ++facts_}};
    fact.settings_given = std::move(settings_given);
    const timeline::StreamClock clock = log.state().clock() + 1s;
    const Duration time = static_cast<int>(facts_) * 1min;
    const ingest::ClockNote clocks{.lost = time - clock, .wall_offsets = {0s, 0s, 0s}};
    auto decision = ingest::decide(log.ledger(), {&fact, 1}, clock, WallTime(time), clocks);
    LogEntry entry{.record = std::move(decision.record).value(), .leader = leader};
    entry.record.clocks = clocks;
    ASSERT_TRUE(log.append(Bytes(codec::encode(entry))));
  }
  void store(CommittedLog& log, Incarnation leader, const std::string& channel, const char* json) {
    commit(log, leader, channel,
           timeline::StoreSettings{Bytes(json), log.state().stored_settings().version_of(channel)},
           {"access"});
  }
  std::string journal_of(const CommittedLog& log) const { return encode_journal(header, log.checkpoint({})); }

  const JournalHeader header{.cluster_id = "harbor", .origin = "origin-0"};

 private:
  std::uint64_t facts_ = 0;
};

TEST_F(RestoredRules, OfAnOlderDiskThatRanAgainAreOnlyThoseGivenSince) {
  CommittedLog log(0);
  store(log, 1, "final", R"({"access":"free"})");
  commit(log, 1, "final", timeline::Restrict{timeline::SetBlackout{{"ES"}}});
  commit(log, 1, "match", ingest::Order::kTakeDown);
  CommittedLog older = log_in(journal_of(log), header).value().committed;
  store(log, 1, "final", R"({"access":"paid"})");
  commit(log, 2, "final", timeline::Restrict{timeline::SetBlackout{{"ES", "PT", "FR"}}});
  commit(log, 2, "match", ingest::Order::kAllow);
  store(older, 3, "other", R"({"access":"new"})");
  commit(older, 3, "pirate", ingest::Order::kTakeDown);

  const ingest::Ledger restored = restored_journal(journal_of(log), header, {}, 5, {{older}}).value().ledger;
  const auto& settings = restored.state().stored_settings().channels;
  EXPECT_EQ(settings.at("final").json.view(), R"({"access":"paid"})");
  EXPECT_EQ(settings.at("other").json.view(), R"({"access":"new"})");
  EXPECT_THAT(restored.state().restrictions().blackouts.at("final"), testing::Contains("PT"));
  const auto is_down = [&](const std::string& channel) {
    const ingest::ChannelNote* note = ingest::find_note(restored.notes().tables().channels, channel);
    return note != nullptr && note->taken_down;
  };
  EXPECT_FALSE(is_down("match"));
  EXPECT_TRUE(is_down("pirate"));
}

}  // namespace
}  // namespace tidewave::origin
