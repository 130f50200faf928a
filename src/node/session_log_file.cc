#include "node/session_log_file.h"

#include <algorithm>
#include <condition_variable>
#include <iterator>
#include <mutex>
#include <thread>
#include <utility>

#include "base/log.h"
#include "node/session_files.h"

namespace tidewave::node {
namespace {

const metrics::CounterDef kRecordsWritten{"tidewave_edge_session_log_written_total",
                                          "Records that were appended to the `session_log`."};
const metrics::CounterDef kRecordsDropped{
    "tidewave_edge_session_log_dropped_total",
    "Records that the `session_log` lacks, as its disk took none for too long, or the edge's last process "
    "crashed before they were in its draft. Beyond 400,000 sessions in a minute, each further reply counts "
    "as "
    "one."};
const metrics::GaugeDef kRecordsWaiting{"tidewave_edge_session_log_waiting_records",
                                        "Finished records that the `session_log` has not taken yet."};

constexpr Duration kAlertLasts = 10min;  // SessionRecordsDropped.

}  // namespace

class SessionLogFile::Writer {
 public:
  explicit Writer(std::shared_ptr<edge::SessionLog> open) : open_(std::move(open)) {}

  // It then finds out whether the file can be opened.
  void aim_at(const edge::Configuration& configuration) {
    const std::lock_guard lock(mutex_);
    work_.log = configuration.settings.session_log;
    work_.edge = configuration.name;
    work_.site = configuration.site;
    work_.tries_the_log = true;
  }

  void add(edge::SessionLog::Finished finished, bool is_last) {
    constexpr std::size_t kMinutesThatWait = 5;
    constexpr std::size_t kFewestThatWait = 50'000;
    const std::size_t count = finished.records.size();
    const std::lock_guard lock(mutex_);
    counts_.dropped += finished.left_out;
    if (waiting() + count >
        std::clamp(kMinutesThatWait * count, kFewestThatWait, edge::SessionLog::kMostInAMinute)) {
      counts_.dropped += count;
    } else {
      std::ranges::move(finished.records, std::back_inserter(work_.finished));
    }
    work_.is_last = is_last;
    work_.tries_the_log |= is_last;
    is_due_ = true;
    changed_.notify_all();
  }

  void run() {
    std::unique_lock lock(mutex_);
    while (!has_ended_) {
      changed_.wait(lock, [this] { return is_due_ || has_ended_; });
      if (has_ended_) return;
      is_due_ = false;
      const SessionFiles::Work work = std::exchange(work_, {work_.log, work_.edge, work_.site});
      held_ += work.finished.size();
      const auto began = std::chrono::steady_clock::now();
      busy_since_ = began;
      lock.unlock();
      const auto counts =
          files_.write(work, *open_, Instant(std::chrono::duration_cast<Duration>(began.time_since_epoch())));
      lock.lock();
      busy_since_.reset();
      counts_.written += counts.written;
      counts_.dropped += counts.dropped;
      counts_.recovered += counts.recovered;
      // The next process will find those of a draft.
      held_ = work.is_last && files_.has_draft() ? 0 : files_.held();
      error_ = files_.error();
      has_ended_ = work.is_last;
    }
    changed_.notify_all();
  }

  // For one that has never had work.
  void dismiss() {
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    changed_.notify_all();
  }

  // After the last work. Gives the count of records that are lost.
  std::size_t await_end() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, 2s, [this] { return has_ended_; });
    return waiting() + counts_.dropped;
  }

  SessionFiles::Counts take_counts() {
    const std::lock_guard lock(mutex_);
    return std::exchange(counts_, {});
  }

  std::size_t count_waiting() {
    const std::lock_guard lock(mutex_);
    return waiting();
  }

  std::string trouble() {
    const std::lock_guard lock(mutex_);
    return busy_since_ && std::chrono::steady_clock::now() > *busy_since_ + 10s ? "the disk does not answer"
                                                                                : error_;
  }

 private:
  std::size_t waiting() const { return held_ + work_.finished.size(); }

  std::shared_ptr<edge::SessionLog> open_;
  SessionFiles files_;  // Only for the thread.
  std::mutex mutex_;
  std::condition_variable changed_;
  SessionFiles::Work work_;
  bool is_due_ = false;
  std::size_t held_ = 0;  // By `files_`.
  SessionFiles::Counts counts_;
  std::optional<std::chrono::steady_clock::time_point> busy_since_;
  std::string error_;
  bool has_ended_ = false;
};

SessionLogFile::SessionLogFile(Scheduler& loop, metrics::Registry& registry)
    : loop_(loop), registry_(registry), writer_(std::make_shared<Writer>(sums_)) {
  // Also while the log is off, as a reload that turns it on may come at a limit of tasks.
  std::thread([writer = writer_] { writer->run(); }).detach();
}

SessionLogFile::~SessionLogFile() {
  if (file_.empty()) {
    writer_->dismiss();
    return;
  }
  writer_->add(sums_->take(std::nullopt), true);
  if (const std::size_t lost = writer_->await_end(); lost > 0)
    log::error("session records were dropped", {{"records", lost}, {"file", file_}});
}

void SessionLogFile::reconfigure(const edge::Configuration& configuration) {
  is_on_ = !configuration.settings.session_log.empty();
  if (!is_on_) return;
  file_ = configuration.settings.session_log;
  writer_->aim_at(configuration);
  tick();
}

void SessionLogFile::tick() {
  timer_ = loop_.after(1s, [this] { tick(); });
  registry_.gauge(kRecordsWaiting).Set(static_cast<double>(writer_->count_waiting()));
  writer_->add(sums_->take(loop_.wall_time()), false);
  const auto [written, dropped, recovered] = writer_->take_counts();
  registry_.counter(kRecordsWritten).Increment(static_cast<double>(written));
  registry_.counter(kRecordsDropped).Increment(static_cast<double>(dropped));
  if (recovered > 0) {
    recovered_ = recovered;
    recovered_at_ = loop_.now();
    log::warn("session records were recovered from a draft", {{"records", recovered}, {"file", file_}});
  }
  if (dropped == 0) return;
  dropped_at_ = loop_.now();
  log::error("session records were dropped", {{"records", dropped}, {"file", file_}});
}

void SessionLogFile::add_to(NodeStatus& status) {
  if (!is_on_) return;
  const double dropped = registry_.counter(kRecordsDropped).Value();
  status.figures["session_records_written"] = registry_.counter(kRecordsWritten).Value();
  status.figures["session_records_dropped"] = dropped;
  if (const std::string trouble = writer_->trouble(); !trouble.empty()) {
    status.problems.push_back(
        {.text =
             fmt::format("cannot write its `session_log`, holds {} records back, and has dropped {:.0f}: {}",
                         writer_->count_waiting(), dropped, trouble)});
  } else if (dropped_at_ && loop_.now() < *dropped_at_ + kAlertLasts) {
    status.problems.push_back(
        {Problem::Severity::kNotice, fmt::format("has lost {:.0f} records of its `session_log`", dropped)});
  } else if (recovered_at_ && loop_.now() < *recovered_at_ + kAlertLasts) {
    status.problems.push_back(
        {Problem::Severity::kNotice,
         fmt::format("has recovered {} records of its `session_log`, which may lack their last seconds",
                     recovered_)});
  }
}

}  // namespace tidewave::node
