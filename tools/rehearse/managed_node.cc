#include "rehearse/managed_node.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "config/files.h"

namespace tidewave::rehearse {
namespace {

Result<std::shared_ptr<shim::Controls>> map_controls(const std::filesystem::path& path) {
  constexpr std::size_t kSize = sizeof(shim::Controls);
  if (const Result<> written = config::write_file(path, std::string(kSize, '\0')); !written)
    return fail(written.error());
  const int file = open(path.c_str(), O_RDWR | O_CLOEXEC);
  void* mapped = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  if (mapped == MAP_FAILED) return fail("cannot map {}: {}", path.string(), std::strerror(errno));
  return std::shared_ptr<shim::Controls>(static_cast<shim::Controls*>(mapped),
                                         [](void* at) { munmap(at, kSize); });
}

}  // namespace

ManagedNode::ManagedNode(const Run& run, const Servers& servers, config::NodeConfig config)
    : run_(run),
      servers_(servers),
      config_(config),
      log_(run.results / "logs" / (config.name + ".log")),
      entry_(std::move(config)) {
  std::error_code ignored;
  std::filesystem::remove(log_, ignored);
}

Result<> ManagedNode::preload(const std::filesystem::path& shim) {
  if (controls_) return {};
  const std::filesystem::path path = shim.parent_path() / (config_.name + ".controls");
  environment_ = {"LD_PRELOAD=" + shim.string(), fmt::format("{}={}", shim::kControlsVariable, path.string()),
                  // AddressSanitizer otherwise insists on being the first library.
                  "ASAN_OPTIONS=verify_asan_link_order=0"};
  return map_controls(path).map([&](auto mapped) { controls_ = std::move(mapped); });
}

Result<> ManagedNode::reconfigure(config::Cluster cluster) {
  cluster.file = cluster.resolve(config_.name + ".toml");
  const std::lock_guard lock(mutex_);
  own_cluster_ = std::move(cluster);
  return config::save(*own_cluster_).map([&] { process_.signal(SIGHUP); });
}

void ManagedNode::kill() {
  const std::lock_guard lock(mutex_);
  killed_ = true;
  process_.kill();
}

void ManagedNode::revive() {
  const std::lock_guard lock(mutex_);
  killed_ = false;
}

void ManagedNode::signal(int number) {
  const std::lock_guard lock(mutex_);
  process_.signal(number);
}

void ManagedNode::pin(const cpu_set_t& cores) {
  const std::lock_guard lock(mutex_);
  if (const auto pid = process_.pid()) sched_setaffinity(*pid, sizeof cores, &cores);
}

void ManagedNode::follow(const config::Cluster& cluster) {
  const std::lock_guard lock(mutex_);
  if (const auto found = cluster.find(config_.name)) {
    entry_ = **found;
    return;
  }
  if (entry_) process_.remove();
  entry_.reset();
}

config::NodeConfig ManagedNode::entry() const {
  const std::lock_guard lock(mutex_);
  return entry_.value_or(config_);
}

bool ManagedNode::wanted() const {
  const std::lock_guard lock(mutex_);
  return entry_ && !killed_ && !process_.was_ordered_to_stop(*entry_);
}

Duration ManagedNode::cpu_time() const {
  const std::lock_guard lock(mutex_);
  clockid_t clock{};
  timespec used{};
  if (const auto pid = process_.pid(); pid && clock_getcpuclockid(*pid, &clock) == 0)
    clock_gettime(clock, &used);
  return from_seconds(used.tv_sec + used.tv_nsec * 1e-9);
}

double ManagedNode::resident_bytes() const {
  const std::lock_guard lock(mutex_);
  double all_pages = 0;
  double resident_pages = 0;
  if (const auto pid = process_.pid())
    std::ifstream(fmt::format("/proc/{}/statm", *pid)) >> all_pages >> resident_pages;
  return resident_pages * getpagesize();
}

Result<bool> ManagedNode::supervise() {
  const std::lock_guard lock(mutex_);
  if (const auto status = process_.reap())
    return fail("{} ended by itself with status {}; see {}", config_.name, *status, log_.string());
  if (!entry_ || killed_ || !process_.is_due(*entry_)) return false;
  return process_.start(*entry_, process_options()).map([] { return true; });
}

Result<ops::Process::Options> ManagedNode::process_options() const {
  auto command = servers_.prepare(own_cluster_ ? *own_cluster_ : run_.cluster, config_);
  if (!command) return fail(command.error());
  if (const int limit = run_.scenario.edge_descriptors; limit > 0 && config_.role == config::Role::kEdge) {
    command->insert(command->begin(), {"prlimit", fmt::format("--nofile={}", limit)});
  }
  return ops::Process::Options{.command = *command, .log = log_, .environment = environment_};
}

}  // namespace tidewave::rehearse
