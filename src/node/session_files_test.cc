// A crash is a SessionFiles that is given no last work.
#include "node/session_files.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "config/files.h"
#include "support/known_issue.h"

namespace tidewave::node {
namespace {

class SessionLogOnDisk : public testing::Test {
 protected:
  SessionLogOnDisk() { std::filesystem::create_directories(folder_); }
  ~SessionLogOnDisk() override { std::filesystem::remove_all(folder_); }

  void serve(edge::SessionId session) {
    const edge::RequestOptions options;
    open_->note({session, "final", "", {}, options, 100, 2s}, {}, WallTime(60s));
  }

  SessionFiles::Counts write(bool minute_is_over = false) {
    SessionFiles::Work work{log_, "edge-0", "north"};
    if (minute_is_over) work.finished = open_->take(std::nullopt).records;
    return files_.write(work, *open_, now_ += 1s);
  }

  SessionFiles::Counts crash() {
    files_ = {};
    open_.emplace();
    return write();
  }

  std::string text() const { return config::read_file(log_).value_or(""); }
  long lines() const { return std::ranges::count(text(), '\n'); }

  const std::filesystem::path folder_ = testing::TempDir() + "session-files-" + std::to_string(getpid());
  std::string log_ = folder_ / "sessions.jsonl";
  std::optional<edge::SessionLog> open_{std::in_place};
  SessionFiles files_;
  Instant now_;
};

TEST_F(SessionLogOnDisk, ACrashLosesNoRecordOfTheDraftAndRepeatsNone) {
  serve(1);
  write();
  EXPECT_EQ(write(true).written, 1);
  serve(2);
  serve(3);
  write();
  const SessionFiles::Counts counts = crash();
  EXPECT_EQ(counts.written, 2);
  EXPECT_EQ(counts.dropped, 0);
  EXPECT_EQ(crash().recovered, 0);
  EXPECT_EQ(lines(), 3);
}

TEST_F(SessionLogOnDisk, ASecondCrashDoesNotHideWhatTheFirstLost) {
  serve(1);
  write();
  std::filesystem::remove(folder_ / ".sessions.jsonl.edge-0.draft");  // As on a full disk.
  EXPECT_EQ(crash().dropped, 1);
  write();
  EXPECT_EQ(crash().dropped, 1);
  now_ += 10min;
  write();
  EXPECT_EQ(crash().dropped, 0);
}

TEST_F(SessionLogOnDisk, RecordsWaitForALogThatFailsAlsoThroughACrash) {
  write();
  std::filesystem::create_symlink("/dev/full", log_);
  serve(1);
  EXPECT_EQ(write(true).dropped, 0);
  EXPECT_EQ(files_.error(), "No space left on device");
  std::filesystem::remove(log_);
  EXPECT_EQ(write().written, 1);
  EXPECT_EQ(files_.error(), "");

  std::filesystem::rename(log_, folder_ / "rotated");
  std::filesystem::create_directory(log_);
  serve(2);
  EXPECT_EQ(write(true).written, 0);
  std::filesystem::remove(log_);
  EXPECT_EQ(crash().written, 1);
  EXPECT_EQ(lines(), 1);
}

TEST_F(SessionLogOnDisk, HalfALineDoesNotSpoilTheNextRecord) {
  ASSERT_TRUE(config::write_file(log_, R"({"minute":"19)"));
  serve(1);
  write(true);
  EXPECT_THAT(text(), testing::StartsWith("{\"minute\":\"19\n{\"minute\""));
}

// As in a folder that is read-only, removing the draft fails with another error than that there is none.
TEST_F(SessionLogOnDisk, ALogIsWrittenThoughNoDraftCanBe) {
  log_ = folder_ / std::string(250, 'n');
  serve(1);
  write();
  EXPECT_EQ(write(true).written, 1);
  EXPECT_EQ(files_.error(), "");
  EXPECT_FALSE(files_.has_draft());
}

// A record is in a draft when its disk fails, and is then written to a log on another.
class SessionLogThatMoves : public SessionLogOnDisk {
 protected:
  SessionLogThatMoves() {
    std::filesystem::create_directory(disk_);
    log_ = disk_ / "sessions.jsonl";
    serve(1);
    write();
    std::filesystem::rename(disk_, folder_ / "away");
  }

  void move_away() {
    log_ = folder_ / "sessions.jsonl";
    EXPECT_EQ(write(true).written, 1);
  }
  void fail_every_call() { std::filesystem::create_directory_symlink(disk_, disk_); }
  void mend() {
    std::filesystem::remove(disk_);
    std::filesystem::rename(folder_ / "away", disk_);
  }
  SessionFiles::Counts move_back() {
    log_ = disk_ / "sessions.jsonl";
    return write();
  }

  const std::filesystem::path disk_ = folder_ / "disk";
};

TEST_F(SessionLogThatMoves, BackToADiskThatWasUnmountedRepeatsNoRecord) {
  move_away();
  mend();
  EXPECT_EQ(move_back().dropped, 0);
  EXPECT_EQ(crash().dropped, 0);
  EXPECT_EQ(lines(), 0);
}

TEST_F(SessionLogThatMoves, HasItsOldDraftRemovedOnceThatDiskIsMended) {
  fail_every_call();
  move_away();
  mend();
  write();
  crash();
  EXPECT_EQ(move_back().dropped, 0);
  EXPECT_EQ(lines(), 0);
}

TEST_F(SessionLogThatMoves, BackAfterTheEdgeHasEndedBesideTheFailedDisk) {
  fail_every_call();
  move_away();
  crash();
  mend();
  EXPECT_KNOWN_ISSUE("draft-on-a-failed-disk", move_back().written, /*wanted=*/0, /*today=*/1);
}

}  // namespace
}  // namespace tidewave::node
