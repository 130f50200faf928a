#include "origin/storage/object_store.h"

#include <gtest/gtest.h>

#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class Store : public testing::Test {
 protected:
  void open() {
    host.kill();
    host.start();
    store.emplace(host, host.disk(), registry);
    store->open([](const Result<>& opened) { EXPECT_TRUE(opened); });
    world.run_for(1s);
  }
  bool put() {
    bool stored = false;
    store->put(body, Disk::Lane::kPublish, [&](const Result<>& result) { stored = result.has_value(); });
    world.run_for(1s);
    return stored;
  }

  sim::World world;
  sim::Host& host = world.add_host("origin");
  metrics::Registry registry;
  std::optional<ObjectStore> store;
  const VerifiedBody body = VerifiedBody::at_ingest(Bytes("a slate"));
  const std::string path = "objects/" + body.digest().hex();
  const sim::MemoryDisk::Image good{{path, "a slate"}};
};

TEST(HungDisk, HoldsNoMoreCopiesInMemoryThanTheOriginMayBuffer) {
  constexpr std::size_t kCopy = 8 << 20;
  Trio trio;
  trio.settings.ingest.max_buffered.bytes = 8 * kCopy;
  ASSERT_TRUE(trio.form());
  trio.host(2).disk().sync_time = 1h;
  for (char file = 'a'; file < 'm'; ++file)
    ASSERT_EQ(trio.upload(0, fmt::format("{}.ts", file), std::string(kCopy, file)).status, 200);
  EXPECT_GT(trio.metric(2, "tidewave_origin_object_write_failures_total"), 0);
}

TEST(HungDisk, AnOriginIsUnreadyWhileAReadHoldsUpItsScrub) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  ASSERT_LT(trio.keep_publishing(0, 1s), 1s);
  trio.world.run_for(2s);
  const Duration usual = std::exchange(trio.host(2).disk().other_time, 4min);
  trio.world.run_for(300ms);
  trio.host(2).disk().other_time = usual;
  trio.world.run_for(61s);
  const Result<> ready = trio.origin(2).ready();
  EXPECT_EQ(ready ? "" : ready.error().message, "cannot check its segments: a read has taken over 60 s");
  EXPECT_TRUE(trio.repaired_within(3min)) << trio.summary();
}

TEST_F(Store, ACopyThatCannotBeReadSurvivesAPutThatFails) {
  host.disk().restore(good);
  open();
  host.disk().unreadable = host.disk().full = true;
  EXPECT_FALSE(put());
  EXPECT_EQ(host.disk().image(), good);
  EXPECT_FALSE(store->holds(body.digest()));

  host.disk().unreadable = false;
  store->get(body.digest(), Disk::Lane::kBackground, [](const auto& found) { EXPECT_TRUE(found); });
  world.run_for(1s);
  EXPECT_TRUE(store->holds(body.digest()));
}

TEST_F(Store, ACopyThatCannotBeReadSurvivesAKillAtAnyStepOfItsReplacement) {
  for (Duration step{}; step < 4ms; step += 20us) {
    host.disk().restore(good);
    open();
    host.disk().unreadable = true;
    store->put(body, Disk::Lane::kPublish, [](const Result<>&) {});
    world.run_for(step);
    host.kill();
    ASSERT_EQ(host.disk().image()[path], "a slate");
    host.cut_power();
    open();
    ASSERT_EQ(host.disk().image(), good);
  }
}

TEST_F(Store, ACorruptCopyIsReplaced) {
  host.disk().restore({{path, "a stale"}});
  open();
  EXPECT_TRUE(put());
  EXPECT_EQ(host.disk().synced_image()[path], "a slate");
  EXPECT_EQ(host.disk().image(), good);
}

TEST(Origin, OriginsThatCannotOpenFilesKeepTheirCopies) {
  Trio trio;
  ASSERT_TRUE(trio.form());
  ASSERT_LT(trio.keep_publishing(0, 2s), 1s);
  trio.world.run_for(15s);
  for (const bool short_of_descriptors : {true, false}) {
    for (std::size_t at = 0; at < kOrigins; ++at)
      trio.host(at).disk().unreadable = trio.host(at).disk().full = short_of_descriptors;
    if (short_of_descriptors) trio.upload(0, "again.ts", Trio::segment(0));
    trio.world.run_for(40s);
  }
  EXPECT_TRUE(trio.repaired_within(1s)) << trio.summary();
  for (std::size_t at = 0; at < kOrigins; ++at) EXPECT_EQ(trio.figure(at, "copies_missing"), 0);
}

TEST_F(Store, AFileThatCannotBeDeletedStaysCountedAndCanBeDiscardedAgain) {
  open();
  ASSERT_TRUE(put());
  for (const bool fails : {true, false}) {
    host.disk().removals_fail = fails;
    store.value().discard(body.digest(), Instant::max());
    world.run_for(1s);
    EXPECT_EQ(store.value().bytes(), fails ? body.bytes().size() : 0);
    EXPECT_EQ(host.disk().image().contains(path), fails);
  }
}

}  // namespace
}  // namespace tidewave::origin
