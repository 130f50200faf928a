#include "bench/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <thread>

#include "base/text.h"

namespace tidewave::bench {
namespace {

volatile std::sig_atomic_t interrupted = 0;

void pin_thread(pid_t thread, const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof set, &set);
}

std::vector<pid_t> numbered_folders(const std::filesystem::path& parent) {
  std::vector<pid_t> numbers;
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator(parent, gone)) {
    if (const auto number = parse_number<pid_t>(entry.path().filename().native())) numbers.push_back(*number);
  }
  return numbers;
}

// Fields of /proc/PID/stat, numbered as in proc(5).
enum StatField : std::uint8_t { kState = 3, kParent = 4, kUserTicks = 14, kKernelTicks = 15 };

// 0 if the process has gone.
std::int64_t stat_field(pid_t pid, StatField field) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::string_view rest = trim(std::string_view(line).substr(line.rfind(')') + 1));
  for (int skipped = kState; skipped < field; ++skipped) take_until(rest, ' ');
  return parse_number<std::int64_t>(take_until(rest, ' ')).value_or(0);
}

}  // namespace

Cores allowed_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

Result<Cores> parse_cores(std::string_view list) {
  const Cores allowed = allowed_cores();
  Cores cores;
  while (!list.empty()) {
    const std::string_view range = take_until(list, ',');
    const auto first = parse_number<int>(range.substr(0, range.find('-')));
    const auto last = parse_number<int>(range.substr(range.find('-') + 1));
    if (!first || !last || *first > *last)
      return fail("\"{}\" is no core or range: write a list like 0,2-4", range);
    for (int core = *first; core <= *last; ++core) {
      if (!std::ranges::binary_search(allowed, core)) return fail("this process may not use core {}", core);
      cores.push_back(core);
    }
  }
  return cores;
}

void pin_this_thread(const Cores& cores) {
  pin_thread(0, cores);
}

ProcessFamily::ProcessFamily(std::vector<pid_t> roots) : members_(std::move(roots)) {
  std::map<pid_t, std::vector<pid_t>> children;
  for (const pid_t pid : numbered_folders("/proc")) children[stat_field(pid, kParent)].push_back(pid);
  for (std::size_t i = 0; i < members_.size(); ++i) {
    std::ranges::copy(children[members_[i]], std::back_inserter(members_));
  }
}

void ProcessFamily::pin(const Cores& cores) const {
  for (const pid_t pid : members_) {
    for (const pid_t thread : numbered_folders(fmt::format("/proc/{}/task", pid))) pin_thread(thread, cores);
  }
}

CpuTime ProcessFamily::cpu_time() const {
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  CpuTime time;
  for (const pid_t pid : members_) {
    time.user += tick * stat_field(pid, kUserTicks);
    time.kernel += tick * stat_field(pid, kKernelTicks);
  }
  return time;
}

std::uint64_t ProcessFamily::memory_bytes() const {
  std::uint64_t bytes = 0;
  for (const pid_t pid : members_) {
    std::ifstream file(fmt::format("/proc/{}/smaps_rollup", pid));
    std::uint64_t kibibytes = 0;
    for (std::string word; file >> word;) {
      if (word == "Pss:" && file >> kibibytes) bytes += kibibytes << 10;
    }
  }
  return bytes;
}

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(number, [](int) { interrupted = 1; });
  }
}

Result<> rest(Duration span) {
  constexpr Duration kStep = 100ms;
  for (; span > 0s && interrupted == 0; span -= kStep) std::this_thread::sleep_for(std::min(span, kStep));
  if (interrupted != 0) return fail("interrupted");
  return {};
}

}  // namespace tidewave::bench
