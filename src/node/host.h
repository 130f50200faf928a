// What a node's process is made of, whatever its role: the first loop, metrics, logs, signals, reloading, the
// admin ports, and links to other nodes. Each <role>_node.cc wires one tier to it.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "config/host_settings.h"
#include "config/settings.h"
#include "node/join/options.h"

namespace tidewave::net {
class Loop;
}  // namespace tidewave::net

namespace tidewave::timeline {
class State;
}

namespace tidewave::node {

struct EdgeBpf;

// The configuration, as one node sees it. Valid only during the call that receives it.
struct Setup {
  const config::Cluster& cluster;
  const config::NodeConfig& self;

  template <class Settings>
  Settings settings() const {
    return config::settings_of<Settings>(cluster, self);
  }
  // The address to listen on for one of this node's ports.
  Address listen_address(std::uint16_t port) const { return {settings<config::HostSettings>().listen, port}; }
};

// Outlives the role's Service. Belongs to the first loop.
class Host {
 public:
  virtual ~Host() = default;

  virtual net::Loop& loop() = 0;
  virtual metrics::Registry& metrics() = 0;
  // The one in force, with the edges that have joined. Empty until the role has started.
  virtual const config::Cluster& cluster() const = 0;
  // Calls other nodes with this node's credential, under mutual TLS if the cluster uses it.
  virtual Transport& transport() = 0;
  // Opens the port on which other nodes call this origin or shield, likewise. The handler must refuse a
  // request that has no `caller`.
  virtual Result<> serve_peers(http::Handler& handler) = 0;
  // Whether the role's timeline has access rules or keys that are not in force yet. They soon will be.
  virtual bool awaits_settings() = 0;
  // The process's limit, which has been raised as far as it goes.
  virtual std::uint64_t descriptor_limit() const = 0;
  // Only an edge has it.
  virtual const EdgeBpf& bpf() const = 0;
};

// One role, running. Called on the first loop, and destroyed after that has stopped.
class Service {
 public:
  virtual ~Service() = default;

  virtual Node& node() = 0;
  // Takes a new configuration: all of it, or on failure none. The node's name and ports are unchanged.
  virtual Result<> reload(const Setup& setup) = 0;
  // Fails if reload() would, and changes nothing.
  virtual Result<> check(const Setup& setup) const = 0;
  // Edges have joined or left, and all else is as it was. Reads no file.
  virtual void change_fleet(const Setup& setup) = 0;
  // The access rules have changed too (config/access_rules.h), and any keys that were sent. Reads no file.
  virtual void take_rules(const Setup& setup) { change_fleet(setup); }
  // There are newer access rules, which this program cannot read. Holds until it gets others.
  virtual void close_channels(const Setup& /*setup*/, const std::string& /*why*/) {}
  // The newest timeline that it has.
  virtual const timeline::State& state() = 0;
  // Whether its role's port is open.
  virtual bool is_listening() const { return true; }
  // Brings metrics up to date, just before they are read.
  virtual void collect_metrics() {}
  // On SIGINT or SIGTERM. The process ends when `done` is called, or on a second signal.
  virtual void stop(std::function<void()> done) { done(); }
};

using Started = Result<std::unique_ptr<Service>>;

// Called before the first loop runs, on its thread.
Started start_origin(Host& host, const Setup& setup);
Started start_shield(Host& host, const Setup& setup);
Started start_edge(Host& host, const Setup& setup);
Started start_router(Host& host, const Setup& setup);

// Runs one node until it is told to stop.
Result<> run(config::Role role, const std::filesystem::path& file, std::string_view name);
// Likewise one that gets its files with a token. An edge that joins by itself also ends, with an error, when
// the cluster no longer takes it.
Result<> run_joined(config::Role role, const JoinOptions& options, const std::string& name);

}  // namespace tidewave::node
