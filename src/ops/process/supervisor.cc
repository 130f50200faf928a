#include "ops/process/supervisor.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/log_file.h"
#include "ops/progress.h"
#include "ops/setup/init.h"
#include "ops/setup/provision.h"

namespace tidewave::ops {
namespace {

constexpr Duration kStartPhase = 10s;

// As `replace-origin` writes it. An edit by hand waits for `restart`, or all origins might stop at once.
bool is_successor(const config::NodeConfig& before, const config::NodeConfig& after) {
  return before.data_dir != after.data_dir &&
         (before.public_key != after.public_key || (!before.public_key && before.port != after.port));
}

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
    : cluster_(std::move(cluster)), host_(std::move(host)) {
  for (const config::NodeConfig& node : cluster_.nodes) first_nodes_.insert(node.name);
}

Supervisor::~Supervisor() {
  const auto deadline = Clock::now() + kStopGrace;
  signal_all(SIGTERM);
  for (auto& [name, child] : children_)
    child.stop(std::chrono::duration_cast<Duration>(deadline - Clock::now()));
}

void Supervisor::signal_all(int number) {
  for (auto& [name, child] : children_) child.signal(number);
}

std::vector<Supervisor::Failure> Supervisor::poll() {
  follow_file();
  end_leavers();
  std::vector<Failure> failures;
  for (const config::NodeConfig& node : cluster_.nodes) {
    if (node.host != host_ || leavers_.contains(node.name)) continue;
    if (auto failure = keep_running(node, children_[node.name])) failures.push_back(std::move(*failure));
  }
  return failures;
}

void Supervisor::follow_file() {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(cluster_.file, error);
  if (error || std::exchange(file_time_, time) == time) return;
  auto loaded = config::load(cluster_.file);
  // Where all nodes are on one machine, another `host` can only be another name for it.
  const auto host = loaded.and_then([&](const config::Cluster& next) {
    return spans_machines(next) ? Result<std::string>(host_) : local_host(next);
  });
  if (!host) return warn("Keeping to the nodes that were listed before: {}", host.error().message);
  note_leavers(*loaded, *host);
  host_ = *host;
  cluster_ = std::move(*loaded);
}

void Supervisor::note_leavers(const config::Cluster& next, const std::string& next_host) {
  for (const config::NodeConfig& node : cluster_.nodes) {
    if (node.host != host_) continue;
    const auto after = next.find(node.name);
    if (!after || (*after)->host != next_host)
      leavers_.try_emplace(node.name, Leaver{node, Clock::now() + kLeaveGrace});
    else if (is_successor(node, **after))
      leavers_.try_emplace(node.name, Leaver{node, Clock::now()});
  }
  for (const config::NodeConfig& node : next.nodes) {
    const auto leaver = leavers_.find(node.name);
    if (node.host != next_host || leaver == leavers_.end() || leaver->second.told) continue;
    // It has been put back, or else a new node is waiting for its name.
    if (leaver->second.was == node)
      leavers_.erase(leaver);
    else
      leaver->second.end_at = Clock::now();
  }
}

void Supervisor::end_leavers() {
  for (auto next = leavers_.begin(); next != leavers_.end();) {
    auto& [name, leaver] = *next;
    NodeProcess& child = children_[name];
    child.reap();
    if (Clock::now() >= leaver.end_at && !std::exchange(leaver.told, true)) {
      if (child.pid()) say("Ending {}, as cluster.toml no longer has it on this machine as it was.", name);
      child.remove();
      child.signal(SIGCONT);
    }
    if (Clock::now() >= leaver.end_at + kStopGrace) child.kill();
    if (child.pid()) {
      ++next;
    } else {
      children_.erase(name);
      first_nodes_.erase(name);
      next = leavers_.erase(next);
    }
  }
}

bool Supervisor::is_first_start(const config::NodeConfig& node) const {
  return first_nodes_.contains(node.name) && Clock::now() < began_ + kStartPhase;
}

// The operator can mend or replace one origin while the machine's other nodes run.
bool Supervisor::can_go_on_without(const config::NodeConfig& node) {
  if (node.role != config::Role::kOrigin || children_.size() == 1) return false;
  if (failed_origin_.empty()) failed_origin_ = node.name;
  return failed_origin_ == node.name;
}

std::optional<Supervisor::Failure> Supervisor::keep_running(const config::NodeConfig& node,
                                                            NodeProcess& child) {
  const auto log = log_folder() / (node.name + ".log");
  if (const auto status = child.reap()) {
    if (*status != 1)
      return Failure{fmt::format("{} died with status {}; see {}", node.name, *status, log.string())};
    return Failure{fmt::format("{} failed. Its log ends:\n{}", node.name, last_line(log)),
                   child.starts() == 1 && is_first_start(node) && !can_go_on_without(node)};
  }
  child.follow(node);
  if (!child.is_due(node)) return {};
  const Result<> started = child.start(
      node, Process::Options{.command = node_command(cluster_, node),
                             .log = log,
                             .environment = {fmt::format("{}={}", kLogFileVariable, log.string())}});
  if (!started) return Failure{started.error().message, is_first_start(node)};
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
