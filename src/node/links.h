// A node's ports and calls inside the cluster, with their token and mutual TLS. Viewers and packagers use
// others.
#pragma once

#include <memory>
#include <vector>

#include "net/server.h"
#include "net/tls.h"
#include "node/caller_check.h"
#include "node/host.h"

namespace tidewave::node {

class Links {
 public:
  static Result<std::unique_ptr<Links>> open(net::Loop& loop, const Setup& setup);

  Transport& transport() { return *transport_; }
  Result<> serve_peers(http::Handler& handler);
  Result<> serve_admin(http::Handler& handler);

 private:
  Links(net::Loop& loop, const Setup& setup);
  Result<> load_certificates(const config::Cluster& cluster);
  Result<> serve(std::string_view setting, http::Handler& handler, net::ServerOptions options);

  net::Loop& loop_;
  config::NodeConfig self_;
  config::HostSettings settings_;
  std::shared_ptr<net::TlsServer> tls_server_;
  std::shared_ptr<net::TlsClient> tls_client_;
  std::unique_ptr<Transport> transport_;
  std::map<Role, TokenCheck> role_tokens_;
  std::unique_ptr<CallerCheck> caller_check_;
  std::vector<std::unique_ptr<net::Server>> servers_;
};

}  // namespace tidewave::node
