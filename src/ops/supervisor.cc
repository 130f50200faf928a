#include "ops/supervisor.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "ops/init.h"
#include "ops/provision.h"

namespace tidewave::ops {
namespace {

constexpr Duration kStopGrace = 5s;
constexpr Duration kStartPhase = 10s;

}  // namespace

std::string last_line(const std::filesystem::path& log) {
  constexpr std::streamoff kTail = 4096;
  std::ifstream in(log, std::ios::ate);
  in.seekg(std::max<std::streamoff>(0, in.tellg() - kTail));
  std::string last;
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

Supervisor::Supervisor(config::Cluster cluster, std::string host)
    : cluster_(std::move(cluster)), host_(std::move(host)) {}

Supervisor::~Supervisor() {
  const auto deadline = Clock::now() + kStopGrace;
  for (auto& [name, child] : children_) child.signal(SIGTERM);
  for (auto& [name, child] : children_)
    child.stop(std::chrono::duration_cast<Duration>(deadline - Clock::now()));
}

std::vector<Supervisor::Failure> Supervisor::poll() {
  follow_file();
  std::vector<Failure> failures;
  for (const config::NodeConfig& node : cluster_.nodes) {
    if (node.host != host_) continue;
    if (auto failure = keep_running(node, children_[node.name])) failures.push_back(std::move(*failure));
  }
  // A node that left the file runs on until it has drained and is told to stop.
  for (auto child = children_.begin(); child != children_.end();) {
    const bool has_left = !cluster_.find(child->first);
    if (has_left) child->second.reap();
    child = has_left && !child->second.pid() ? children_.erase(child) : std::next(child);
  }
  return failures;
}

void Supervisor::follow_file() {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(cluster_.file, error);
  if (error || std::exchange(file_time_, time) == time) return;
  if (auto loaded = config::load(cluster_.file)) cluster_ = std::move(*loaded);
}

std::optional<Supervisor::Failure> Supervisor::keep_running(const config::NodeConfig& node,
                                                            NodeProcess& child) {
  const auto log = log_folder() / (node.name + ".log");
  if (const auto status = child.reap()) {
    if (*status != 1)
      return Failure{fmt::format("{} died with status {}; see {}", node.name, *status, log.string())};
    return Failure{fmt::format("{} failed. Its log ends:\n{}", node.name, last_line(log)),
                   child.starts() == 1 && Clock::now() < began_ + kStartPhase};
  }
  if (!child.is_due(node)) return {};
  const Result<> started =
      child.start(node, Process::Options{.command = node_command(cluster_, node), .log = log});
  if (!started) return Failure{started.error().message, Clock::now() < began_ + kStartPhase};
  return {};
}

Result<std::string> local_host(const config::Cluster& cluster) {
  const auto count_on = [&](const std::string& host) {
    return std::ranges::count(cluster.nodes, host, &config::NodeConfig::host);
  };
  if (const auto host = folder_host(cluster)) {
    if (count_on(*host) > 0) return *host;
    return fail(R"({}: no [[node]] has host = "{}", for which this folder was written)",
                cluster.file.string(), *host);
  }
  const std::string& first = cluster.nodes.front().host;
  if (!spans_machines(cluster) && count_on(first) == std::ssize(cluster.nodes)) return first;
  return fail("{} spans machines; copy hosts/<host>/ to each, and use the cluster.toml in that",
              cluster.file.string());
}

}  // namespace tidewave::ops
