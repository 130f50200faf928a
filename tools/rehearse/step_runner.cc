#include "rehearse/step_runner.h"

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include "config/files.h"
#include "config/secrets.h"
#include "rehearse/disk_faults.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;
using Kind = Target::Kind;

// As in the kernel's own CPU quotas.
constexpr Duration kQuotaPeriod = 100ms;
// A cap to a share is one of what the node sent in this time before: two rounds of segments.
constexpr Duration kMeasuredBeforeCap = 4s;
constexpr Duration kElectionTime = 2s;
// How long after the run a command may go on.
constexpr Duration kCommandOvertime = 60s;

fs::path backup_of(const ManagedNode& origin, std::size_t step) {
  return fmt::format("{}.before-step-{}", origin.data_dir().string(), step + 1);
}

}  // namespace

std::uint16_t capped_link(const Run& run, const Step& step, const StepNodes& step_nodes,
                          const config::NodeConfig& node) {
  if (step.direction == Direction::kIn) return run.cluster.nodes[step_nodes.on.front()].admin_port;
  if (node.role == config::Role::kEdge && run.scenario.tls) return node.tls_port;
  return run.software == Software::kTidewave ? node.role_port() : node.port;
}

StepRunner::StepRunner(NodeRunner& runner, std::size_t index, std::shared_future<Nodes> previous)
    : runner_(runner),
      run_(runner.run_),
      index_(index),
      step_(run_.scenario.steps[index]),
      step_nodes_(runner.nodes_by_step_[index]),
      previous_(std::move(previous)) {}

void StepRunner::carry_out() {
  const Result<> done = act();
  StepRecord record{.step = static_cast<std::uint32_t>(index_), .failure = done ? "" : done.error().message};
  for (const ManagedNode* node : nodes_) record.nodes.push_back(node->config().name);
  const std::lock_guard lock(runner_.record_mutex_);
  runner_.record_.steps.push_back(std::move(record));
}

Result<> StepRunner::act() {
  // These have work to do before they begin.
  if (step_.action == Action::kKill) return kill();
  if (step_.action == Action::kCap) return cap();
  if (step_.action == Action::kLimitCpu) return limit_cpu();
  begin();
  if (run_abandoned()) return {};
  switch (step_.action) {
    case Action::kFlap:
      return flap();
    case Action::kPause:
      signal_all(SIGSTOP);
      run_.sleep_until(step_.period.until);
      signal_all(SIGCONT);
      return {};
    case Action::kStutter:
      return stutter();
    case Action::kSpin:
      return spin();
    case Action::kRude:
      return be_rude();
    case Action::kFillDisk:
      return set_control(&shim::Controls::disk_full, true);
    case Action::kSlowSyncs:
      for (ManagedNode* node : nodes_) node->controls().share_of_prompt_syncs = 1 - step_.share;
      return set_control<std::int64_t>(&shim::Controls::sync_delay_us, step_.amount.count());
    case Action::kShiftClock:
      return set_control<std::int64_t>(&shim::Controls::wall_clock_offset_s, step_.amount / 1s);
    case Action::kFlipBytes:
      for (const ManagedNode* node : nodes_) flip_bytes(node->data_dir(), run_.scenario.seed + index_);
      return {};
    case Action::kForgetShields:
      return forget_shields();
    case Action::kDrop:
      return spoil_links({.drop = true});
    case Action::kDelay:
      return spoil_links({.delay = step_.amount});
    case Action::kTrickle:
      return spoil_links({.trickle = static_cast<std::uint64_t>(step_.bits_per_second / 8)});
    case Action::kCommand:
      return run_command();
    case Action::kEditConfig:
      return edit_configuration();
    default:
      return {};
  }
}

void StepRunner::begin() {
  const bool in_time = run_.sleep_until(step_.period.from);
  nodes_ = choose(step_.on.kind, step_nodes_.on);
  chosen_.set_value(nodes_);
  if (!in_time || (nodes_.empty() && step_.on.kind != Kind::kNone)) return;
  const std::string which =
      nodes_.size() == 1 ? nodes_[0]->config().name : fmt::format("{} nodes", nodes_.size());
  fmt::print("{:>5.0f} s  >> {}{}\n", to_seconds(run_.now()),
             nodes_.empty() ? step_.text : filled_in(step_.text, nodes_.front()->config()),
             nodes_.empty() ? "" : " (" + which + ")");
}

StepRunner::Nodes StepRunner::local(const NodeSet& places) const {
  Nodes nodes;
  for (const std::size_t place : places) {
    if (runner_.by_place_.contains(place)) nodes.push_back(runner_.by_place_.at(place));
  }
  return nodes;
}

StepRunner::Nodes StepRunner::choose(Kind kind, const NodeSet& candidates) const {
  if (kind == Kind::kSame) return previous_.get();
  if (kind == Kind::kLeader || kind == Kind::kFollower) return choose_origin(kind, candidates);
  return local(candidates);
}

StepRunner::Nodes StepRunner::choose_origin(Kind kind, const NodeSet& candidates) const {
  const Nodes origins = local(candidates);
  const bool all_here = origins.size() == candidates.size();
  // Where other machines have origins too, only the first answers count: a later one may be a successor's.
  const bool may_wait = all_here && run_.software == Software::kTidewave;
  Nodes followers;
  ManagedNode* leader = nullptr;
  do {
    followers.clear();
    for (ManagedNode* origin : origins) {
      const Result<OriginState> state = runner_.servers_->state(origin->entry());
      if (state && state->leads) leader = origin;
      if (state && !state->leads) followers.push_back(origin);
    }
  } while (leader == nullptr && may_wait && run_.now() < step_.period.from + kElectionTime &&
           run_.sleep_until(run_.now() + 50ms));

  if (kind == Kind::kLeader && leader != nullptr) return {leader};
  if (!all_here || followers.empty()) return {};
  return {kind == Kind::kLeader ? followers.front() : followers.back()};
}

bool StepRunner::await_end() const {
  return run_.sleep_until(step_.period.until) && step_.period.until < run_.scenario.length;
}

void StepRunner::kill_all() {
  for (const ManagedNode* node : nodes_) {
    if (const auto watch = runner_.watches_.find(node); watch != runner_.watches_.end())
      watch->second.read_counts();
  }
  // Stopped first, so that all die in the same instant.
  signal_all(SIGSTOP);
  for (ManagedNode* node : nodes_) node->kill();
}

void StepRunner::signal_all(int number) {
  for (ManagedNode* node : nodes_) node->signal(number);
}

Result<> StepRunner::kill() {
  if (step_.disk == DiskState::kOld &&
      run_.sleep_until(std::max(step_.period.from - step_.amount, Duration{}))) {
    for (const ManagedNode* origin : local(step_nodes_.on))
      copy_folder(origin->data_dir(), backup_of(*origin, index_));
  }
  begin();
  kill_all();
  for (const ManagedNode* node : nodes_) {
    if (step_.disk == DiskState::kEmpty) empty_folder(node->data_dir());
    if (step_.disk == DiskState::kOld) copy_folder(backup_of(*node, index_), node->data_dir());
    if (step_.disk == DiskState::kFlipped) flip_bytes(node->data_dir(), run_.scenario.seed + index_);
  }
  if (!await_end()) return {};
  for (ManagedNode* node : nodes_) node->revive();
  return {};
}

Result<> StepRunner::flap() {
  const Duration until = step_.period.until;
  for (Duration down = step_.period.from; down < until && run_.sleep_until(down); down += step_.amount) {
    kill_all();
    run_.sleep_until(std::min(down + step_.amount / 2, until));
    for (ManagedNode* node : nodes_) node->revive();
  }
  return {};
}

Result<> StepRunner::stutter() {
  const Duration until = step_.period.until;
  for (Duration stop = step_.period.from; stop < until && run_.sleep_until(stop); stop += 1s) {
    signal_all(SIGSTOP);
    run_.sleep_until(std::min<Duration>(stop + 900ms, until));
    signal_all(SIGCONT);
  }
  return {};
}

// Stops a node that has used its quota until the next period, as a control group would, but without
// privileges.
Result<> StepRunner::limit_cpu() {
  run_.sleep_until(step_.period.from - kMeasuredBeforeCap);
  std::map<ManagedNode*, Duration> allowed;
  for (ManagedNode* node : local(step_nodes_.on)) allowed[node] = node->cpu_time();
  begin();
  std::erase_if(allowed, [&](const auto& one) { return std::ranges::count(nodes_, one.first) == 0; });
  std::map<ManagedNode*, Duration> quotas;
  for (auto& [node, limit] : allowed) {
    const Duration before = std::exchange(limit, node->cpu_time());
    const double cores = step_.share_of_use ? to_seconds(limit - before) / to_seconds(kMeasuredBeforeCap) : 1;
    quotas[node] = from_seconds(step_.share * cores * to_seconds(kQuotaPeriod));
  }
  for (Duration period = step_.period.from; period < step_.period.until && !run_abandoned();
       period += kQuotaPeriod) {
    Nodes running;
    for (auto& [node, limit] : allowed) {
      limit = std::min(limit, node->cpu_time()) + quotas[node];
      if (node->cpu_time() < limit) running.push_back(node);
    }
    for (ManagedNode* node : running) node->signal(SIGCONT);
    while (run_.now() < period + kQuotaPeriod && run_.sleep_until(run_.now() + 1ms)) {
      std::erase_if(running, [&](ManagedNode* node) {
        const bool spent = node->cpu_time() >= allowed[node];
        if (spent) node->signal(SIGSTOP);
        return spent;
      });
    }
  }
  signal_all(SIGCONT);
  return {};
}

// Each node stays on its core afterwards.
Result<> StepRunner::spin() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<std::jthread> spinners;
  int core = 0;
  for (ManagedNode* node : nodes_) {
    do {
      core = (core + CPU_SETSIZE - 1) % CPU_SETSIZE;
    } while (!CPU_ISSET(core, &allowed));
    cpu_set_t one{};
    CPU_SET(core, &one);
    node->pin(one);
    for (std::size_t index = 0; index < step_.count; ++index) {
      spinners.emplace_back([one](const std::stop_token& stop) {
        sched_setaffinity(0, sizeof one, &one);
        while (!stop.stop_requested()) {
        }
      });
    }
  }
  run_.sleep_until(step_.period.until);
  return {};
}

Result<> StepRunner::be_rude() {
  const Scenario& scenario = run_.scenario;
  audience::RudePlan plan{.rudeness = step_.rudeness,
                          .clients = step_.count,
                          .bytes_per_second = static_cast<std::size_t>(
                              std::ceil(step_.bits_per_second / 8 * scenario.byte_scale)),
                          .master_path = fmt::format("/live/{}/master.m3u8", scenario.channels().front())};
  if (scenario.tls) plan.tls_authority = config::secret_path(run_.cluster, config::secret::kAuthority);
  for (const ManagedNode* node : nodes_) {
    const config::NodeConfig& edge = node->config();
    plan.edges.push_back({edge.host, scenario.tls ? edge.tls_port : edge.port});
  }
  return audience::run_rude_clients(plan,
                                    [this] { return run_.now() >= step_.period.until || run_abandoned(); });
}

template <class Value>
Result<> StepRunner::set_control(std::atomic<Value> shim::Controls::*control, Value value) {
  for (ManagedNode* node : nodes_) node->controls().*control = value;
  run_.sleep_until(step_.period.until);
  for (ManagedNode* node : nodes_) node->controls().*control = Value{};
  return {};
}

// Each node forgets a different few.
Result<> StepRunner::forget_shields() {
  std::mt19937_64 random(run_.scenario.seed + index_);
  const auto shields = run_.cluster.with_role(config::Role::kShield);
  const std::size_t count =
      std::min<std::size_t>(std::ceil(step_.share * shields.size()), shields.size() - 1);
  for (ManagedNode* node : nodes_) {
    std::vector<const config::NodeConfig*> forgotten;
    std::sample(shields.begin(), shields.end(), std::back_inserter(forgotten), count, random);
    config::Cluster view = run_.cluster;
    std::erase_if(view.nodes, [&](const config::NodeConfig& other) {
      return other.name != node->config().name &&
             std::ranges::count(forgotten, other.name, &config::NodeConfig::name) > 0;
    });
    if (Result<> told = node->reconfigure(std::move(view)); !told) return told;
  }
  if (!await_end()) return {};
  for (ManagedNode* node : nodes_) {
    if (Result<> told = node->reconfigure(run_.cluster); !told) return told;
  }
  return {};
}

Result<> StepRunner::cap() {
  const Shaper& shaper = *runner_.shaper_;
  run_.sleep_until(step_.period.from - kMeasuredBeforeCap);
  auto before = shaper.bytes_sent();
  begin();
  auto after = shaper.bytes_sent();
  if (!before || !after) return fail((before ? after : before).error());

  std::map<std::uint16_t, double> rates;
  for (const ManagedNode* node : nodes_) {
    const std::uint16_t port = capped_link(run_, step_, step_nodes_, node->config());
    const double used = ((*after)[port] - (*before)[port]) * 8 / to_seconds(kMeasuredBeforeCap);
    rates[port] = step_.share > 0 ? step_.share * used : step_.bits_per_second;
  }
  if (Result<> capped = shaper.cap(rates); !capped) return capped;
  run_.sleep_until(step_.period.until);
  for (auto& rate : rates) rate.second = 0;
  return shaper.cap(rates);
}

Result<> StepRunner::spoil_links(LinkFault fault) {
  const Nodes others = choose(step_.with.kind, step_nodes_.with);
  if (others.empty()) return fail("no node was what `with` asks for");
  for (const auto& [place, node] : runner_.by_place_) {
    if (std::ranges::count(nodes_, node) > 0) fault.receivers.insert(place);
    if (std::ranges::count(others, node) > 0) fault.senders.insert(place);
  }
  const auto inward = step_.direction == Direction::kOut ? nullptr : runner_.relay_.impose(fault);
  std::swap(fault.senders, fault.receivers);
  const auto outward = step_.direction == Direction::kIn ? nullptr : runner_.relay_.impose(fault);
  run_.sleep_until(step_.period.until);
  return {};
}

Result<> StepRunner::run_command() {
  std::vector<std::string> command{daemon_program()};
  for (const std::string& argument : step_.arguments)
    command.push_back(nodes_.empty() ? argument : filled_in(argument, nodes_.front()->config()));
  command.insert(command.end(), {"--config", run_.cluster.file});
  auto process = ops::Process::start({.command = command, .log = run_.results / "logs" / "commands.log"});
  if (!process) return fail(process.error());
  while (!process->exit_status() && run_.now() < run_.scenario.length + kCommandOvertime) {
    if (!run_.sleep_until(run_.now() + 50ms)) return {};
  }
  if (const int status = process->stop(); status != step_.exit_code) {
    runner_.note_error(fmt::format("{} gave exit code {}; see logs/commands.log", step_.text, status));
  }
  return {};
}

Result<> StepRunner::edit_configuration() {
  const fs::path& file = run_.cluster.file;
  return config::read_file(file).and_then([&](const std::string& original) {
    return config::write_file(file, original + "\n" + step_.appended + "\n").and_then([&] {
      run_.sleep_until(step_.period.until);
      return config::write_file(file, original);
    });
  });
}

}  // namespace tidewave::rehearse
