#include "origin/storage/journal.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "origin/consensus/committed_log.h"
#include "sim/world/world.h"

namespace tidewave::origin {
namespace {

const JournalHeader kOwnHeader{.cluster_id = "harbor", .origin = "origin-0"};

// Writes one entry after another, with enough padding to bring on a compaction every few writes.
class Writer {
 public:
  explicit Writer(sim::Host& host) : host_(host), journal_(host, host.disk(), kOwnHeader, registry) {
    write_next();
  }

  metrics::Registry registry;
  Position acknowledged = 0;

 private:
  void write_next() {
    const Bytes entry(codec::encode(LogEntry{ingest::empty_record(log_.ledger(), {}, {})}));
    ASSERT_TRUE(log_.append(entry));
    const HardState hard_state{.vote = {.accepted = log_.position()},
                               .proposal = Bytes(std::string(30'000, 'p'))};
    const auto written = [this](const Result<>& result) {
      if (result) acknowledged = log_.position();
      host_.disk().full = host_.world().chance(0.01);
      write_next();
    };
    if (journal_.needs_checkpoint())
      return journal_.write(Checkpoint{Bytes(log_.ledger().snapshot()), hard_state}, written);
    journal_.write(Update{{entry}, hard_state}, written);
  }

  sim::Host& host_;
  CommittedLog log_{0};
  Journal journal_;
};

TEST(Journal, KeepsEveryAcknowledgedWriteThroughCompactionsFullDisksAndAPowerCut) {
  double checkpoints = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    sim::World world(seed);
    sim::Host& host = world.add_host("origin-0");
    Writer writer(host);
    world.run_for(world.between(10ms, 100ms));
    host.cut_power();
    checkpoints += writer.registry.total("tidewave_origin_checkpoints_total");

    const std::string file = host.disk().image().at("journal");
    const JournalContent content = decode_journal(file, kOwnHeader).value();
    CommittedLog log(0);
    ASSERT_TRUE(content.whole && log.load(content) == CommittedLog::Loaded::kAll);
    ASSERT_GE(log.position(), writer.acknowledged);
    ASSERT_EQ(content.hard_state.vote.accepted, log.position());
    ASSERT_LT(file.size(), 2'000'000U);
  }
  EXPECT_GT(checkpoints, 2 * 500);
}

}  // namespace
}  // namespace tidewave::origin
