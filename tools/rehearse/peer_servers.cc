#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/text.h"
#include "config/files.h"
#include "net/client/transport.h"
#include "net/io/loop.h"
#include "rehearse/assets.h"
#include "rehearse/servers.h"

namespace tidewave::rehearse {
namespace {

namespace fs = std::filesystem;
using config::NodeConfig;
using config::Role;

constexpr const char* kFetchLog = "fetches.log";

fs::path folder_of(const config::Cluster& cluster, const NodeConfig& node) {
  return cluster.resolve("peers") / node.name;
}

std::string configuration(std::string_view name, const config::Cluster& cluster, const NodeConfig& node) {
  std::string upstreams;
  std::string backends;
  std::string ring;
  for (const NodeConfig* parent :
       cluster.with_role(node.role == Role::kEdge ? Role::kShield : Role::kOrigin)) {
    const std::string id = boost::replace_all_copy(parent->name, "-", "_");
    upstreams += fmt::format("server {}:{};\n", parent->host, parent->port);
    backends += fmt::format("backend {} {{ .host = \"{}\"; .port = \"{}\"; .probe = alive; }}\n", id,
                            parent->host, parent->port);
    ring += fmt::format("ring.add_backend({});\n", id);
  }
  std::string text(asset(name));
  boost::replace_all(text, "{{LISTEN}}", fmt::format("{}:{}", node.host, node.port));
  boost::replace_all(text, "{{UPSTREAMS}}", upstreams);
  boost::replace_all(text, "{{BACKENDS}}", backends);
  boost::replace_all(text, "{{ADD_BACKENDS}}", ring);
  return text;
}

// One process, which can be paused and killed like a Tidewave node. The configurations ask for one worker.
std::vector<std::string> nginx_command(const fs::path& folder, const fs::path& file) {
  return {
      "/usr/sbin/nginx", "-p", folder, "-c", file, "-e", "stderr", "-g", "daemon off; master_process off;"};
}

std::vector<std::string> varnish_command(const fs::path& folder, const fs::path& file,
                                         const NodeConfig& node) {
  std::vector<std::string> command{"/usr/sbin/varnishd",
                                   "-j",
                                   "none",
                                   "-F",
                                   "-n",
                                   folder / "data",
                                   "-f",
                                   file,
                                   "-a",
                                   fmt::format("{}:{}", node.host, node.port),
                                   "-T",
                                   "none",
                                   "-s",
                                   "malloc,1g"};
  for (const char* parameter :
       {"thread_pools=1", "thread_pool_min=100", "thread_pool_max=500", "thread_queue_limit=2000",
        "timeout_idle=60", "listen_depth=4096", "vsl_space=1m"}) {
    command.insert(command.end(), {"-p", parameter});
  }
  return command;
}

class PeerServers final : public Servers {
 public:
  explicit PeerServers(const Run& run) : run_(run) {}

  Result<std::vector<std::string>> prepare(const config::Cluster& cluster,
                                           const NodeConfig& node) const override {
    const fs::path folder = folder_of(cluster, node);
    std::error_code error;
    fs::remove_all(folder, error);
    fs::create_directories(folder, error);
    if (node.role == Role::kOrigin) {
      fs::create_directories(cluster.resolve(node.data_dir), error);
      fs::create_directory_symlink(cluster.resolve(node.data_dir), folder / "data", error);
    }
    const bool varnish = run_.software == Software::kVarnish && node.role != Role::kOrigin;
    const fs::path name = varnish ? fmt::format("varnish-{}.vcl", to_string(node.role))
                                  : fmt::format("nginx-{}.conf", to_string(node.role));
    return config::write_file(folder / name, configuration(("bench/tree" / name).string(), cluster, node))
        .map([&] {
          return varnish ? varnish_command(folder, folder / name, node)
                         : nginx_command(folder, folder / name);
        });
  }

  Result<> all_ready(Nodes nodes) const override {
    net::Loop loop;
    net::PooledTransport transport(loop, "");
    for (const NodeConfig* node : nodes) {
      std::optional<bool> ready;
      const Handle call = transport.send({node->host, node->port}, {.target = "/healthz"},
                                         [&](const auto& reply) { ready = reply && reply->status == 200; });
      loop.run_until([&] { return ready.has_value(); }, 1s);
      if (ready != true) return fail("{} does not answer", node->name);
    }
    return {};
  }

  // These origins have no leader and do not repair each other.
  Result<OriginState> state(const NodeConfig& origin) const override {
    OriginState state;
    for (const auto& count : fetch_counts(origin).value_or(FetchCounts{})) state.fetches += count.second;
    return state;
  }

  Result<FetchCounts> fetch_counts(const NodeConfig& origin) const override {
    return config::read_file(folder_of(run_.cluster, origin) / kFetchLog).map([](std::string_view log) {
      FetchCounts counts;
      while (!log.empty()) {
        std::string_view line = take_until(log, '\n');
        if (take_prefix(line, "GET ")) ++counts[std::string(take_until(line, ' '))];
      }
      return counts;
    });
  }

  std::map<std::string, double> counters(Nodes /*nodes*/) const override { return {}; }

 private:
  const Run& run_;
};

}  // namespace

std::unique_ptr<Servers> peer_servers(const Run& run) {
  return std::make_unique<PeerServers>(run);
}

}  // namespace tidewave::rehearse
