#include "net/io/disk_lane.h"

#include <malloc.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

namespace tidewave::net {

struct DiskLane::Shared {
  void run() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [this] { return owner == nullptr || !waiting.empty(); });
      if (owner == nullptr) break;
      Scheduler::Work work = std::move(waiting.front());
      waiting.pop_front();
      lock.unlock();
      std::function<void()> task = std::exchange(work, nullptr)();
      lock.lock();
      if (owner != nullptr) owner->post(std::move(task));
      lock.unlock();
      malloc_trim(0);  // Parsing a large fleet's file leaves this thread's arena large.
      lock.lock();
    }
    has_ended = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Scheduler::Work> waiting;
  Scheduler* owner = nullptr;  // Null once it has let go.
  bool has_ended = false;
};

DiskLane::DiskLane(Scheduler& owner) : shared_(std::make_shared<Shared>()) {
  shared_->owner = &owner;
  thread_ = std::thread([shared = shared_] { shared->run(); });
}

DiskLane::~DiskLane() {
  std::unique_lock lock(shared_->mutex);
  shared_->owner = nullptr;
  shared_->waiting.clear();
  shared_->changed.notify_all();
  const bool has_ended = shared_->changed.wait_for(lock, 1s, [this] { return shared_->has_ended; });
  lock.unlock();
  has_ended ? thread_.join() : thread_.detach();
}

void DiskLane::add(Scheduler::Work work) {
  const std::lock_guard lock(shared_->mutex);
  shared_->waiting.push_back(std::move(work));
  shared_->changed.notify_all();
}

}  // namespace tidewave::net
