// Writes push's backlog on a thread of its own, so that a disk that hangs or crawls does not stop the stream.
//
// A call waits for its write, as an upload should outlive push once the encoder has its reply. But all calls
// together wait for a tenth of each second at most. What is dropped before its turn is never written.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "push/backlog.h"

namespace tidewave::ops {

class BackgroundBacklog final : public push::Backlog {
 public:
  // The destructor waits for all writes.
  explicit BackgroundBacklog(push::Backlog& disk) : disk_(disk) {}

  // Only before any write.
  std::map<std::uint64_t, push::KeptUpload> load() override { return disk_.load(); }
  // A failure may be that of an earlier write, which was not waited for.
  Result<> keep(std::uint64_t serial, const push::KeptUpload& upload) override;
  void drop(std::uint64_t serial) override;

 private:
  using Clock = std::chrono::steady_clock;

  void submit(std::unique_lock<std::mutex>& lock, std::uint64_t serial,
              std::optional<push::KeptUpload> upload);
  void write(const std::stop_token& stop);

  push::Backlog& disk_;
  Clock::time_point second_began_;
  Clock::duration waited_{};  // In that second.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<std::uint64_t, std::optional<push::KeptUpload>> due_;  // None: it is to be dropped.
  std::optional<Clock::time_point> busy_since_;
  Result<> outcome_;
  std::jthread thread_{[this](const std::stop_token& stop) { write(stop); }};
};

}  // namespace tidewave::ops
