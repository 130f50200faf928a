#include "node/links.h"

#include "config/check.h"
#include "config/folder.h"
#include "config/machine_tls.h"
#include "net/transport.h"

namespace tidewave::node {

Links::Links(net::Loop& loop, const Setup& setup)
    : loop_(loop), self_(setup.self), settings_(setup.settings<config::HostSettings>()) {
  for (const auto& [role, token] : setup.cluster.node_tokens) role_tokens_[static_cast<Role>(role)] = token;
}

Result<std::unique_ptr<Links>> Links::open(net::Loop& loop, const Setup& setup) {
  std::unique_ptr<Links> links(new Links(loop, setup));
  const auto token = config::read_node_token(setup.cluster, setup.self.role);
  if (!token) return fail(token.error());
  if (const auto loaded = links->load_certificates(setup.cluster); !loaded) return fail(loaded.error());
  links->transport_ = std::make_unique<net::PooledTransport>(
      loop, *token, net::ClientOptions{.tls = links->tls_client_.get()});
  return links;
}

Result<> Links::load_certificates(const config::Cluster& cluster) {
  if (!cluster.mutual_tls) return {};
  if (config::spans_machines(cluster) && !config::folder_host(cluster)) {
    return fail("the operator's folder has no certificate for {}; use the cluster.toml in {}", self_.name,
                (config::host_folders(cluster) / self_.host).string());
  }
  const net::TlsFiles files = config::machine_tls_files(cluster);
  auto server = net::TlsServer::load({.files = files, .http2 = false});
  auto client = net::TlsClient::load(files);
  if (!server || !client) return fail(server ? client.error() : server.error());
  tls_server_ = std::move(*server);
  tls_client_ = std::move(*client);
  return {};
}

Result<> Links::serve_peers(http::Handler& handler) {
  const bool is_shield = self_.role == config::Role::kShield;
  net::ServerOptions options{.address = {settings_.listen, is_shield ? self_.port : self_.peer_port},
                             .tls = tls_server_};
  const bool is_origin = self_.role == config::Role::kOrigin;
  options.limits.idle_time = 2 * net::PooledTransport::kKeptIdleFor;
  // Origins send each other whole segments.
  options.limits.body_size = is_origin ? Call().max_reply_size : std::size_t{4} << 20;
  caller_check_ = std::make_unique<CallerCheck>(handler, role_tokens_);
  return serve(is_shield ? "port" : "peer_port", *caller_check_, std::move(options));
}

Result<> Links::serve_admin(http::Handler& handler) {
  auto served = serve("admin_port", handler,
                      {.address = {settings_.admin_listen, self_.admin_port}, .use_reserve = true});
  if (!served || self_.control_port == 0) return served;
  return serve("control_port", handler,
               {.address = {settings_.listen, self_.control_port}, .use_reserve = true, .tls = tls_server_});
}

Result<> Links::serve(std::string_view setting, http::Handler& handler, net::ServerOptions options) {
  auto server = net::Server::listen(loop_, handler, std::move(options));
  if (!server) return fail("`{}` of {}: {}", setting, self_.name, server.error().message);
  servers_.push_back(std::move(*server));
  return {};
}

}  // namespace tidewave::node
