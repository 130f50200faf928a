#include "bench/contender.h"

#include "base/text.h"
#include "config/files.h"
#include "net/direct/fallback.h"

namespace tidewave::bench {
namespace {

constexpr std::size_t kLogQuoted = 1000;

}  // namespace

std::filesystem::path log_of(const Setup& setup) {
  return setup.folder / "output.log";
}

Result<> RunningEdge::start(const Setup& setup, std::vector<std::string> command) {
  const Cores ours = allowed_cores();
  pin_this_thread(setup.edge_cores);
  auto process = ops::Process::start(
      {.command = std::move(command), .log = log_of(setup), .environment = setup.contender.environment});
  pin_this_thread(ours);
  if (!process) return fail(process.error());
  processes.push_back(std::move(*process));
  return {};
}

Result<> RunningEdge::check_running(const Setup& setup) {
  for (auto* group : {&processes, &behind}) {
    for (ops::Process& process : *group) {
      const std::optional<int> status = process.exit_status();
      if (!status) continue;
      const std::string log = config::read_file(log_of(setup)).value_or("");
      return fail("a process ended with status {}:\n{}", *status,
                  trim(std::string_view(log).substr(log.size() - std::min(log.size(), kLogQuoted))));
    }
  }
  if (!setup.contender.direct) return {};
  return net::direct::check_no_fallback(config::read_file(log_of(setup)).value_or(""));
}

ProcessFamily RunningEdge::family() const {
  std::vector<pid_t> roots;
  roots.reserve(processes.size());
  for (const ops::Process& process : processes) roots.push_back(process.pid());
  return ProcessFamily(std::move(roots));
}

}  // namespace tidewave::bench
