#include "ops/control/local_reload.h"

#include <csignal>
#include <cstring>
#include <thread>

#include "base/admin_messages.h"
#include "config/folder.h"
#include "ops/control/admin_client.h"

namespace tidewave::ops {
namespace {

constexpr Duration kTimeout = 10s;

Result<NodeReport> local_report(config::Cluster cluster, const std::string& name) {
  const auto listed = cluster.find(name);
  if (!listed) return fail(listed.error());
  // The control port is no use here: this reload may be the one that replaces its certificate.
  config::NodeConfig node = **listed;
  node.control_port = 0;
  node.host = "127.0.0.1";
  cluster.mutual_tls = false;
  const config::NodeConfig* nodes[] = {&node};
  return AdminClient::open(cluster)
      .and_then([&](const auto& client) { return client->get(nodes, kStatusPath, kTimeout).front(); })
      .and_then(decode_report)
      .map_error([&](const Error& error) {
        return Error{fmt::format("{} does not answer on `admin_port` {}, which a reload cannot change: {}",
                                 name, node.admin_port, error.message)};
      });
}

}  // namespace

Result<> reload_by_signal(const std::filesystem::path& file, const std::string& name, pid_t pid) {
  const Result<config::Cluster> cluster = config::load(file);
  const auto before = cluster.and_then([&](const auto& loaded) { return local_report(loaded, name); });
  // Also for a file that is known to be bad, so that the node's status and alert show it.
  if (kill(pid, SIGHUP) != 0) return fail("cannot signal process {}: {}", pid, std::strerror(errno));
  if (!before) return fail(before.error());

  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
    const auto report = local_report(*cluster, name);
    if (!report) return fail(report.error());
    if (report->reloads == before->reloads) continue;
    if (report->reload_error.empty()) return {};
    return fail("{} keeps its older configuration: {}", name, report->reload_error);
  }
  return fail("{} did not reload within {} s of the signal to process {}", name, kTimeout / 1s, pid);
}

}  // namespace tidewave::ops
