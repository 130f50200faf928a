#include "config/check.h"

#include <set>
#include <tuple>

#include "base/ip.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/ip_database.h"
#include "config/machine_tls.h"
#include "config/node_keys.h"
#include "config/settings.h"
#include "net/tls/certificates.h"

namespace tidewave::config {
namespace {

Result<> check_tls(const net::TlsFiles& files) {
  return net::TlsServer::load({.files = files}).map([](const auto&) {});
}

std::filesystem::path https_certificate(const Cluster& cluster, const NodeConfig& node) {
  return cluster.resolve(settings_of<HttpsSettings>(cluster, node).certificate);
}

Result<> check_role(const Cluster& cluster, Role role) {
  for (const std::string& name : secrets_of(role)) {
    if (const auto keys = read_keys(cluster, name); !keys) return fail(keys.error());
  }
  return {};
}

// Of the host's nodes, or of all.
Result<> check_node_keys(const Cluster& cluster, const std::optional<std::string>& host) {
  return NodeKeys::read(cluster).and_then([&](const NodeKeys& keys) -> Result<> {
    for (const NodeConfig& node : cluster.nodes) {
      if (node.joined_cell || (host && node.host != *host)) continue;
      if (const auto secret = keys.secret_of(cluster, node); !secret) return fail(secret.error());
    }
    return {};
  });
}

Result<> check_machine_tls(const Cluster& cluster) {
  if (!cluster.mutual_tls) return {};
  const net::TlsFiles files = machine_tls_files(cluster);
  return check_tls(files).and_then([&]() -> Result<> {
    const auto serial =
        net::serial_of(read_file(files.certificate).value_or(""), read_file(files.authority).value_or(""));
    if (!serial || !cluster.revoked.contains(*serial)) return {};
    return fail("{} is revoked in {}; copy this host's folder again", files.certificate,
                cluster.file.string());
  });
}

// Reads each file once, however many nodes share it.
Result<> check_host(const Cluster& cluster, const std::optional<std::string>& host) {
  Result<> outcome = check_machine_tls(cluster).and_then([&] { return check_node_keys(cluster, host); });
  std::set<Role> roles;
  std::set<std::pair<std::string, std::string>> certificates;
  std::set<std::tuple<Role, std::string, std::string, std::string>> databases;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.joined_cell || (host && node.host != *host)) continue;
    if (outcome && roles.insert(node.role).second) outcome = check_role(cluster, node.role);
    const auto https = settings_of<HttpsSettings>(cluster, node);
    if (outcome && node.tls_port != 0 && certificates.emplace(https.certificate, https.key).second) {
      outcome = check_tls({cluster.resolve(https.certificate), cluster.resolve(https.key)});
    }
    if (!outcome || !faces_viewers(node.role)) continue;
    edge::Configuration edge{.name = node.name, .settings = settings_of<edge::Settings>(cluster, node)};
    const edge::Settings& its = edge.settings;
    if (databases.emplace(node.role, its.country_database, its.asn_database, its.location_database).second)
      outcome = (node.role == Role::kEdge ? read_ip_databases : read_routing_data)(cluster, edge);
  }
  return outcome;
}

bool is_loopback(const std::string& host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

bool is_wildcard(const std::string& ip) {
  return ip == "0.0.0.0" || IpAddress::parse(ip) == IpAddress();
}

// A NAT can lead from one address to another, but not to or from loopback.
bool misses_on_loopback(const std::string& host, const std::string& listen) {
  if (is_wildcard(listen) || is_wildcard(host)) return false;
  if (host == "localhost") return listen != "127.0.0.1" && listen != "::1";
  const std::optional<IpAddress> called = IpAddress::parse(host);
  return called && called != IpAddress::parse(listen) && (is_loopback(host) || is_loopback(listen));
}

}  // namespace

Result<> check_shared_secrets(const Cluster& cluster) {
  for (const Role role : kRoles) {
    if (auto valid = check_role(cluster, role); !valid) return valid;
  }
  return check_node_keys(cluster, std::nullopt);
}

Result<> check_listen_addresses(const Cluster& cluster, const NodeList& nodes) {
  const bool spans_machines = config::spans_machines(cluster);
  for (const NodeConfig* node : nodes) {
    if (node->advertise) continue;
    const std::string listen = settings_of<HostSettings>(cluster, *node).listen;
    if (spans_machines && is_loopback(listen) && !is_loopback(node->host)) {
      return fail(R"({}: {} is called at {} but listens on {} only; set listen = "::" under [{}])",
                  cluster.file.string(), node->name, node->host, listen, to_string(node->role));
    }
    const std::optional<IpAddress> called = IpAddress::parse(node->host);
    const bool is_other_family =
        called && listen != "::" && called->is_v4() != IpAddress::parse(listen)->is_v4();
    // Viewers may know an edge or a router by another address than its `host`.
    if (is_other_family || (!faces_viewers(node->role) && misses_on_loopback(node->host, listen))) {
      return fail(R"({}: {} is called at {} but listens on {}; set listen = "::")", cluster.file.string(),
                  node->name, node->host, listen);
    }
  }
  return {};
}

std::string https_chain(const Cluster& cluster, const NodeConfig& node) {
  return read_file(https_certificate(cluster, node)).value_or("");
}

std::optional<net::Validity> https_validity(const Cluster& cluster, const NodeConfig& node) {
  if (node.tls_port == 0) return std::nullopt;
  return net::validity_of(https_chain(cluster, node));
}

Result<> check_https_dates(const Cluster& cluster, const NodeConfig& node, WallTime now) {
  const auto validity = https_validity(cluster, node);
  if (!validity || (validity->from <= now && now <= validity->until)) return {};
  return fail(
      "the certificate in {} {} by this machine's clock, or the same holds for its issuer's; replace it",
      https_certificate(cluster, node).string(), now < validity->from ? "is not valid yet" : "has expired");
}

Result<> check_https_dates(const Cluster& cluster) {
  const auto host = folder_host(cluster);
  if (!host && spans_machines(cluster)) return {};
  const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  for (const NodeConfig& node : cluster.nodes) {
    if (host && node.host != *host) continue;
    if (auto valid = check_https_dates(cluster, node, now); !valid) return valid;
  }
  return {};
}

Result<> check_secrets(const Cluster& cluster) {
  const auto host = folder_host(cluster);
  if (host || !spans_machines(cluster)) return check_host(cluster, host);
  return check_shared_secrets(cluster);
}

}  // namespace tidewave::config
