// An origin's disk fails while it runs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "origin/storage/journal_format.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class BadJournalDisk : public testing::Test, public Trio {
 protected:
  void SetUp() override { ASSERT_TRUE(form()); }

  std::string waits_for(std::size_t at) {
    const Result<> ready = origin(at).ready();
    return ready ? "nothing" : ready.error().message;
  }
};

// With no channel, nothing else is written that would show the fault.
TEST_F(BadJournalDisk, NobodyIsSetAsideBesideADiskThatFailedUnnoticed) {
  origin(leader()).commit(std::nullopt, [](const auto&) {});
  world.run_for(3s);
  for (const std::size_t bad_after_leader : {1, 0}) {
    const std::size_t bad = (leader() + bad_after_leader) % kOrigins;
    const std::size_t away = (leader() + 2) % kOrigins;
    const std::size_t sound = kOrigins - bad - away;
    host(bad).disk().full = true;
    host(away).kill();
    world.run_for(13s);
    EXPECT_THAT(waits_for(sound), testing::HasSubstr("can store its votes"));
    start(away);
    world.run_for(3s);
    EXPECT_EQ(waits_for(away), "nothing");
    EXPECT_EQ(waits_for(sound), "nothing");
    host(bad).disk().full = false;
    world.run_for(3s);
  }
}

TEST_F(BadJournalDisk, AnOriginWhoseJournalIsDeletedUnderItWritesAWholeOneAndRestarts) {
  ASSERT_LT(keep_publishing(0, 1s), 2s);
  host(1).disk().restore({});
  ASSERT_LT(keep_publishing(0, 2s), 2s);
  EXPECT_TRUE(
      decode_journal(host(1).disk().image()["journal"], {.cluster_id = "harbor", .origin = "origin-1"})
          .value_or(JournalContent())
          .whole);
  host(1).kill();
  start(1);
  EXPECT_TRUE(repaired_within(10s)) << summary();
}

}  // namespace
}  // namespace tidewave::origin
