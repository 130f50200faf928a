// An origin whose folder takes long to list, and longer to check.
#include <gtest/gtest.h>

#include "origin/consensus/messages.h"
#include "support/origin_trio.h"

namespace tidewave::origin {
namespace {

class LargeFolder : public testing::Test, public Trio {
 protected:
  void SetUp() override {
    ASSERT_TRUE(form());
    ASSERT_LT(keep_publishing(0, 2s), 1s);
    world.run_for(2s);
    host(2).kill();
  }

  // The listing takes 10 to 20 s.
  void start_slowly() {
    host(2).disk().listing_time = 20s;
    start(2);
    ASSERT_TRUE(world.run_until([&] { return origin(2).ready().has_value(); }, 2s)) << summary();
  }
  static std::string copy_path(std::size_t number) {
    return std::string(kCopyPath) + Digest::of(segment(number)).hex();
  }
};

TEST_F(LargeFolder, PublishesAndServesBeforeItIsListedButIsNotRepaired) {
  start_slowly();
  host(1).kill();
  EXPECT_LT(keep_publishing(2, 4s), 1s);
  EXPECT_EQ(call_as(Role::kOrigin, 2, {.target = copy_path(0)}).body.view(), segment(0));
  EXPECT_GT(figure(2, "copies_missing"), 0);
  start(1);
  EXPECT_TRUE(world.run_until([&] { return figure(2, "copies_missing") == 0; }, 20s)) << summary();
  EXPECT_TRUE(has_full_copies(2));
  EXPECT_EQ(figure(2, "stored_bytes"), figure(0, "stored_bytes"));
  EXPECT_EQ(metric(2, "tidewave_origin_copies_repaired_total"), 0);
}

TEST_F(LargeFolder, AFailedPutDoesNotHarmACopyThatIsNotListedYet) {
  start_slowly();
  host(2).disk().full = true;
  EXPECT_EQ(call_as(Role::kOrigin, 2, {http::Method::kPut, copy_path(0), "", Bytes(segment(0))}).status, 507);
  world.run_for(1s);
  EXPECT_EQ(host(2).disk().image()[file_of(0)], segment(0));
}

TEST_F(LargeFolder, ACorruptCopyThatIsNotListedYetIsNotServed) {
  host(2).disk().corrupt(file_of(0));
  start_slowly();
  EXPECT_EQ(call_as(Role::kOrigin, 2, {.target = copy_path(0)}).status, 404);
  EXPECT_TRUE(repaired_within(25s)) << summary();
}

TEST_F(LargeFolder, TheLiveEndIsCheckedFirst) {
  start(2);
  ASSERT_LT(keep_publishing(0, 20min, 2s), 1s);
  host(2).kill();
  for (std::size_t number = published - 10; number < published; ++number)
    host(2).disk().corrupt(file_of(number));
  settings.scrub_rate.bytes = 10 * segment(published).size();  // A pass takes a minute.
  start(2);
  world.run_for(15s);
  EXPECT_EQ(metric(2, "tidewave_origin_copies_repaired_total"), 10);
  EXPECT_GT(figure(2, "copies_missing"), 400);
}

}  // namespace
}  // namespace tidewave::origin
