#include "node/vitals.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <limits>

#include "base/text.h"
#include "net/server.h"

namespace tidewave::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kAllotmentLife = 2s;
// On a large machine, only the use of the last gigabyte is a danger.
constexpr double kMemoryThatMatters = 1 << 30;
// Of a core for each loop. Most of a smaller quota goes on waking up, and its use says little.
constexpr double kLeastTellingQuota = 0.5;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// The number after the word `key`, or with no key the first word.
std::optional<double> number_in(const fs::path& file, std::string_view key = {}) {
  std::ifstream words(file);
  std::string word;
  while (word != key && words >> word) {
  }
  return words >> word ? parse_number<double>(word) : std::nullopt;
}

double quota_in(const fs::path& group) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    quota = number_in(group / "cpu.cfs_quota_us").value_or(0);
    period = number_in(group / "cpu.cfs_period_us").value_or(0);
  }
  return quota > 0 && period > 0 ? quota / period : kUnlimited;
}

void limit_memory(Allotment& allotment, const fs::path& group) {
  const auto limit = number_in(group / "memory.max");
  const double most = limit ? *limit : number_in(group / "memory.limit_in_bytes").value_or(kUnlimited);
  if (most >= allotment.memory) return;
  const fs::path stat = group / "memory.stat";
  const double used = limit ? number_in(stat, "anon").value_or(0) + number_in(stat, "sock").value_or(0)
                            : number_in(stat, "total_rss").value_or(0);
  allotment.memory = most;
  allotment.memory_left = std::min(allotment.memory_left, most - used);
}

double cores_to_run_on() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

Allotment Allotment::read(const fs::path& root) {
  Allotment allotment{
      .cores = cores_to_run_on(),
      .memory = 1024 * number_in(root / "proc/meminfo", "MemTotal:").value_or(kUnlimited),
      .memory_left = 1024 * number_in(root / "proc/meminfo", "MemAvailable:").value_or(kUnlimited)};
  if (rlimit data{}; getrlimit(RLIMIT_DATA, &data) == 0 && data.rlim_cur != RLIM_INFINITY) {
    const auto most = static_cast<double>(data.rlim_cur);
    const double used = 1024 * number_in(root / "proc/self/status", "VmData:").value_or(0);
    allotment.memory = std::min(allotment.memory, most);
    allotment.memory_left = std::min(allotment.memory_left, most - used);
  }
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    std::string_view path = line;
    take_until(path, ':');
    const std::string_view controllers = take_until(path, ':');
    const bool has_processor = controllers.empty() || controllers == "cpu" || controllers == "cpu,cpuacct";
    const bool has_memory = controllers.empty() || controllers == "memory";
    // A limit on any group above holds too.
    fs::path group = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& part : fs::path(path)) {
      group /= part.relative_path();
      if (has_processor) allotment.cores = std::min(allotment.cores, quota_in(group));
      if (has_memory) limit_memory(allotment, group);
    }
  }
  return allotment;
}

edge::Vitals VitalsReader::read() {
  const Instant now = loop_.now();
  if (!allotment_read_at_ || now - *allotment_read_at_ >= kAllotmentLife) {
    allotment_ = Allotment::read(root_);
    allotment_read_at_ = now;
  }
  edge::Vitals vitals{
      .memory = std::max(0.0, 1 - allotment_.memory_left / std::min(allotment_.memory, kMemoryThatMatters)),
      .descriptors = net::descriptor_use()};
  const double processor_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  if (read_at_ && now > *read_at_) {
    const double cores_used = (processor_seconds - processor_seconds_) / to_seconds(now - *read_at_);
    const double cores = std::min(cores_to_run_on(), static_cast<double>(loops_));
    const bool quota_tells = allotment_.cores >= kLeastTellingQuota * cores;
    vitals.processor = cores_used / (quota_tells ? std::min(allotment_.cores, cores) : cores);
    vitals.quota = cores_used / allotment_.cores;
  }
  read_at_ = now;
  processor_seconds_ = processor_seconds;
  return vitals;
}

}  // namespace tidewave::node
