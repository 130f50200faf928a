// What the benchmark needs of Linux: cores, and what a process has used.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidewave::bench {

using Cores = std::vector<int>;

// Those that the calling thread may use.
Cores allowed_cores();
// As taskset takes them: "0,2-4".
Result<Cores> parse_cores(std::string_view list);
// Threads and processes that the calling thread starts later inherit this.
void pin_this_thread(const Cores& cores);

struct CpuTime {
  Duration user{};
  Duration kernel{};

  Duration total() const { return user + kernel; }
};

// Some processes and all their descendants, as they were when this was made.
class ProcessFamily {
 public:
  explicit ProcessFamily(std::vector<pid_t> roots);

  // Every thread. Some servers choose their own cores when they start.
  void pin(const Cores& cores) const;
  CpuTime cpu_time() const;
  // Resident, with shared pages counted once.
  std::uint64_t memory_bytes() const;

 private:
  std::vector<pid_t> members_;
};

// From now on SIGINT and SIGTERM do not end the process but make rest() fail, so that it can clean up.
void catch_interrupts();
Result<> rest(Duration span);

}  // namespace tidewave::bench
