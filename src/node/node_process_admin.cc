// Answers the admin ports, and carries out the operator's orders.
#include <algorithm>

#include "base/program.h"
#include "config/check.h"
#include "config/schema.h"
#include "config/secrets.h"
#include "net/io/kept_listeners.h"
#include "net/io/socket.h"
#include "node/cache_memory.h"
#include "node/data_folder.h"
#include "node/installed_version.h"
#include "node/node_process.h"
#include "node/process_metrics.h"
#include "node/vitals.h"

namespace tidewave::node {
namespace {

const metrics::GaugeDef kReady{"tidewave_ready", "1 while /readyz answers 200, else 0."};
const metrics::GaugeDef kReloadFailed{
    "tidewave_reload_failed", "1 if the last reload failed, so that an older configuration is in force."};

// Tries the addresses and ports that the running node, which has `fixed`, does not hold.
Result<> can_listen(const Setup& setup, const std::map<std::string, std::string>& fixed) {
  const auto settings = setup.settings<config::HostSettings>();
  for (const config::PortField& field : config::kPortFields) {
    const std::uint16_t port = setup.self.*field.member;
    if (port == 0) continue;
    const bool is_held = std::ranges::any_of(config::kPortFields, [&](const config::PortField& old) {
      return fixed.at(std::string(old.name)) == std::to_string(port);
    });
    const std::string& ip = field.name == "admin_port" ? settings.admin_listen : settings.listen;
    if (const auto probe = net::Socket::listen({ip, is_held ? std::uint16_t{0} : port}, false); !probe)
      return fail(probe.error());
  }
  return {};
}

}  // namespace

bool NodeProcess::is_signed(std::string_view encoded_order, std::string_view token) const {
  return admin_key_.verifies(order_message(identity_.name, encoded_order), token);
}

Result<> NodeProcess::ready() {
  return stopping_ ? fail("stopping")
                   : service_->node().ready().and_then([this] { return editions_.ready(); });
}

std::string NodeProcess::metrics_text() {
  service_->collect_metrics();
  collect_process_metrics(metrics_);
  https_.collect_metrics(metrics_);
  metrics_.gauge(kReady).Set(ready() ? 1 : 0);
  metrics_.gauge(kReloadFailed).Set(last_reload_ ? 0 : 1);
  return metrics_.text();
}

NodeReport NodeProcess::report() {
  NodeReport report = identity_;
  report.ticket = orders_.issue_ticket(loop_.now());
  if (const auto is_ready = ready(); !is_ready) report.waiting_for = is_ready.error().message;
  // A new cluster writes no entry until it has to, and its first one has this program's level.
  const bool is_new = report.waiting_for.empty() && service_->state().position() == 0;
  report.level = is_new ? kLevel : service_->state().level();
  report.newest_level = kLevel;
  report.status = service_->node().status();
  report.status.figures["wall_clock_seconds"] = to_seconds(loop_.wall_time().time_since_epoch());
  report.status.figures["uptime_seconds"] = to_seconds(loop_.now() - started_at_);
  if (links_) links_->add_problems(report.status);
  https_.add_to(report, loop_.wall_time());
  if (!last_reload_)
    report.status.problems.push_back(
        {.text = "runs on an older configuration: " + last_reload_.error().message});
  if (!report.needs_restart.empty())
    report.status.problems.push_back({.text = "needs `tidewave restart` to take up " + report.needs_restart});
  if (joined_ && joined_->has_withdrawn_certificate(service_->state()))
    report.status.problems.push_back(
        {.text = "has an HTTPS certificate that was replaced; run `tidewave apply`"});
  editions_.add_to(report);
  return report;
}

const timeline::State* NodeProcess::origins_state() {
  return role_ == Role::kOrigin ? &service_->state() : nullptr;
}

void NodeProcess::obey(const Command& command, Node::CommandDone done) {
  if (command.name == "reload") {
    const auto revision = command.arguments.find("revision");
    return reload(std::move(done), revision == command.arguments.end() ? "" : revision->second);
  }
  if (command.name == "check-reload") return check_reload(command, std::move(done));
  if (command.name == "try-shields") return try_shields(command, std::move(done));
  if (command.name != "stop" && command.name != "restart")
    return service_->node().command(command, std::move(done));
  const Instant deadline = loop_.now() + command.time_left;
  if (!command.arguments.contains("version")) return end_if_able(command, deadline, done);
  loop_.offload(Scheduler::Lane::kDisk, [this, program = command_.front(), command, deadline,
                                         done = std::move(done)]() mutable {
    return [this, installed = installed_version(program), command, deadline, done = std::move(done)] {
      const std::string& wanted = command.arguments.at("version");
      if (protocol_version(installed.value_or(wanted)) == protocol_version(wanted))
        return end_if_able(command, deadline, done);
      done(fail("its machine has version {} installed, and not {}", installed.value_or(""), wanted));
    };
  });
}

void NodeProcess::end_if_able(const Command& command, Instant deadline, const Node::CommandDone& done) {
  if (const auto meant = command.arguments.find("incarnation");
      meant != command.arguments.end() && meant->second != identity_.incarnation)
    return done(fail("the order is for an earlier process of this node"));
  if (command.name != "restart") return end_process(command, done);
  load_file(Purpose::kRestart, std::nullopt, [this, command, done, deadline](Result<config::Cluster> loaded) {
    if (loop_.now() > deadline) return done(fail("its disk answered too late"));
    const auto able = with_setup(loaded, std::bind_front(&NodeProcess::can_start_again, this));
    able ? end_process(command, done) : done(fail(able.error()));
  });
}

void NodeProcess::end_process(const Command& command, const Node::CommandDone& done) {
  done(identity_.incarnation);
  if (stopping_) return;
  stop();
  restarting_ = command.name == "restart";
  if (restarting_ && command.arguments.contains("keep-ports")) net::keep_listeners();
}

// The arguments' names are those of the shields.
void NodeProcess::try_shields(const Command& command, Node::CommandDone done) {
  std::vector<Address> shields;
  const Fleet fleet = cluster_.fleet();
  for (const Member& shield : fleet.shields) {
    if (command.arguments.contains(shield.name)) shields.push_back(shield.address);
  }
  if (!shields.empty())
    std::swap(shields.front(), shields[std::hash<std::string>()(identity_.name) % shields.size()]);
  shield_trials_.run(*links_, shields, command.time_left * 2 / 3,
                     [done = std::move(done)](bool reached) { done(reached ? "reached" : "unreached"); });
}

// A node that could not do its job after a restart must not stop.
Result<> NodeProcess::can_start_again(const Setup& setup) {
  if (auto same = is_same_cluster(setup); !same) return same;
  if (auto bound = can_listen(setup, fixed_); !bound) return bound;
  if (role_ == Role::kOrigin && setup.self.data_dir != fixed_.at("data_dir")) {
    if (auto usable = can_change_folder(loop_, setup, setup.cluster.resolve(fixed_.at("data_dir"))); !usable)
      return usable;
  }
  if (auto called = config::check_listen_addresses(setup.cluster, {&setup.self}); !called) return called;
  if (auto fits = fits_in_memory(setup.cluster, setup.self, Allotment::read().memory); !fits) return fits;
  return (joined_ ? joined_->can_start_again() : config::check_secrets(setup.cluster)).and_then([&] {
    return https_.check_replacement(setup, loop_.wall_time());
  });
}

}  // namespace tidewave::node
