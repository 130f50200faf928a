#include "net/io/thread_pool.h"

#include <utility>

namespace tidewave::net {

// It delegates, so that the destructor runs if a thread cannot be started.
ThreadPool::ThreadPool(std::size_t threads) : ThreadPool() {
  while (threads_.size() < threads) {
    threads_.emplace_back([this] {
      while (const std::function<void()> job = next()) job();
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (std::size_t nth = 0; nth < threads_.size(); ++nth) jobs_.release();
}

void ThreadPool::add(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  waiting_.push_back(std::move(job));
  const bool is_first = ++gathered_ == 1;
  lock.unlock();
  if (is_first) jobs_.release();
}

std::function<void()> ThreadPool::next() {
  jobs_.acquire();
  std::unique_lock lock(mutex_);
  if (is_stopping_) return nullptr;
  std::function<void()> job = std::move(waiting_.front());
  waiting_.pop_front();
  const std::size_t gathered = std::exchange(gathered_, 0);
  lock.unlock();
  for (std::size_t nth = 1; nth < gathered; ++nth) jobs_.release();
  return job;
}

}  // namespace tidewave::net
