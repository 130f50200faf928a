#include "ops/push/background_backlog.h"

namespace tidewave::ops {
namespace {

constexpr Duration kMostWaitPerSecond = 100ms;
constexpr Duration kReportedLag = 2s;

}  // namespace

Result<> BackgroundBacklog::keep(std::uint64_t serial, const push::KeptUpload& upload) {
  std::unique_lock lock(mutex_);
  submit(lock, serial, upload);
  if (busy_since_ && Clock::now() - *busy_since_ >= kReportedLag)
    return fail("the spool's disk has not kept up for {} s", (Clock::now() - *busy_since_) / 1s);
  return std::exchange(outcome_, {});
}

void BackgroundBacklog::drop(std::uint64_t serial) {
  std::unique_lock lock(mutex_);
  submit(lock, serial, std::nullopt);
}

void BackgroundBacklog::submit(std::unique_lock<std::mutex>& lock, std::uint64_t serial,
                               std::optional<push::KeptUpload> upload) {
  const Clock::time_point now = Clock::now();
  due_[serial] = std::move(upload);
  if (!busy_since_) busy_since_ = now;
  changed_.notify_all();
  if (now >= second_began_ + 1s) std::tie(second_began_, waited_) = std::pair(now, 0s);
  changed_.wait_for(lock, kMostWaitPerSecond - waited_, [&] { return !busy_since_; });
  waited_ += Clock::now() - now;
}

void BackgroundBacklog::write(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !due_.empty(); })) {
    const auto next = due_.extract(due_.begin());
    lock.unlock();
    Result<> kept;
    if (const auto& upload = next.mapped()) {
      kept = disk_.keep(next.key(), *upload);
    } else {
      disk_.drop(next.key());
    }
    lock.lock();
    if (!kept) outcome_ = std::move(kept);
    if (due_.empty()) busy_since_.reset();
    changed_.notify_all();
  }
}

}  // namespace tidewave::ops
