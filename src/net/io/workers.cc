#include "net/io/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "net/io/semaphore.h"

namespace tidewave::net {
namespace {

// On a core that the loop also wants, handshakes then get a quarter of the time.
constexpr int kHandshakeNiceness = 5;

struct WorkerJob {
  std::mutex running;
  std::function<void()> work;  // Null once cancelled.
  std::function<void()> done;  // Only the loop touches it.
};

// What the job's functions hold is let go of here, and so on the loop.
class JobHandle final : public Pending {
 public:
  explicit JobHandle(std::shared_ptr<WorkerJob> job) : job_(std::move(job)) {}
  ~JobHandle() override {
    const std::function<void()> done = std::exchange(job_->done, nullptr);
    const std::lock_guard lock(job_->running);
    job_->work = nullptr;
  }

 private:
  std::shared_ptr<WorkerJob> job_;
};

}  // namespace

class Workers::Pool {
 public:
  Pool(Scheduler& loop, Lane lane, std::size_t threads) : loop_(loop) {
    while (threads_.size() < threads) threads_.emplace_back(&Pool::serve, this, lane);
  }

  ~Pool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    for (std::size_t nth = 0; nth < threads_.size(); ++nth) jobs_.release();
  }

  void add(const Place& place, std::shared_ptr<WorkerJob> job) {
    {
      const std::lock_guard lock(mutex_);
      auto& queue = queues_[place.queue];
      queue.insert(place.at_front ? queue.begin() : queue.end(), std::move(job));
    }
    jobs_.release();
  }

 private:
  void serve(Lane lane) {
    pthread_setname_np(pthread_self(), lane == Lane::kHandshakes ? "handshakes" : "transfers");
    // Linux keeps a priority for each thread.
    if (lane == Lane::kHandshakes)
      setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kHandshakeNiceness);
    while (std::shared_ptr<WorkerJob> job = next()) {
      {
        const std::lock_guard lock(job->running);
        if (!job->work) continue;
        job->work();
      }
      loop_.post([job = std::move(job)] {
        if (job->done) std::exchange(job->done, nullptr)();
      });
    }
  }

  // Null when it is time to stop.
  std::shared_ptr<WorkerJob> next() {
    jobs_.acquire();
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return nullptr;
    auto queue = queues_.upper_bound(last_served_);
    if (queue == queues_.end()) queue = queues_.begin();
    last_served_ = queue->first;
    std::shared_ptr<WorkerJob> job = std::move(queue->second.front());
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);
    return job;
  }

  Scheduler& loop_;
  std::mutex mutex_;
  Semaphore jobs_;                                                        // Counts those in `queues_`.
  std::map<const void*, std::deque<std::shared_ptr<WorkerJob>>> queues_;  // None is empty.
  const void* last_served_ = nullptr;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

Workers::Workers(Scheduler& loop) : loop_(loop) {}

Workers::~Workers() = default;

void Workers::start(Lane lane, std::size_t threads) {
  pools_[static_cast<std::size_t>(lane)] = std::make_unique<Pool>(loop_, lane, threads);
}

Handle Workers::run(const Place& place, std::function<void()> work, std::function<void()> done) {
  auto job = std::make_shared<WorkerJob>();
  job->work = std::move(work);
  job->done = std::move(done);
  pools_[static_cast<std::size_t>(place.lane)]->add(place, job);
  return std::make_unique<JobHandle>(std::move(job));
}

}  // namespace tidewave::net
