// Asks one origin every second how it is, on a thread of its own, and keeps its counts across its restarts.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "rehearse/managed_node.h"

namespace tidewave::rehearse {

class OriginWatch {
 public:
  // The arguments must outlive it.
  OriginWatch(const Run& run, const Servers& servers, const ManagedNode& origin);

  // Call before killing it, since its counts die with it.
  void read_counts();
  void note_restart();
  // Whether it was whole when last asked.
  bool whole() const { return whole_; }

  OriginRecord finish();

 private:
  void watch(const std::stop_token& stop);
  void read_state(std::size_t second);
  void follow(const OriginState& state);
  void start_counting_anew();
  FetchCounts all_counts() const;

  const Run& run_;
  const Servers& servers_;
  const ManagedNode& origin_;
  std::atomic<bool> whole_ = false;

  std::mutex mutex_;
  OriginRecord record_;  // Its `fetches` are those of earlier processes.
  FetchCounts current_;
  std::string incarnation_;
  double last_total_ = 0;
  std::jthread thread_;
};

}  // namespace tidewave::rehearse
