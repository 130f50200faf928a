// A node's ports and calls inside the cluster, with its credentials and mutual TLS. Viewers and packagers use
// other ports. Belongs to the first loop.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "net/client/transport.h"
#include "net/http/local_names.h"
#include "net/http/server.h"
#include "net/tls/tls.h"
#include "node/credentials.h"
#include "node/former_ports.h"
#include "node/host.h"

namespace tidewave::node {

class Links final : public Transport, private http::Handler {
 public:
  static Result<std::unique_ptr<Links>> open(net::Loop& loop, const Setup& setup);

  Handle send(const Address& to, Call call, Done done) override;
  std::string sign(std::string_view message) const override { return credentials_.sign(message); }
  std::optional<Caller> signer_of(std::string_view message, std::string_view signature) const override {
    return credentials_.signer_of(message, signature);
  }
  // The handler's requests say who made them: see http::Request::caller.
  Result<> serve_peers(http::Handler& handler);
  Result<> serve_admin(http::Handler& handler);

  // Takes the machine's certificate and the new list of nodes, that on open connections too, unless it or
  // `reload_role` fails.
  Result<> reload(const Setup& setup, const std::function<Result<>()>& reload_role);
  // As Service::check().
  Result<> check(const Setup& setup);
  // As Service::change_fleet().
  void change_fleet(const Setup& setup);
  void add_problems(NodeStatus& status);

 private:
  struct Refusal {
    Instant at;
    std::string_view cause;
  };
  struct Tls {
    net::TlsServerOptions server;
    std::shared_ptr<net::TlsClient> client;
  };

  Links(net::Loop& loop, const Setup& setup, Credentials credentials);
  Result<> adopt(const config::Cluster& cluster, const Credentials& earlier);
  // None without mutual TLS.
  Result<std::optional<Tls>> read_tls(const config::Cluster& cluster);
  Result<> serve(std::string_view setting, http::Handler& handler, net::ServerOptions options);

  std::optional<http::Response> screen(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  http::Request identified(http::Request request);
  // Safe on any thread.
  bool is_revoked(const std::string& serial);
  void note_refusal(std::string_view name, std::string_view cause);

  net::Loop& loop_;
  config::NodeConfig self_;
  config::HostSettings settings_;
  Credentials credentials_;
  std::mutex revoked_mutex_;  // The loop takes it only to write.
  config::Revoked revoked_;
  std::map<std::string, Refusal, std::less<>> refused_;  // Nodes and hosts, and when each last called.

  std::shared_ptr<net::TlsServer> tls_server_;
  std::shared_ptr<net::TlsServer> control_tls_;
  std::shared_ptr<net::TlsClient> tls_client_;
  std::unique_ptr<net::PooledTransport> transport_;
  std::optional<FormerPorts> calls_;  // Through `transport_`.
  // To the joined edges of this edge's site, whose certificates name that and not their hosts.
  std::optional<net::PooledTransport> to_joined_;
  http::Handler* peer_handler_ = nullptr;
  std::optional<net::LocalNames> local_names_;
  std::vector<std::unique_ptr<net::Server>> servers_;
  net::Server* control_server_ = nullptr;
};

}  // namespace tidewave::node
