// Wires a Router to its process: a thread and a pair of viewers' ports for each loop.
#include <deque>
#include <thread>

#include "node/public_calls.h"
#include "node/viewer_ports.h"
#include "router/router.h"

namespace tidewave::node {
namespace {

// A browser would keep its connection for minutes, and never use it again.
constexpr std::size_t kManyConnections = 4096;
// For newcomers who are waiting when the process is told to stop.
constexpr Duration kLongestRouterFarewell = 1s;
constexpr Duration kFarewellPoll = 10ms;

class RouterService final : public Service {
 public:
  RouterService(Host& host, std::size_t loops)
      : other_loops_(loops - 1), loops_{&host.loop()}, to_edges_(host.loop()) {
    for (net::Loop& loop : other_loops_) loops_.push_back(&loop);
  }

  ~RouterService() override {
    for (net::Loop& loop : other_loops_) loop.stop();
    threads_.clear();
  }

  Result<> start(Host& host, const Setup& setup, edge::Configuration configuration) {
    configuration_ = configuration;
    router_ = std::make_unique<router::Router>(std::vector<Scheduler*>(loops_.begin(), loops_.end()),
                                               host.transport(), to_edges_.network(), setup.cluster.fleet(),
                                               std::move(configuration), host.metrics(),
                                               [&host] { return host.awaits_settings(); });
    if (Result<> listening = listen(setup, setup.self.port); !listening) return listening;
    if (setup.self.tls_port != 0) {
      auto tls = net::TlsServer::load(tls_options(setup));
      if (!tls) return fail(tls.error());
      tls_ = std::move(*tls);
      if (Result<> listening = listen(setup, setup.self.tls_port); !listening) return listening;
    }
    for (net::Loop& loop : other_loops_) threads_.emplace_back([&loop] { loop.run(); });
    return {};
  }

  Node& node() override { return *router_; }
  void collect_metrics() override { router_->collect_metrics(); }

  Result<> reload(const Setup& setup) override {
    return reread_configuration(setup, tls_.get()).map([&](edge::Configuration configuration) {
      router_->reconfigure(setup.cluster.fleet(), configuration_ = std::move(configuration));
    });
  }

  Result<> check(const Setup& setup) const override { return check_configuration(setup); }

  void change_fleet(const Setup& setup) override {
    configuration_.directory = std::make_shared<const overload::Directory>(setup.cluster.directory());
    router_->reconfigure(setup.cluster.fleet(), configuration_);
  }

  void take_rules(const Setup& setup) override {
    take_viewers_rules(setup, configuration_);
    change_fleet(setup);
  }

  const timeline::State& state() override { return router_->state(); }

  void stop(std::function<void()> done) override {
    const auto busy = std::make_shared<std::size_t>(servers_.size());
    const auto finished = [this, busy, done = std::move(done)] {
      loops_.front()->post([busy, done] {
        if (--*busy == 0) done();
      });
    };
    farewells_.resize(servers_.size());
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      loop_of(index).post([this, index, finished] {
        servers_[index]->close_port(net::Unanswered::kFinish);
        await_farewell(index, loop_of(index).now() + kLongestRouterFarewell, finished);
      });
    }
  }

 private:
  net::Loop& loop_of(std::size_t server) const { return *loops_[server % loops_.size()]; }

  void await_farewell(std::size_t server, Instant deadline, const std::function<void()>& finished) {
    farewells_[server] = loop_of(server).after(kFarewellPoll, [this, server, deadline, finished] {
      const bool is_over = servers_[server]->stats().connections == 0 || loop_of(server).now() >= deadline;
      is_over ? finished() : await_farewell(server, deadline, finished);
    });
  }

  // With TLS once that has been loaded.
  Result<> listen(const Setup& setup, std::uint16_t port) {
    net::ServerOptions options = viewer_port_options(setup, port, loops_.size(), tls_);
    options.limits.many_connections = kManyConnections;
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      auto server = net::Server::listen(*loops_[index], router_->worker(index), options);
      if (!server) return fail(server.error());
      servers_.push_back(std::move(*server));
    }
    return {};
  }

  edge::Configuration configuration_;
  std::deque<net::Loop> other_loops_;
  std::vector<net::Loop*> loops_;
  PublicCalls to_edges_;
  std::shared_ptr<net::TlsServer> tls_;
  std::unique_ptr<router::Router> router_;
  std::vector<std::unique_ptr<net::Server>> servers_;
  std::vector<Handle> farewells_;  // For each server, on its loop.
  std::vector<std::jthread> threads_;
};

}  // namespace

Started start_router(Host& host, const Setup& setup) {
  auto configuration = read_configuration(setup);
  if (!configuration) return fail(configuration.error());
  auto service = std::make_unique<RouterService>(host, loop_count(configuration->settings));
  if (const Result<> started = service->start(host, setup, std::move(*configuration)); !started)
    return fail(started.error());
  return service;
}

}  // namespace tidewave::node
