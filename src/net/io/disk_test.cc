#include "net/io/disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <numeric>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

class DiskTest : public testing::Test {
 protected:
  ~DiskTest() override { std::filesystem::remove_all(folder_); }

  template <class Value = void, class Operation, class... Arguments>
  Result<Value> run(Operation operation, Arguments... arguments) {
    Result<Value> outcome = fail("no answer");
    bool done = false;
    std::invoke(operation, *disk_, lane_, arguments..., [&](Result<Value> result) {
      outcome = std::move(result);
      done = true;
    });
    loop_.run_until([&] { return done; }, 1min);
    return outcome;
  }
  std::optional<Bytes> read(const char* path) { return run<std::optional<Bytes>>(&Disk::read, path).value(); }

  std::filesystem::path folder_ = testing::TempDir() + fmt::format("tidewave-disk-{}", getpid());
  Disk::Lane lane_ = Disk::Lane::kPublish;
  Loop loop_;
  std::unique_ptr<Disk> disk_ = open_disk(loop_, folder_ / "data").value();
};

TEST_F(DiskTest, WritesAppendsRenamesAndRemoves) {
  ASSERT_TRUE(run(&Disk::write, "a/draft", Bytes("something longer")));
  ASSERT_TRUE(run(&Disk::write, "a/draft", Bytes("one")));
  ASSERT_TRUE(run(&Disk::append, "a/draft", Bytes(" two")));
  ASSERT_TRUE(run(&Disk::rename, "a/draft", "a/final"));
  ASSERT_TRUE(run(&Disk::sync, "a/final"));
  EXPECT_EQ(read("a/final").value_or(Bytes()).view(), "one two");
  EXPECT_THAT(run<std::vector<Disk::File>>(&Disk::list, "a").value(),
              testing::ElementsAre(testing::FieldsAre("final", 7U)));
  ASSERT_TRUE(run(&Disk::remove, "a/final"));
  EXPECT_FALSE(read("a/final"));
}

TEST_F(DiskTest, EachOfManySyncsAtOnceGetsItsOwnAnswer) {
  constexpr int kFiles = 200;
  for (int file = 0; file < kFiles; file += 2)
    ASSERT_TRUE(run(&Disk::write, fmt::format("a/{}", file), Bytes("x")));
  int answers = 0;
  for (int file = 0; file < kFiles; ++file) {
    disk_->sync(lane_, fmt::format("a/{}", file), [&answers, file](const Result<>& synced) {
      EXPECT_EQ(synced.has_value(), file % 2 == 0);
      ++answers;
    });
  }
  EXPECT_TRUE(loop_.run_until([&] { return answers == kFiles; }, 1min));
}

TEST_F(DiskTest, AFileWhoseLengthIsCorruptReadsAsDamagedAndNotAsWhole) {
  ASSERT_TRUE(run(&Disk::write, "file", Bytes("bytes")));
  std::filesystem::resize_file(folder_ / "data/file", (std::uint64_t{1} << 40) + 5);
  for (int appended = 0; appended < 2; ++appended) {
    const Bytes found = read("file").value_or(Bytes());
    EXPECT_TRUE(found.view().starts_with(std::string("bytes\0\0\0", 8)));
    EXPECT_LT(found.size(), 16 << 20);
    ASSERT_TRUE(run(&Disk::append, "file", Bytes("more")));
  }
}

// Some file systems store zeros so.
TEST_F(DiskTest, HolesThatAnUploadCouldHaveAreRead) {
  ASSERT_TRUE(run(&Disk::write, "file", Bytes("bytes")));
  std::filesystem::resize_file(folder_ / "data/file", 32 << 20);
  ASSERT_TRUE(run(&Disk::append, "file", Bytes("more")));
  EXPECT_TRUE(read("file").value_or(Bytes()).view().ends_with("more"));
}

TEST_F(DiskTest, ALiveReadOfAnySizeIsWholeAndNeedsNoCopyForSending) {
  lane_ = Disk::Lane::kLiveRead;
  for (const std::size_t size : {0, 1, (64 << 10) - 1, 64 << 10, 3'000'001}) {
    std::string content(size, '\0');
    std::iota(content.begin(), content.end(), 1);
    ASSERT_TRUE(run(&Disk::write, "file", Bytes(content)));
    const Bytes found = read("file").value_or(Bytes("no file"));
    EXPECT_TRUE(found.view() == content) << size;
    EXPECT_EQ(static_cast<const void*>(found.for_sending().data()), found.data()) << size;
  }
}

TEST_F(DiskTest, AMissingFileIsAnErrorOnlyForASyncOrAnAppend) {
  EXPECT_FALSE(run(&Disk::append, "none", Bytes("an update")));
  EXPECT_TRUE(run(&Disk::remove, "none"));
  EXPECT_TRUE(run<std::vector<Disk::File>>(&Disk::list, "none").value().empty());
  EXPECT_THAT(run(&Disk::sync, "none").error().message, testing::HasSubstr("none: No such file"));
}

TEST_F(DiskTest, SegmentsLeaveAReserveInWhichTheJournalCanStillBeWritten) {
  constexpr std::uintmax_t kMib = 1 << 20;
  for (const auto& [capacity, reserve] : {std::pair{100 * kMib, 10 * kMib}, {100'000 * kMib, 512 * kMib}}) {
    const std::filesystem::space_info space{capacity, reserve + 4, reserve + 4};
    disk_.reset();
    disk_ = open_disk(loop_, folder_ / "data", [space](const auto&) { return space; }).value();
    EXPECT_TRUE(run(&Disk::write, "objects/fits", Bytes("four")));
    const Result<> refused = run(&Disk::write, "objects/more", Bytes("five!"));
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, testing::HasSubstr("down to its reserve"));
    EXPECT_FALSE(read("objects/more"));
    EXPECT_TRUE(run(&Disk::write, "journal.new", Bytes("a checkpoint")));
    EXPECT_TRUE(run(&Disk::append, "journal.new", Bytes("an update")));
    EXPECT_TRUE(run(&Disk::remove, "objects/fits"));
  }
}

TEST_F(DiskTest, ABackgroundReadGoesToTheDevice) {
  constexpr long kBlocks = 2048;
  const auto blocks_read_by = [](const auto& act) {
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_SELF, &before);
    act();
    getrusage(RUSAGE_SELF, &after);
    return after.ru_inblock - before.ru_inblock;
  };
  ASSERT_TRUE(run(&Disk::write, "file", Bytes(std::string(kBlocks * 512, 'x'))));
  ASSERT_TRUE(run(&Disk::sync, "file"));
  const int file = ::open((folder_ / "data/file").c_str(), O_RDONLY | O_CLOEXEC);
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  ::close(file);
  if (blocks_read_by([&] { read("file"); }) < kBlocks) GTEST_SKIP() << "this file system has no device";

  lane_ = Disk::Lane::kBackground;
  EXPECT_GE(blocks_read_by([&] { read("file"); }), kBlocks / 2);
}

TEST_F(DiskTest, RefusesAFolderInUse) {
  EXPECT_THAT(open_disk(loop_, folder_ / "data").error().message, testing::HasSubstr("another process"));
}

}  // namespace
}  // namespace tidewave::net
