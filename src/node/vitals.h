// How much of the processor and of memory this process has in use, of what its machine and its cgroups allow.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/ports.h"
#include "overload/signals.h"

namespace tidewave::node {

// What the machine, its data limit and the cgroups around the process, of version 1 or 2, leave it.
struct Allotment {
  double cores = 0;
  double memory = 0;  // In bytes.
  double memory_left = 0;

  // What clients' connections may hold of it.
  std::size_t memory_for_connections() const { return static_cast<std::size_t>(std::min(memory / 4, 1e18)); }
  // A snapshot of the timeline must fit twice: as it comes, and decoded.
  std::size_t largest_snapshot() const { return static_cast<std::size_t>(std::min(memory / 2, 1e18)); }

  // `root` is where /proc and /sys are found.
  static Allotment read(const std::filesystem::path& root = "/");
};

// For how long the calling thread has run, or has waited for a core.
Duration time_awake();
// The part of that in which it has run.
Duration time_running();

// Belongs to one loop.
class VitalsReader {
 public:
  explicit VitalsReader(const Scheduler& loop, std::filesystem::path root = "/")
      : loop_(loop), root_(std::move(root)) {}

  // Reads the system's files only now and then.
  overload::Vitals read();

 private:
  // In seconds. All but `own` are means over the cores that the process may run on.
  struct Times {
    Instant at;
    double own = 0;
    double idle = 0;
    double in_tasks = 0;
  };

  Times read_times(Instant now) const;

  const Scheduler& loop_;
  std::filesystem::path root_;
  Allotment allotment_;
  std::optional<Instant> allotment_read_at_;
  std::optional<Times> times_;
  overload::Vitals vitals_;
};

}  // namespace tidewave::node
