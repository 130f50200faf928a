// How much of the processor and of memory this process has in use, of what its machine and its cgroups allow.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/ports.h"
#include "edge/pressure.h"

namespace tidewave::node {

// What the machine, its data limit and the cgroups around the process, of version 1 or 2, leave it.
struct Allotment {
  double cores = 0;
  double memory = 0;  // In bytes.
  double memory_left = 0;

  // What clients' connections may hold of it.
  std::size_t memory_for_connections() const { return static_cast<std::size_t>(std::min(memory / 4, 1e18)); }

  // `root` is where /proc and /sys are found.
  static Allotment read(const std::filesystem::path& root = "/");
};

// Belongs to one loop.
class VitalsReader {
 public:
  VitalsReader(const Scheduler& loop, std::size_t loops, std::filesystem::path root = "/")
      : loop_(loop), loops_(loops), root_(std::move(root)) {}

  edge::Vitals read();

 private:
  const Scheduler& loop_;
  std::size_t loops_;
  std::filesystem::path root_;
  Allotment allotment_;
  std::optional<Instant> allotment_read_at_;
  std::optional<Instant> read_at_;
  double processor_seconds_ = 0;
};

}  // namespace tidewave::node
