#include "ops/push/background_backlog.h"

#include <gmock/gmock.h>

#include <latch>

namespace tidewave::ops {
namespace {

class HungDisk final : public push::Backlog {
 public:
  std::map<std::uint64_t, push::KeptUpload> load() override { return {}; }
  Result<> keep(std::uint64_t serial, const push::KeptUpload& /*upload*/) override {
    recovery.wait();
    written.push_back(serial);
    files.insert(serial);
    return {};
  }
  void drop(std::uint64_t serial) override {
    recovery.wait();
    files.erase(serial);
  }

  std::latch recovery{1};
  std::vector<std::uint64_t> written;
  std::set<std::uint64_t> files;
};

TEST(BackgroundBacklog, ReportsAHungDiskAndLaterWritesOnlyWhatIsStillUndelivered) {
  HungDisk disk;
  {
    BackgroundBacklog backlog(disk);
    Result<> kept;
    for (std::uint64_t serial = 1; serial <= 1000; ++serial) kept = backlog.keep(serial, {});
    for (std::uint64_t serial = 1; serial < 1000; ++serial) backlog.drop(serial);
    for (; kept; std::this_thread::sleep_for(10ms)) kept = backlog.keep(1000, {});
    EXPECT_THAT(kept.error().message, testing::HasSubstr("has not kept up"));
    disk.recovery.count_down();
  }
  EXPECT_LE(disk.written.size(), 2);
  EXPECT_THAT(disk.files, testing::ElementsAre(1000));
}

}  // namespace
}  // namespace tidewave::ops
