// Threads that run jobs side by side, and begin them in order.
//
// To wake a thread costs a loop more than all else of a job. So it wakes one for all the jobs that come until
// a thread runs, and that thread wakes others for the rest.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "net/io/semaphore.h"

namespace tidewave::net {

class ThreadPool {
 public:
  explicit ThreadPool(std::size_t threads);
  // Waits for the jobs that have begun, and drops the others.
  ~ThreadPool();

  void add(std::function<void()> job);

 private:
  ThreadPool() = default;
  // Null when it is time to stop.
  std::function<void()> next();

  std::mutex mutex_;
  std::deque<std::function<void()>> waiting_;
  bool is_stopping_ = false;
  std::size_t gathered_ = 0;  // The last jobs, for all of which `jobs_` has been released only once.
  Semaphore jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidewave::net
