#include "net/io/loop.h"

#include <malloc.h>

#include <boost/asio/basic_waitable_timer.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>
#include <ctime>
#include <thread>

#include "net/io/disk_lane.h"
#include "net/io/workers.h"
#include "net/tls/openssl_memory.h"

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
  }
};

class Timer final : public Pending {
 public:
  Timer(asio::io_context& context, Duration delay, std::function<void()> task)
      : timer_(context, delay), task_(std::make_shared<std::function<void()>>(std::move(task))) {
    // Asio cannot cancel a wait that has already expired, so cancelling is the end of `task_`.
    timer_.async_wait([weak = std::weak_ptr(task_)](boost::system::error_code) {
      if (const auto due = weak.lock()) std::exchange(*due, nullptr)();
    });
  }

 private:
  asio::basic_waitable_timer<BootClock, asio::wait_traits<BootClock>, asio::io_context::executor_type> timer_;
  std::shared_ptr<std::function<void()>> task_;
};

std::uint64_t fresh_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

Loop::Loop()
    : context_(std::make_unique<asio::io_context>(1)),
      workers_(std::make_unique<Workers>(*this)),
      random_(fresh_seed()) {
  context_->get_executor().on_work_started();  // Having nothing to wait for does not stop the loop.
  std::signal(SIGPIPE, SIG_IGN);               // splice() has no MSG_NOSIGNAL.
  std::signal(SIGXFSZ, SIG_IGN);               // A file at its limit is a write that fails.
}

Loop::~Loop() = default;

void Loop::run() {
  for (const Lane lane : {Lane::kShort, Lane::kLong}) thread_of(lane);
  const OpenSslFreeLists free_lists;
  while (context_->run_one() > 0) {
    if (!gathering_) continue;
    context_->poll();
    gathering_ = false;
    std::this_thread::sleep_for(1ms);
  }
}

void Loop::stop() {
  context_->stop();
}

bool Loop::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = now() + limit;
  while (!done()) {
    if (now() >= deadline || context_->stopped()) return false;
    context_->run_one_for(5ms);
  }
  return true;
}

Instant Loop::now() const {
  return Instant(BootClock::now().time_since_epoch());
}

WallTime Loop::wall_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

Handle Loop::after(Duration delay, std::function<void()> task) {
  return std::make_unique<Timer>(*context_, delay, std::move(task));
}

void Loop::post(std::function<void()> task) {
  asio::post(*context_, std::move(task));
}

asio::thread_pool& Loop::thread_of(Lane lane) {
  std::unique_ptr<asio::thread_pool>& thread = lanes_.at(static_cast<std::size_t>(lane));
  if (!thread) thread = std::make_unique<asio::thread_pool>(1);
  return *thread;
}

void Loop::start_disk_lane() {
  if (!disk_lane_) disk_lane_ = std::make_unique<DiskLane>(*this);
}

void Loop::offload(Lane lane, Work work) {
  if (lane == Lane::kDisk) {
    start_disk_lane();
    return disk_lane_->add(std::move(work));
  }
  asio::post(thread_of(lane), [this, lane, work = std::move(work)]() mutable {
    post(std::exchange(work, nullptr)());
    // Long work, such as a second copy of the ledger, leaves this thread's arena large.
    if (lane == Lane::kLong) malloc_trim(0);
  });
}

}  // namespace tidewave::net
