#include "node/vitals.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/text.h"
#include "net/http/server.h"
#include "overload/tuning.h"

namespace tidewave::node {
namespace {

namespace fs = std::filesystem;

// On a large machine, only the use of the last gigabyte is a danger.
constexpr double kMemoryThatMatters = 1 << 30;
using overload::kUnlimited;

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

cpu_set_t cores_to_run_on() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

double count_of(const cpu_set_t& cores) {
  return std::max(1, CPU_COUNT(&cores));
}

// Past its threshold of pressure, the kernel shrinks every socket's buffers.
double socket_memory_use(const fs::path& root) {
  double low = 0;
  double pressure = 0;
  std::ifstream(root / "proc/sys/net/ipv4/tcp_mem") >> low >> pressure;
  return pressure > 0 ? number_in(root / "proc/net/sockstat", "mem").value_or(0) / pressure : 0;
}

}  // namespace

Allotment Allotment::read(const fs::path& root) {
  Allotment allotment{
      .cores = count_of(cores_to_run_on()),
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

Duration time_awake() {
  thread_local std::ifstream file("/proc/thread-self/schedstat");
  std::int64_t running = 0;
  std::int64_t waiting = 0;
  file.clear();
  file.seekg(0) >> running >> waiting;
  // The file's first figure lags by up to a scheduler tick.
  return time_running() + Duration(waiting / 1000);
}

Duration time_running() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec / 1000);
}

VitalsReader::Times VitalsReader::read_times(Instant now) const {
  Times times{now, static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
  const cpu_set_t cores = cores_to_run_on();
  const double unit = 1 / (static_cast<double>(sysconf(_SC_CLK_TCK)) * count_of(cores));
  std::ifstream lines(root_ / "proc/stat");
  for (std::string text; std::getline(lines, text) && text.starts_with("cpu");) {
    std::string_view line = text;
    const auto core = parse_number<unsigned>(take_until(line, ' ').substr(3));
    if (!core || !CPU_ISSET(*core, &cores)) continue;
    // User, nice, system, idle and waiting for a disk.
    for (double* sum : {&times.in_tasks, &times.in_tasks, &times.in_tasks, &times.idle, &times.idle})
      *sum += unit * parse_number<double>(take_until(line, ' ')).value_or(0);
  }
  return times;
}

overload::Vitals VitalsReader::read() {
  const Instant now = loop_.now();
  vitals_.most_connections = net::connections_allowed();
  vitals_.connections = net::descriptor_use() * vitals_.most_connections;
  if (times_ && now - times_->at < overload::kLoadWindow) return vitals_;

  if (!allotment_read_at_ || now - *allotment_read_at_ >= overload::kTrendWindow / 2) {
    allotment_ = Allotment::read(root_);
    allotment_read_at_ = now;
  }
  vitals_.memory =
      std::max(0.0, 1 - allotment_.memory_left / std::min(allotment_.memory, kMemoryThatMatters));
  vitals_.socket_memory = socket_memory_use(root_);
  const Times times = read_times(now);
  if (const std::optional<Times> before = std::exchange(times_, times)) {
    const double elapsed = to_seconds(now - before->at);
    vitals_.quota = (times.own - before->own) / elapsed / allotment_.cores;
    vitals_.cores_busy = 1 - (times.idle - before->idle) / elapsed;
    // Idle time is exact, but interrupts that wake an idle core are seldom sampled. So they are what is left.
    const double rest = vitals_.cores_busy - (times.in_tasks - before->in_tasks) / elapsed;
    vitals_.interrupts = std::max(0.0, (vitals_.interrupts + rest) / 2);
  }
  return vitals_;
}

}  // namespace tidewave::node
