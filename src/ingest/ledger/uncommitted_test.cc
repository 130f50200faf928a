// A record that is decided on top of uncommitted ones is the one that would have followed their commit.
#include <gtest/gtest.h>

#include <deque>

#include "ingest/ledger/decide.h"
#include "support/ingest_rig.h"

namespace tidewave::ingest {
namespace {

class UncommittedRecords : public testing::Test, public Rig {};

// For long enough that names are forgotten, and segments expire.
TEST_F(UncommittedRecords, LeadToTheSameLedgerAsCommittedOnes) {
  publisher.decides_twice = false;
  const Encoder v{.rig = this, .label = "@main.1"};
  for (int number = 0; number < 330; ++number, wait(2s)) ASSERT_EQ(v.push(number), 200);

  Ledger at_once;
  Ledger behind;
  std::deque<Decision> under_way;
  for (const IngestRequest& fact : publisher.facts) {
    const StreamClock clock = std::max(at_once.state().clock(), fact.sender.times.value().done);
    const Decision usual = decide(at_once, {&fact, 1}, clock, {}, {});
    Uncommitted uncommitted{at_once.state()};
    for (const Decision& earlier : under_way) absorb(uncommitted.edits, earlier.edits);
    behind.notes().add_forgotten(uncommitted.edits, uncommitted.state.clock());
    const Decision& ahead =
        under_way.emplace_back(decide(behind, {&fact, 1}, clock, {}, {}, {}, nullptr, &uncommitted));

    ASSERT_EQ(ahead.verdicts.at(0).kind, usual.verdicts.at(0).kind);
    ASSERT_TRUE(ahead.record == usual.record) << "at " << to_seconds(clock) << " s";
    ASSERT_TRUE(at_once.apply(usual.record.value()));
    if (under_way.size() <= 3) continue;
    ASSERT_TRUE(behind.apply(under_way.front().record.value()));
    under_way.pop_front();
  }
  EXPECT_EQ(at_once.state().channel("match")->newest().frontier(), 330U);
}

}  // namespace
}  // namespace tidewave::ingest
