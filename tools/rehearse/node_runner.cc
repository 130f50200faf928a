#include "rehearse/node_runner.h"

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>
#include <thread>

#include "config/files.h"
#include "config/secrets.h"
#include "net/direct/fallback.h"
#include "net/io/descriptor_limit.h"
#include "rehearse/assets.h"
#include "rehearse/step_runner.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;
using config::Role;

constexpr Duration kSuperviseEvery = 25ms;
// Origins that return at the very end get the guard's time, and a little more, to be whole.
constexpr Duration kRepairTime = 33s;
constexpr std::size_t kAskedAtOnce = 8;
constexpr std::size_t kErrorsKept = 20;

}  // namespace

NodeRunner::NodeRunner(const Run& run, std::string host, std::optional<Shaper> shaper)
    : run_(run),
      host_(std::move(host)),
      servers_(run.software == Software::kTidewave ? tidewave_servers(run) : peer_servers(run)),
      shaper_(shaper) {}

Result<> NodeRunner::open(Duration limit) {
  const WallTime deadline = wall_time() + limit;
  if (run_.scenario.path && !shaper_)
    return fail("[path] can be had only in a rehearsal that makes its own cluster");
  if (auto aimed =
          find_step_nodes(run_).map([&](auto nodes_by_step) { nodes_by_step_ = std::move(nodes_by_step); });
      !aimed)
    return aimed;
  for (std::size_t place = 0; place < run_.cluster.nodes.size(); ++place) {
    const config::NodeConfig& node = run_.cluster.nodes[place];
    if (node.host == host_) by_place_[place] = &nodes_.emplace_back(run_, *servers_, node);
  }
  if (Result<> readable = check_counts_readable(); !readable) return readable;
  net::raise_descriptor_limit();

  if (Result<> rigged = rig_regions(); !rigged) return rigged;
  Shaper::Links capped;
  for (std::size_t index = 0; index < nodes_by_step_.size(); ++index) {
    const Step& step = run_.scenario.steps[index];
    if (Result<> rigged = rig(step, nodes_by_step_[index]); !rigged) return rigged;
    if (step.action != Action::kCap) continue;
    for (const std::size_t place : nodes_by_step_[index].on) {
      auto& addresses = capped[capped_link(run_, step, nodes_by_step_[index], run_.cluster.nodes[place])];
      if (step.direction == Direction::kIn) addresses.push_back(Relay::source_address(place));
    }
  }
  if (!capped.empty()) {
    if (!shaper_) return fail("a cap can be had only in a rehearsal that makes its own cluster");
    if (Result<> attached = shaper_->attach(capped); !attached) return attached;
  }

  Result<> ready;
  // A few at a time, as each question may be a TLS handshake with a machine that is busy starting.
  std::vector<const config::NodeConfig*> unready = configs();
  supervise_until([&] {
    ready = record_.errors.empty() ? Result<>() : fail("{}", record_.errors.front());
    while (ready && !unready.empty()) {
      const auto some = std::span(unready).last(std::min(unready.size(), kAskedAtOnce));
      ready = servers_->all_ready(some);
      if (ready) unready.resize(unready.size() - some.size());
    }
    return ready || !record_.errors.empty() || wall_time() > deadline;
  });
  record_ = {};
  for (const ManagedNode& node : nodes_) {
    if (ready) ready = net::direct::check_no_fallback(config::read_file(node.log()).value_or(""));
  }
  return run_abandoned() ? interrupted() : ready;
}

Result<> NodeRunner::check_counts_readable() const {
  const bool has_origin = std::ranges::count(configs(), Role::kOrigin, &config::NodeConfig::role) > 0;
  if (!has_origin) return {};
  return config::read_secret(run_.cluster, config::secret::kAdminToken)
      .map([](const std::string&) {})
      .map_error([](const Error& error) {
        return Error{"counting an origin's fetches needs the admin token: " + error.message};
      });
}

// Gives the nodes what they need from their start for the step to be possible.
Result<> NodeRunner::rig(const Step& step, const StepNodes& step_nodes) {
  Result<> rigged;
  for (const std::size_t place : step_nodes.on) {
    if (!by_place_.contains(place)) continue;
    if (step.action == Action::kFillDisk || step.action == Action::kSlowSyncs ||
        step.action == Action::kShiftClock) {
      rigged = rigged.and_then([&] { return rig_shim(place); });
    }
    if (step.action == Action::kForgetShields) {
      rigged = rigged.and_then([&] { return by_place_[place]->reconfigure(run_.cluster); });
    }
    if (step.action == Action::kCap && step.direction == Direction::kIn)
      rigged = rigged.and_then([&] { return rig_uplink(place); });
    for (const std::size_t other : step_nodes.with) {
      rigged = rigged.and_then([&] { return rig_detour(place, other); }).and_then([&] {
        return rig_detour(other, place);
      });
    }
  }
  return rigged;
}

// Several machines have their own distances.
Result<> NodeRunner::rig_regions() {
  if (run_.scenario.regions == 1 || run_.hosts().size() > 1) return {};
  const auto region_of = [&](std::size_t place) { return run_.cluster.region_of(run_.cluster.nodes[place]); };
  std::map<std::string, LinkFault> outbound;
  for (const std::size_t caller : std::views::keys(by_place_)) {
    LinkFault& fault = outbound[std::string(region_of(caller))];
    fault.delay = run_.scenario.region_round_trip / 2;
    fault.senders.insert(caller);
    for (const std::size_t callee : std::views::keys(by_place_)) {
      if (region_of(callee) == region_of(caller)) continue;
      fault.receivers.insert(callee);
      if (Result<> rigged = rig_detour(caller, callee); !rigged) return rigged;
    }
  }
  for (auto& [region, fault] : outbound) distances_.push_back(relay_.impose(std::move(fault)));
  return {};
}

Result<> NodeRunner::rig_shim(std::size_t node) {
  const fs::path shim = run_.cluster.resolve("shim") / "shim.so";
  if (!shim_written_) {
    if (Result<> written = config::write_file(shim, asset("shim.so")); !written) return written;
    shim_written_ = true;
  }
  return by_place_.at(node)->preload(shim);
}

// The edge calls the shields from an address of its own, by which the kernel knows their replies.
Result<> NodeRunner::rig_uplink(std::size_t edge) {
  return rig_shim(edge).map([&] {
    shim::Controls& controls = by_place_[edge]->controls();
    controls.source_address = Relay::source_address(edge);
    for (const config::NodeConfig* shield : run_.cluster.with_role(Role::kShield)) {
      if (controls.detours[shield->port] == 0) controls.detours[shield->port] = shield->port;
    }
  });
}

Result<> NodeRunner::rig_detour(std::size_t caller, std::size_t callee) {
  const config::NodeConfig& node = run_.cluster.nodes[callee];
  const bool ours = run_.software == Software::kTidewave;
  const bool neighbours = ours && node.peer_port != 0 && node.site == run_.cluster.nodes[caller].site;
  if ((faces_viewers(node.role) && !neighbours) || caller == callee) return {};
  const std::uint16_t port = ours && node.role != Role::kShield ? node.peer_port : node.port;
  if (!relay_ports_.contains(callee)) relay_ports_[callee] = relay_.open(callee, port);
  return rig_shim(caller).map([&] {
    shim::Controls& controls = by_place_[caller]->controls();
    controls.source_address = Relay::source_address(caller);
    controls.detours[port] = relay_ports_[callee];
  });
}

Result<> NodeRunner::play() {
  for (const ManagedNode& node : nodes_) {
    if (node.config().role == Role::kOrigin) watches_.try_emplace(&node, run_, *servers_, node);
  }
  std::atomic<std::size_t> performing = 0;
  std::vector<std::jthread> step_runners;
  std::shared_future<std::vector<ManagedNode*>> previous;
  for (std::size_t index = 0; index < nodes_by_step_.size(); ++index) {
    StepRunner step_runner(*this, index, previous);
    previous = step_runner.chosen();
    ++performing;
    step_runners.emplace_back([&performing, step_runner = std::move(step_runner)]() mutable {
      step_runner.carry_out();
      --performing;
    });
  }

  for (Duration second{}; second <= run_.scenario.length; second += 1s) {
    supervise_until([&] { return run_.now() >= second; });
    measure_usage();
  }
  const auto repaired = [&](const auto& watch) { return watch.second.whole() || !watch.first->wanted(); };
  // A power cut would take the record with it, so that is saved at once.
  supervise_until([&] {
    const bool waited = run_.software != Software::kTidewave || run_.scenario.power_cut_after ||
                        run_.now() > run_.scenario.length + kRepairTime;
    return performing == 0 && (waited || std::ranges::all_of(watches_, repaired));
  });
  step_runners.clear();
  if (run_abandoned()) return interrupted();

  for (auto& watch : watches_) record_.origins.push_back(watch.second.finish());
  watches_.clear();
  record_.counters = servers_->counters(configs());
  return save(run_, host_, record_);
}

void NodeRunner::empty_caches() {
  const std::optional<Period> cut = run_.scenario.power_cut();
  if (cut) supervise_until([&] { return run_.now() >= cut->from; });
  std::vector<ManagedNode*> stopped;
  for (ManagedNode& node : nodes_) {
    if ((cut || node.config().role != Role::kOrigin) && node.wanted()) stopped.push_back(&node);
  }
  for (ManagedNode* node : stopped) node->signal(SIGSTOP);
  for (ManagedNode* node : stopped) node->kill();
  if (cut) run_.sleep_until(cut->until);
  for (ManagedNode* node : stopped) node->revive();
  supervise();
}

void NodeRunner::supervise_until(const std::function<bool()>& done) {
  for (supervise(); !run_abandoned() && !done(); supervise()) std::this_thread::sleep_for(kSuperviseEvery);
}

void NodeRunner::supervise() {
  follow_configuration();
  for (ManagedNode& node : nodes_) {
    const Result<bool> started = node.supervise();
    if (!started) note_error(started.error().message);
    if (!started.value_or(false)) continue;
    if (node.config().role == Role::kShield) ++record_.shield_returns;
    if (const auto watch = watches_.find(&node); watch != watches_.end()) watch->second.note_restart();
  }
}

// An operator's command may have added or removed nodes.
void NodeRunner::follow_configuration() {
  std::error_code ignored;
  const auto written = fs::last_write_time(run_.cluster.file, ignored);
  if (std::exchange(configuration_time_, written) == written) return;
  const Result<config::Cluster> cluster = config::load(run_.cluster.file);
  if (!cluster) return;
  for (ManagedNode& node : nodes_) node.follow(*cluster);
  for (const config::NodeConfig& node : cluster->nodes) {
    const auto same = [&](const ManagedNode& staged) { return staged.config().name == node.name; };
    if (node.host == host_ && std::ranges::none_of(nodes_, same)) nodes_.emplace_back(run_, *servers_, node);
  }
}

void NodeRunner::measure_usage() {
  // The peers' servers fork, and only the first process would be counted.
  if (run_.software != Software::kTidewave) return;
  const bool first = cpu_used_.empty();
  std::map<std::string, double> cores;
  for (ManagedNode& node : nodes_) {
    const std::string role(to_string(node.config().role));
    const Duration used = node.cpu_time();
    const Duration before = std::exchange(cpu_used_[&node], used);
    cores[role] += to_seconds(used < before ? used : used - before);
    record_.most_memory[role] = std::max(record_.most_memory[role], node.resident_bytes());
  }
  if (first) return;
  for (const auto& [role, used] : cores) record_.cores_by_second[role].push_back(used);
}

void NodeRunner::note_error(std::string what) {
  const std::lock_guard lock(record_mutex_);
  if (record_.errors.size() < kErrorsKept) record_.errors.push_back(std::move(what));
}

std::vector<const config::NodeConfig*> NodeRunner::configs() const {
  std::vector<const config::NodeConfig*> all;
  for (const ManagedNode& node : nodes_) all.push_back(&node.config());
  return all;
}

}  // namespace tidewave::rehearse
