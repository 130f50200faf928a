// What the processes of edges and routers have in common: their configuration, and the ports that viewers
// call.
#pragma once

#include "edge/settings.h"
#include "net/http/server.h"
#include "net/tls/tls.h"
#include "node/host.h"

namespace tidewave::node {

Result<edge::Configuration> read_configuration(const Setup& setup);
// For a reload. On success it has also given `tls`, if there is one, its new certificate.
Result<edge::Configuration> reread_configuration(const Setup& setup, net::TlsServer* tls);
// Fails if that would.
Result<> check_configuration(const Setup& setup);
// These two are for Service::take_rules() and close_channels().
void take_viewers_rules(const Setup& setup, edge::Configuration& configuration);
void close_every_channel(const std::string& why, edge::Configuration& configuration);
net::TlsServerOptions tls_options(const Setup& setup);

std::size_t loop_count(const edge::Settings& settings);
net::ServerOptions viewer_port_options(const Setup& setup, std::uint16_t port, std::size_t loops,
                                       std::shared_ptr<const net::TlsServer> tls);

}  // namespace tidewave::node
