// Wires an Edge to its process: a thread and a pair of viewers' ports for each loop.
#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "base/log.h"
#include "edge/edge.h"
#include "edge/serve/route.h"
#include "net/direct/fallback.h"
#include "net/direct/transport.h"
#include "net/io/card.h"
#include "node/cache_disk.h"
#include "node/edge_xdp.h"
#include "node/public_calls.h"
#include "node/session_log_file.h"
#include "node/site_tickets.h"
#include "node/viewer_ports.h"
#include "node/vitals.h"

namespace tidewave::node {
namespace {

const metrics::GaugeDef kConnections{"tidewave_edge_connections", "Open connections on the viewers' ports."};
const metrics::GaugeDef kDirectConnections{
    "tidewave_edge_direct_connections",
    "Open connections that the direct transport has taken over from the kernel."};
const metrics::CounterDef kBytesSent{"tidewave_edge_sent_bytes_total",
                                     "Bytes sent to viewers, before encryption."};
const metrics::CounterDef kMalformed{"tidewave_edge_malformed_requests_total",
                                     "Requests refused as malformed, oversized or cut short."};
const metrics::CounterDef kTimeouts{"tidewave_edge_timeouts_total",
                                    "Connections closed for being idle or too slow."};
const metrics::CounterDef kHandshakes{"tidewave_edge_tls_handshakes_total", "TLS handshakes completed."};
const metrics::CounterDef kResumed{"tidewave_edge_tls_resumed_total",
                                   "TLS handshakes that resumed a session."};
const metrics::CounterDef kFailedHandshakes{"tidewave_edge_tls_failed_total", "TLS handshakes that failed."};

constexpr Duration kMaintenancePeriod = 500ms;
// For replies that are under way when the process is told to stop.
constexpr Duration kLongestFarewell = 1s;

bool asks_for_master(std::string_view path) {
  return edge::parse_route(path).resource == edge::Resource::kMaster;
}

// The viewers' ports on one loop, to which it belongs.
class Listeners {
 public:
  Listeners(net::Loop& loop, metrics::Registry& registry) : loop_(loop), registry_(registry) { maintain(); }

  net::Loop& loop() const { return loop_; }

  Result<> listen(http::Handler& worker, net::ServerOptions options) {
    auto server = net::Server::listen(loop_, worker, std::move(options));
    if (!server) return fail(server.error());
    servers_.push_back({std::move(*server)});
    return {};
  }

  void set_ports_closed(edge::CloseReason close_reason) {
    close_reason_ = close_reason;
    if (is_open()) return reopen();
    for (Port& port : servers_) port.server->stop_listening();
  }

  void wind_down_if_closed() {
    if (is_open()) return;
    const bool can_answer = close_reason_ != edge::CloseReason::kCutOff;
    for (Port& port : servers_)
      port.server->close_port(can_answer ? net::Unanswered::kFinish : net::Unanswered::kDrop);
  }

  overload::LoopTotals totals() const {
    overload::LoopTotals totals{.awake = time_awake()};
    totals.waiting = totals.awake - time_running();
    for (const Port& port : servers_) {
      const net::ServerStats& stats = port.server->stats();
      totals.connecting += stats.connecting;
      totals.accepted += static_cast<double>(stats.accepted);
      totals.bytes_sent += static_cast<double>(stats.bytes_sent);
      totals.ready += port.server->count_ready();
      totals.ungreeted += static_cast<double>(port.server->count_connecting());
    }
    return totals;
  }

  void note_what_to_await() {
    is_worth_awaiting_ =
        std::ranges::any_of(servers_, [](const Port& port) { return port.server->is_worth_awaiting(); });
  }
  // As last noted. Safe on any thread.
  bool is_worth_awaiting() const { return is_worth_awaiting_; }

  void publish_metrics() {
    for (Port& port : servers_) {
      const net::ServerStats& stats = port.server->stats();
      const auto change = [&](std::uint64_t net::ServerStats::*field) {
        return static_cast<double>(stats.*field) - static_cast<double>(port.published.*field);
      };
      registry_.gauge(kConnections).Increment(change(&net::ServerStats::connections));
      registry_.gauge(kDirectConnections).Increment(change(&net::ServerStats::direct_connections));
      registry_.counter(kBytesSent).Increment(change(&net::ServerStats::bytes_sent));
      registry_.counter(kMalformed).Increment(change(&net::ServerStats::refused));
      registry_.counter(kTimeouts).Increment(change(&net::ServerStats::timeouts));
      registry_.counter(kHandshakes).Increment(change(&net::ServerStats::handshakes));
      registry_.counter(kResumed).Increment(change(&net::ServerStats::handshakes_resumed));
      registry_.counter(kFailedHandshakes).Increment(change(&net::ServerStats::handshakes_failed));
      port.published = stats;
    }
  }

 private:
  struct Port {
    std::unique_ptr<net::Server> server;
    net::ServerStats published;
  };

  bool is_open() const { return close_reason_ == edge::CloseReason::kNone; }

  void reopen() {
    for (Port& port : servers_) {
      if (const Result<> opened = port.server->reopen_port(); !opened) {
        log::error("cannot reopen a viewers' port", {{"reason", opened.error().message}});
      }
    }
  }

  void maintain() {
    if (is_open()) reopen();
    publish_metrics();
    timer_ = loop_.after(kMaintenancePeriod, [this] { maintain(); });
  }

  net::Loop& loop_;
  metrics::Registry& registry_;
  std::vector<Port> servers_;
  edge::CloseReason close_reason_ = edge::CloseReason::kNone;
  std::atomic<bool> is_worth_awaiting_ = true;
  Handle timer_;
};

class EdgeService final : public Service, public Node {
 public:
  EdgeService(Host& host, std::size_t loops)
      : host_(host), other_loops_(loops - 1), neighbours_(host.loop()), vitals_(host.loop()) {}

  ~EdgeService() override {
    for (net::Loop& loop : other_loops_) loop.stop();
    threads_.clear();
  }

  Result<> start(const Setup& setup, edge::Configuration configuration) {
    configuration_ = configuration;
    session_log_->reconfigure(configuration);
    listeners_.emplace_back(host_.loop(), host_.metrics());
    for (net::Loop& loop : other_loops_) listeners_.emplace_back(loop, host_.metrics());
    direct_.resize(listeners_.size());
    if (configuration.settings.transport == "direct") {
      direct_opened_ = open_direct_transport();
      if (!direct_opened_) {
        std::ranges::fill(direct_, nullptr);
        log::warn(net::direct::kFellBack, {{"reason", direct_opened_.error().message}});
      }
    }

    edge::Ports ports{
        .shields = host_.transport(),
        .neighbours = neighbours_.network(),
        .read_vitals = [this] { return vitals_.read(); },
        .read_totals = [this](std::size_t loop) { return listeners_[loop].totals(); },
        .set_ports_closed = [this](edge::CloseReason close_reason) { set_ports_closed(close_reason); },
        .awaits_settings = [this] { return host_.awaits_settings(); }};
    cache_disk_ = open_cache_disk(host_, setup, configuration.settings.disk);
    ports.cache_disk = cache_disk_.get();
    ports.session_log = &session_log_->sums();
    for (const Listeners& listeners : listeners_) ports.loops.push_back(&listeners.loop());
    edge_ =
        edge::Edge::start(std::move(ports), setup.cluster.fleet(), std::move(configuration), host_.metrics());

    if (Result<> listening = listen(setup, setup.self.port); !listening) return listening;
    if (setup.self.tls_port != 0) {
      auto tls = net::TlsServer::load(tls_options(setup));
      if (!tls) return fail(tls.error());
      tls_ = std::move(*tls);
      ticket_keys_.emplace(host_.loop(), host_.transport(), edge_->peer_handler(), setup.cluster.fleet(),
                           setup.self.name, setup.self.site, tls_->ticket_keys());
      if (Result<> listening = listen(setup, setup.self.tls_port); !listening) return listening;
    }
    if (setup.self.peer_port != 0) {
      http::Handler& handler = ticket_keys_ ? *ticket_keys_ : edge_->peer_handler();
      if (Result<> serving = host_.serve_peers(handler); !serving) return serving;
    }
    for (net::Loop& loop : other_loops_) threads_.emplace_back([&loop] { loop.run(); });
    return {};
  }

  Node& node() override { return *this; }
  Result<> ready() const override { return edge_->ready(); }
  bool is_listening() const override { return is_listening_; }
  void command(const Command& command, CommandDone done) override {
    edge_->command(command, std::move(done));
  }

  NodeStatus status() const override {
    NodeStatus status = edge_->status();
    status.figures["bytes_sent"] = host_.metrics().counter(kBytesSent).Value();
    status.figures["connections"] = connections();
    session_log_->add_to(status);
    for (const std::string& what : missing_tuning_) status.figures[kLacks + what] = 1;
    if (const std::string why = why_not_direct(); !why.empty())
      status.problems.push_back({.text = "uses the kernel's TCP in place of the direct transport: " + why});
    return status;
  }

  Result<> reload(const Setup& setup) override {
    auto configuration = reread_configuration(setup, tls_.get());
    if (!configuration) return fail(configuration.error());
    configuration_ = *std::move(configuration);
    session_log_->reconfigure(configuration_);
    reconfigure(setup.cluster.fleet());
    return {};
  }

  Result<> check(const Setup& setup) const override { return check_configuration(setup); }

  void change_fleet(const Setup& setup) override {
    configuration_.directory = std::make_shared<const overload::Directory>(setup.cluster.directory());
    reconfigure(setup.cluster.fleet());
  }

  void take_rules(const Setup& setup) override {
    take_viewers_rules(setup, configuration_);
    change_fleet(setup);
  }

  void close_channels(const Setup& setup, const std::string& why) override {
    close_every_channel(why, configuration_);
    change_fleet(setup);
  }

  const timeline::State& state() override { return edge_->state(); }

  void collect_metrics() override {
    listeners_.front().publish_metrics();
    edge_->collect_metrics();
  }

  void stop(std::function<void()> done) override {
    edge_->withdraw_places();
    set_ports_closed(edge::CloseReason::kDrained);
    stopping_ = true;
    await_farewell(host_.loop().now() + kLongestFarewell, std::move(done));
  }

 private:
  void reconfigure(const Fleet& fleet) {
    if (ticket_keys_) ticket_keys_->reconfigure(fleet);
    edge_->reconfigure(fleet, configuration_);
  }

  Result<> open_direct_transport() {
    const auto& [xdp, filter, broker] = host_.bpf();
    if (!broker) return fail(broker.error());
    const auto guard = net::direct::ResetGuard::start(*broker, xdp->links());
    if (!guard) return fail(guard.error());
    for (std::size_t index = 0; index < listeners_.size(); ++index) {
      auto transport = net::direct::Transport::open(listeners_[index].loop(), index, *xdp, *broker, *guard);
      if (!transport) return fail(transport.error());
      direct_[index] = *std::move(transport);
    }
    return {};
  }

  std::string why_not_direct() const {
    if (!direct_opened_) return direct_opened_.error().message;
    for (const auto& transport : direct_) {
      if (std::string obstacle = transport ? transport->obstacle() : ""; !obstacle.empty()) return obstacle;
    }
    return "";
  }

  // With TLS once that has been loaded.
  Result<> listen(const Setup& setup, std::uint16_t port) {
    if (port == 0) return {};
    net::ServerOptions options = viewer_port_options(setup, port, listeners_.size(), tls_);
    options.is_newcomer = asks_for_master;
    options.filter = host_.bpf().filter();
    for (std::size_t index = 0; index < listeners_.size(); ++index) {
      options.direct = direct_[index];
      if (Result<> listening = listeners_[index].listen(edge_->worker(index), options); !listening)
        return listening;
    }
    return {};
  }

  void set_ports_closed(edge::CloseReason close_reason) {
    if (stopping_) return;
    is_listening_ = close_reason == edge::CloseReason::kNone;
    // A player that loses its connection tries once more at once, and only a refusal sends it to another
    // edge.
    on_every_loop([close_reason](Listeners& listeners) { listeners.set_ports_closed(close_reason); },
                  [this] {
                    for (Listeners& each : listeners_)
                      each.loop().post([&each] { each.wind_down_if_closed(); });
                  });
  }

  // `then` runs on the loop that takes its step last.
  void on_every_loop(const std::function<void(Listeners&)>& step, const std::function<void()>& then) {
    const auto left = std::make_shared<std::atomic<std::size_t>>(listeners_.size());
    for (Listeners& listeners : listeners_) {
      listeners.loop().post([&listeners, step, then, left] {
        step(listeners);
        if (--*left == 0) then();
      });
    }
  }

  double connections() const { return host_.metrics().gauge(kConnections).Value(); }

  // In a restart, new connections wait for as long as this does.
  void await_farewell(Instant deadline, std::function<void()> done) {
    farewell_timer_ = host_.loop().after(edge::kTick, [this, deadline, done = std::move(done)] {
      const auto decide = [this, deadline, done] {
        const bool is_over = std::ranges::none_of(listeners_, &Listeners::is_worth_awaiting);
        is_over || host_.loop().now() >= deadline ? done() : await_farewell(deadline, done);
      };
      on_every_loop(&Listeners::note_what_to_await, [this, decide] { host_.loop().post(decide); });
    });
  }

  Host& host_;
  edge::Configuration configuration_;
  std::deque<net::Loop> other_loops_;
  PublicCalls neighbours_;
  VitalsReader vitals_;
  std::shared_ptr<net::TlsServer> tls_;
  std::optional<TicketKeyFollower> ticket_keys_;
  std::unique_ptr<Disk> cache_disk_;
  std::unique_ptr<SessionLogFile> session_log_ =
      std::make_unique<SessionLogFile>(host_.loop(), host_.metrics());
  std::unique_ptr<edge::Edge> edge_;
  std::vector<std::shared_ptr<net::direct::Transport>> direct_;  // For each loop. Null with the kernel's TCP.
  Result<> direct_opened_;
  std::deque<Listeners> listeners_;
  std::vector<std::jthread> threads_;
  const std::vector<std::string> missing_tuning_ = host_.bpf().missing_tuning();
  bool is_listening_ = true;
  bool stopping_ = false;
  Handle farewell_timer_;
};

}  // namespace

Started start_edge(Host& host, const Setup& setup) {
  auto configuration = read_configuration(setup);
  if (!configuration) return fail(configuration.error());
  auto service = std::make_unique<EdgeService>(host, loop_count(configuration->settings));
  if (const Result<> started = service->start(setup, std::move(*configuration)); !started)
    return fail(started.error());
  return service;
}

}  // namespace tidewave::node
