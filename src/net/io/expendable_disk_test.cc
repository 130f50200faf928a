#include "net/io/expendable_disk.h"

#include <gtest/gtest.h>

#include <future>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

TEST(ExpendableDisk, OneThatHangsHoldsUpNeitherAStartNorAStop) {
  Loop loop;
  std::promise<void> recovery;
  const auto outlasted = std::make_shared<std::promise<bool>>();
  std::future<bool> has_outlasted = outlasted->get_future();
  auto disk = open_expendable_disk(
      loop,
      [recovered = recovery.get_future().share(), outlasted](Scheduler&) -> Result<std::unique_ptr<Disk>> {
        const bool has_recovered = recovered.wait_for(30s) == std::future_status::ready;
        // Not set_value_at_thread_exit(), whose ordering ThreadSanitizer cannot see.
        thread_local const std::shared_ptr<void> kAtExit(nullptr,
                                                         [=](void*) { outlasted->set_value(has_recovered); });
        return fail("it hung");
      });
  disk->remove(Disk::Lane::kBackground, "file", [](const Result<>&) { ADD_FAILURE(); });
  disk.reset();
  recovery.set_value();
  EXPECT_TRUE(has_outlasted.get());
}

TEST(ExpendableDisk, OperationsSayWhyItCouldNotBeOpened) {
  Loop loop;
  const auto disk = open_expendable_disk(
      loop, [](Scheduler&) -> Result<std::unique_ptr<Disk>> { return fail("no folder"); });
  Result<> outcome;
  disk->remove(Disk::Lane::kBackground, "file", [&](const Result<>& removed) { outcome = removed; });
  ASSERT_TRUE(loop.run_until([&] { return !outcome; }, 30s));
  EXPECT_EQ(outcome.error().message, "no folder");
}

}  // namespace
}  // namespace tidewave::net
