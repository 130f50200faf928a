#include "bench/meter.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

namespace tidewave::bench {
namespace {

using Clock = std::chrono::steady_clock;

// A turn of the counting loop takes about 30 ns.
constexpr std::chrono::nanoseconds kInterruption = 250ns;

// A process and not a thread, as the load's changes to its memory would interrupt every core that shares it.
[[noreturn]] void count_spare_time(int core, std::atomic<std::int64_t>& spare) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close_range(0, ~0U, 0);
  cpu_set_t set{};
  CPU_SET(core, &set);
  const sched_param none{};
  sched_setaffinity(0, sizeof set, &set);
  sched_setscheduler(0, SCHED_IDLE, &none);
  std::chrono::nanoseconds sum{};
  for (auto last = Clock::now();;) {
    const auto now = Clock::now();
    if (now - last < kInterruption) spare.store((sum += now - last).count(), std::memory_order_relaxed);
    last = now;
  }
}

template <class Work>
double busy_share_during(const Meter& meter, Work work) {
  const auto began = Clock::now();
  const Duration before = meter.busy_time();
  work();
  return std::chrono::duration<double>(meter.busy_time() - before) / (Clock::now() - began);
}

}  // namespace

Result<std::unique_ptr<Meter>> Meter::start(const Cores& cores) {
  void* shared =
      mmap(nullptr, cores.size() * sizeof(Spare), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return fail("cannot start the meter: {}", std::strerror(errno));
  std::unique_ptr<Meter> meter(new Meter(static_cast<Spare*>(shared), cores.size()));
  for (std::size_t i = 0; i < cores.size(); ++i) {
    const pid_t child = fork();
    if (child < 0) return fail("cannot start the meter: {}", std::strerror(errno));
    if (child == 0) count_spare_time(cores[i], meter->spare_[i].nanoseconds);
    meter->processes_.push_back(child);
  }
  return meter;
}

Meter::~Meter() {
  for (const pid_t process : processes_) {
    kill(process, SIGKILL);
    waitpid(process, nullptr, 0);
  }
  munmap(spare_, cores_ * sizeof(Spare));
}

Duration Meter::busy_time() const {
  std::chrono::nanoseconds busy = Clock::now().time_since_epoch() * cores_;
  for (std::size_t i = 0; i < cores_; ++i) busy -= std::chrono::nanoseconds(spare_[i].nanoseconds.load());
  return std::chrono::duration_cast<Duration>(busy);
}

Result<MeterCheck> check_meter(int core) {
  constexpr Duration kLength = 1s;
  constexpr Duration kBurst = 2ms;
  const auto meter = Meter::start({core});
  if (!meter) return fail(meter.error());
  MeterCheck check;
  const auto load = [&] {
    pin_this_thread({core});
    const auto began = Clock::now();
    Clock::duration worked{};
    for (auto now = began; now < began + kLength; now = Clock::now()) {
      std::this_thread::sleep_for(kBurst);
      // It works for as long as it has rested, so that it takes half of the time even if it wakes late.
      const auto woke = Clock::now();
      while (Clock::now() < woke + (woke - now)) {
      }
      worked += Clock::now() - woke;
    }
    check.known = std::chrono::duration<double>(worked) / (Clock::now() - began);
  };
  check.measured = busy_share_during(**meter, [&] { std::jthread(load).join(); });
  check.idle = busy_share_during(**meter, [&] { std::this_thread::sleep_for(kLength); });
  return check;
}

}  // namespace tidewave::bench
