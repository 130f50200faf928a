#include "node/session_log_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/log.h"
#include "node/unwritten_note.h"

namespace tidewave::node {
namespace {

const metrics::CounterDef kRecordsWritten{"tidewave_edge_session_log_written_total",
                                          "Records that were appended to the `session_log`."};
const metrics::CounterDef kRecordsDropped{
    "tidewave_edge_session_log_dropped_total",
    "Records that the `session_log` lacks, as its disk failed, was "
    "full or hung, or the edge's last process crashed. Beyond 400,000 sessions in a "
    "minute, each further reply counts as one."};

constexpr Duration kAlertLasts = 10min;  // SessionRecordsDropped.

struct SessionBatch {
  std::string file;
  std::string edge;
  std::string site;
  std::vector<edge::SessionRecord> records;
};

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

struct Appended {
  bool has_opened = false;
  std::size_t records = 0;
  int error = 0;
};

// The file is opened for each batch, so it can be rotated by renaming it.
Appended append_batch(const SessionBatch& batch) {
  constexpr std::size_t kBytesAtOnce = 256 << 10;
  const int file = open(batch.file.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640);
  if (file < 0) return {.error = errno};
  int error = 0;
  std::size_t written = 0;
  std::string lines;
  for (auto next = batch.records.begin(); next != batch.records.end() && error == 0; lines.clear()) {
    while (next != batch.records.end() && lines.size() < kBytesAtOnce)
      lines += to_json_line(*next++, batch.edge, batch.site);
    lines.resize(append_whole_lines(file, lines, error));
    written += std::ranges::count(lines, '\n');
  }
  // A pipe cannot be synced. On a network's disk a write may fail only now.
  if (fdatasync(file) != 0 && errno != EINVAL && errno != EROFS) {
    error = errno;
    written = 0;
  }
  close(file);
  return {true, written, error};
}

}  // namespace

class SessionLogFile::Writer {
 public:
  struct Counts {
    std::size_t written = 0;
    std::size_t dropped = 0;
  };

  void add(SessionBatch batch, std::size_t left_out) {
    constexpr std::size_t kMostBatches = 5;
    const std::lock_guard lock(mutex_);
    counts_.dropped += left_out;
    if (batches_.size() >= kMostBatches ||
        waiting_ + batch.records.size() > edge::SessionLog::kMostInAMinute) {
      counts_.dropped += batch.records.size();
      return;
    }
    waiting_ += batch.records.size();
    batches_.push_back(std::move(batch));
    changed_.notify_all();
  }

  // Finds out whether the file can be opened, unless records are about to.
  void try_out(const std::string& file) {
    const std::lock_guard lock(mutex_);
    if (batches_.empty()) batches_.push_back({file});
    changed_.notify_all();
  }

  // The records of the minutes that are not over.
  void tell_of_open(UnwrittenNote::Facts open) {
    const std::lock_guard lock(mutex_);
    open_ = std::move(open);
    changed_.notify_all();
  }

  void run() {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return is_closed_ || !is_idle(); });
      if (is_idle()) return;
      busy_since_ = std::chrono::steady_clock::now();
      if (noted_ != unwritten()) write_note(lock);
      if (!batches_.empty()) write_batch(lock);
      busy_since_.reset();
      changed_.notify_all();
    }
  }

  // Gives the count of records that are lost.
  std::size_t close() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
    changed_.wait_for(lock, 2s, [this] { return is_idle(); });
    return waiting_ + counts_.dropped;
  }

  Counts take_counts() {
    const std::lock_guard lock(mutex_);
    return std::exchange(counts_, {});
  }

  std::string trouble() {
    const std::lock_guard lock(mutex_);
    return busy_since_ && std::chrono::steady_clock::now() > *busy_since_ + 10s ? "the disk does not answer"
                                                                                : error_;
  }

 private:
  UnwrittenNote::Facts unwritten() const { return {open_.log, open_.edge, open_.records + waiting_}; }
  bool is_idle() const { return batches_.empty() && noted_ == unwritten(); }

  void write_note(std::unique_lock<std::mutex>& lock) {
    UnwrittenNote::Facts facts = unwritten();
    lock.unlock();
    const std::size_t lost_in_crash = note_.write(facts);
    lock.lock();
    noted_ = std::move(facts);
    counts_.dropped += lost_in_crash;
  }

  void write_batch(std::unique_lock<std::mutex>& lock) {
    SessionBatch batch = std::move(batches_.front());
    lock.unlock();
    const auto [has_opened, written, error] = append_batch(batch);
    const std::size_t count = std::exchange(batch.records, {}).size();
    lock.lock();
    batches_.pop_front();
    waiting_ -= count;
    counts_.written += written;
    counts_.dropped += count - written;
    // A file opens on a full disk too.
    if (count == 0 && error == 0 && batch.file == takes_no_records_) return;
    takes_no_records_ = has_opened && error != 0 ? batch.file : "";
    error_ = error == 0 ? "" : std::generic_category().message(error);
  }

  UnwrittenNote note_;  // Only for the thread.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<SessionBatch> batches_;  // The first stays, emptied, while it is being written.
  std::size_t waiting_ = 0;           // Records, with those of the first.
  UnwrittenNote::Facts open_;
  UnwrittenNote::Facts noted_;
  Counts counts_;
  std::optional<std::chrono::steady_clock::time_point> busy_since_;
  std::string error_;             // Of the last batch.
  std::string takes_no_records_;  // That batch's file, if it opened and then failed.
  bool is_closed_ = false;
};

SessionLogFile::SessionLogFile(Scheduler& loop, metrics::Registry& registry)
    : loop_(loop), registry_(registry) {}

SessionLogFile::~SessionLogFile() {
  if (!writer_) return;
  pass_on(std::nullopt);
  if (const std::size_t lost = writer_->close(); lost > 0)
    log::error("session records were dropped", {{"records", lost}, {"file", file_}});
}

void SessionLogFile::reconfigure(const edge::Configuration& configuration) {
  is_on_ = !configuration.settings.session_log.empty();
  if (!is_on_) return;
  file_ = configuration.settings.session_log;
  edge_ = configuration.name;
  site_ = configuration.site;
  if (!writer_) {
    writer_ = std::make_shared<Writer>();
    std::thread([writer = writer_] { writer->run(); }).detach();
    tick();
  }
  // So that a wrong path shows before the first viewer comes.
  writer_->try_out(file_);
}

void SessionLogFile::tick() {
  timer_ = loop_.after(1s, [this] { tick(); });
  pass_on(loop_.wall_time());
  const auto [written, dropped] = writer_->take_counts();
  registry_.counter(kRecordsWritten).Increment(static_cast<double>(written));
  registry_.counter(kRecordsDropped).Increment(static_cast<double>(dropped));
  if (dropped == 0) return;
  dropped_at_ = loop_.now();
  log::error("session records were dropped", {{"records", dropped}, {"file", file_}});
}

void SessionLogFile::pass_on(std::optional<WallTime> now) {
  auto [records, left_out] = sums_.take(now);
  writer_->tell_of_open({file_, edge_, sums_.count_records()});
  if (!records.empty()) writer_->add({file_, edge_, site_, std::move(records)}, left_out);
}

void SessionLogFile::add_to(NodeStatus& status) {
  if (!is_on_) return;
  const double dropped = registry_.counter(kRecordsDropped).Value();
  status.figures["session_records_written"] = registry_.counter(kRecordsWritten).Value();
  status.figures["session_records_dropped"] = dropped;
  if (const std::string trouble = writer_->trouble(); !trouble.empty()) {
    status.problems.push_back(
        {.text = fmt::format("cannot write its `session_log`, and has dropped {:.0f} records: {}", dropped,
                             trouble)});
  } else if (dropped_at_ && loop_.now() < *dropped_at_ + kAlertLasts) {
    status.problems.push_back(
        {Problem::Severity::kNotice, fmt::format("has lost {:.0f} records of its `session_log`", dropped)});
  }
}

}  // namespace tidewave::node
