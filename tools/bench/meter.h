// Measures all that some cores do, interrupts included. A process's own clock misses the packets,
// acknowledgements and timers that the kernel handles while the process sleeps, which is about half.
//
// On each core a process of the lowest priority takes whatever time is left, and counts it. It sees an
// interrupt, and what a hypervisor takes for it, as a gap in its clock.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "bench/machine.h"

namespace tidewave::bench {

class Meter {
 public:
  // What is measured must be in the caller's session, or the kernel shares the core fairly with the meter.
  static Result<std::unique_ptr<Meter>> start(const Cores& cores);
  Meter(const Meter&) = delete;
  ~Meter();

  // Summed over the cores. Only differences mean anything.
  Duration busy_time() const;

 private:
  struct alignas(128) Spare {
    std::atomic<std::int64_t> nanoseconds;
  };

  Meter(Spare* spare, std::size_t cores) : spare_(spare), cores_(cores) {}

  Spare* spare_;  // One for each core, shared with its process.
  std::size_t cores_;
  std::vector<pid_t> processes_;
};

// What the meter reads on one core, as shares of it.
struct MeterCheck {
  double idle = 0;
  double known = 0;     // What a load took by its own count,
  double measured = 0;  // and by the meter's.
};

Result<MeterCheck> check_meter(int core);

}  // namespace tidewave::bench
