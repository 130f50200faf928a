#include "node/session_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <tuple>
#include <utility>

#include "config/files.h"

namespace tidewave::node {
namespace {

// The drafts of a large audience are rarer, which bounds their load on the disk.
constexpr Duration kDraftPeriodPerRecord = 1ms;
constexpr Duration kLongestDraftPeriod = 10s;
constexpr std::size_t kLargestDraftMib = 2048;
// Long enough for the counter to be scraped.
constexpr Duration kLossIsToldFor = 2min;

std::size_t count_lines(std::string_view lines) {
  return std::ranges::count(lines, '\n');
}

// Gives how much of `lines` is in the file, and sets `error` if that is not all.
std::size_t append_whole_lines(int file, std::string_view lines, int& error) {
  std::size_t done = 0;
  while (done < lines.size()) {
    const ssize_t wrote = TEMP_FAILURE_RETRY(write(file, lines.data() + done, lines.size() - done));
    if (wrote <= 0) {
      error = wrote < 0 ? errno : EIO;
      break;
    }
    done += wrote;
  }
  // Half a line would spoil the next one too.
  const std::size_t whole = lines.substr(0, done).rfind('\n') + 1;
  struct stat facts {};
  if (whole < done && fstat(file, &facts) == 0 && facts.st_size == lseek(file, 0, SEEK_CUR))
    std::ignore = ftruncate(file, facts.st_size - static_cast<off_t>(done - whole));
  return whole;
}

bool remove_file(const std::string& path) {
  return unlink(path.c_str()) == 0 || errno == ENOENT;
}

// As after a loss of power.
bool ends_in_half_a_line(const std::string& log) {
  std::ifstream in(log, std::ios::binary);
  char last = '\n';
  in.seekg(-1, std::ios::end).get(last);
  return last != '\n';
}

}  // namespace

SessionFiles::Counts SessionFiles::write(const Work& work, edge::SessionLog& open, Instant now) {
  Counts counts;
  if (work.log != log_) move_beside(work, counts, now);
  std::erase_if(stale_, remove_file);
  for (const edge::SessionRecord& record : work.finished)
    lines_ += to_json_line(record, work.edge, work.site);
  held_ += work.finished.size();
  if (work.is_last || now >= lost_earlier_until_) lost_earlier_ = 0;
  const std::size_t others = open.count_records() + lost_earlier_;
  write_count(held_ + others);
  if (!work.tries_the_log && work.finished.empty() && now < next_draft_) return counts;

  std::string open_lines;
  if (!hidden_.empty())
    open.for_each([&](const auto& record) { open_lines += to_json_line(record, work.edge, work.site); });
  next_draft_ = now + std::min(kLongestDraftPeriod, kDraftPeriodPerRecord * static_cast<int>(held_ + others));
  if (held_ > 0 || work.tries_the_log) append(work.log, open_lines, counts);
  if (held_ > 0 || counts.written == 0) write_draft(lines_ + open_lines);
  write_count(held_ + others);
  return counts;
}

void SessionFiles::move_beside(const Work& work, Counts& counts, Instant now) {
  if (!write_draft("")) stale_.insert({hidden_ + "draft", hidden_ + "unwritten"});
  write_count(0);
  log_ = work.log;
  hidden_.clear();
  has_draft_ = false;
  opens_but_fails_ = false;
  const std::filesystem::path log(log_);
  std::error_code error;
  const std::filesystem::file_status kind = std::filesystem::symlink_status(log, error);
  if (std::filesystem::exists(kind) && !std::filesystem::is_regular_file(kind)) return;

  hidden_ = log.parent_path() / fmt::format(".{}.{}.", log.filename().string(), work.edge);
  // What this process has left here is of records that it took along.
  if (!visited_.insert(hidden_).second) {
    has_draft_ = stale_.erase(hidden_ + "draft") > 0 || std::filesystem::exists(hidden_ + "draft", error);
    stale_.erase(hidden_ + "unwritten");
    remove_file(hidden_ + "unwritten");
    return;
  }
  std::string draft = config::read_file(hidden_ + "draft", kLargestDraftMib).value_or("");
  draft.resize(draft.rfind('\n') + 1);
  has_draft_ = !draft.empty();
  counts.recovered = count_lines(draft);
  held_ += counts.recovered;
  lines_.insert(0, draft);
  std::ifstream(hidden_ + "unwritten") >> counted_;
  counts.dropped = counted_ - std::min(counted_, counts.recovered);
  lost_earlier_ += counts.dropped;
  lost_earlier_until_ = now + kLossIsToldFor;
}

// The file is opened each time, so it can be rotated by renaming it.
void SessionFiles::append(const std::string& log, std::string_view open_lines, Counts& counts) {
  const int file = open(log.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640);
  int error = file < 0 ? errno : 0;
  // Records leave the draft before they enter the log, so that no crash has one billed twice.
  if (error == 0 && held_ > 0 && !write_draft(open_lines)) error = errno;
  const bool has_records = held_ > 0;
  if (error == 0 && has_records) {
    struct stat facts {};
    const bool is_regular = fstat(file, &facts) == 0 && S_ISREG(facts.st_mode);
    if (is_regular && ends_in_half_a_line(log)) append_whole_lines(file, "\n", error);
    const std::size_t taken = error == 0 ? append_whole_lines(file, lines_, error) : 0;
    const std::size_t records = count_lines(std::string_view(lines_).substr(0, taken));
    lines_ = lines_.substr(taken);
    held_ -= records;
    // On a network's disk a write may fail only now. Some of it may have arrived, so it is not repeated.
    const bool is_synced = !is_regular || fdatasync(file) == 0 || errno == EINVAL;
    if (!is_synced) error = errno;
    (is_synced ? counts.written : counts.dropped) += records;
  }
  if (file >= 0) close(file);
  // A file opens on a full disk too.
  if (!has_records && error == 0 && opens_but_fails_) return;
  opens_but_fails_ = file >= 0 && error != 0;
  error_ = error == 0 ? "" : std::generic_category().message(error);
}

bool SessionFiles::write_draft(std::string_view lines) {
  if (hidden_.empty() || (lines.empty() && !has_draft_)) return true;
  const std::filesystem::path draft = hidden_ + "draft";
  std::error_code error;
  const bool had_draft = has_draft_;
  has_draft_ = std::filesystem::is_directory(draft.parent_path(), error) &&
               config::write_file(draft, lines, config::Access::kOwner) && !lines.empty();
  // It was emptied first, as that is synced, and a removal is not.
  if (has_draft_ || remove_file(draft)) return true;
  // A folder that is read-only also refuses to remove what it does not have.
  if (!had_draft && !exists(draft, error)) return true;
  has_draft_ = true;
  return false;
}

void SessionFiles::write_count(std::size_t records) {
  if (hidden_.empty() || std::exchange(counted_, records) == records) return;
  const std::string path = hidden_ + "unwritten";
  if (records == 0) {
    unlink(path.c_str());
  } else if (const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0640); file >= 0) {
    // In place and at one width, so that a crash cannot find it empty, and a full disk still takes it.
    const std::string text = fmt::format("{:12}\n", records);
    std::ignore = ::write(file, text.data(), text.size());
    close(file);
  }
}

}  // namespace tidewave::node
