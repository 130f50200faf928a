// The real Scheduler: an Asio event loop on a clock that runs through a suspend.
#pragma once

#include <array>
#include <memory>
#include <random>

#include "base/ports.h"
#include "net/io/spare_time.h"

namespace boost::asio {
class io_context;
class thread_pool;
}  // namespace boost::asio

namespace tidewave::net {

class DiskLane;
class Workers;

// Belongs to the thread that calls run(). Only post(), stop() and the clocks may be used from another.
// It must outlive its timers, servers and sockets. Making one sets the process to ignore SIGPIPE
// and SIGXFSZ.
class Loop final : public Scheduler {
 public:
  Loop();
  ~Loop() override;

  // Returns only after stop(), which may also come first. It starts the lanes' threads at once, so that a
  // limit of tasks that is reached later does no harm.
  void run();
  // That of Lane::kDisk otherwise starts at its first use, as most loops never need it.
  void start_disk_lane();
  void stop();
  // Runs until `done` is true, and says whether that happened within `limit`. May be called again.
  bool run_until(const std::function<bool()>& done, Duration limit);

  Instant now() const override;
  WallTime wall_time() const override;
  std::uint64_t random() override { return random_(); }
  [[nodiscard]] Handle after(Duration delay, std::function<void()> task) override;
  void post(std::function<void()> task) override;
  void offload(Lane lane, Work work) override;

  // Asks run() to sleep for a millisecond when it next has nothing to do, instead of waking for the next
  // event. Work that keeps arriving is then done in batches, which costs much less. A saturated loop never
  // sleeps.
  void gather_work() { gathering_ = true; }

  SpareTime& spare_time() { return spare_time_; }
  // The loop's servers and clients use whichever of them have been started.
  Workers& workers() { return *workers_; }
  boost::asio::io_context& context() { return *context_; }

 private:
  boost::asio::thread_pool& thread_of(Lane lane);

  std::unique_ptr<boost::asio::io_context> context_;
  std::array<std::unique_ptr<boost::asio::thread_pool>, 2> lanes_;
  std::unique_ptr<DiskLane> disk_lane_;
  std::unique_ptr<Workers> workers_;
  std::mt19937_64 random_;
  SpareTime spare_time_;
  bool gathering_ = false;
};

}  // namespace tidewave::net
