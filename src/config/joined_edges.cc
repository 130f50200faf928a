#include "config/joined_edges.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <unordered_map>

#include "config/host_settings.h"
#include "config/sites.h"

namespace tidewave::config {
namespace {

std::string dashed(std::string_view host) {
  std::string text(host);
  std::ranges::replace_if(
      text, [](char c) { return c == '.' || c == ':'; }, '-');
  return text;
}

bool clashes(const NodeConfig& listed, const timeline::JoinedEdge& edge) {
  const auto takes = [&](const std::string& host, std::uint16_t port) {
    return host == edge.host && port != 0 && std::ranges::count(edge.ports.all(), port) > 0;
  };
  const auto takes_own = [&](const PortField& field) { return takes(listed.host, listed.*field.member); };
  return listed.name == edge.name || std::ranges::any_of(kPortFields, takes_own) ||
         (listed.advertise && takes(listed.advertise->host, listed.advertise->port));
}

NodeConfig joined_node(const timeline::Invitation& invitation, const timeline::JoinedEdge& edge) {
  NodeConfig node{.name = edge.name,
                  .host = edge.host,
                  .site = invitation.site,
                  .port = edge.ports.port,
                  .tls_port = edge.ports.tls_port,
                  .peer_port = edge.ports.peer_port,
                  .admin_port = edge.ports.admin_port,
                  .control_port = edge.ports.control_port,
                  .public_key = PublicKey::from_hex(edge.key),
                  .joined_cell = edge.cell};
  std::string_view pattern = invitation.public_url;
  if (is_loopback_host(edge.host)) {
    node.settings["listen"] = node.settings["admin_listen"] = edge.host;
  } else if (pattern.empty()) {
    pattern = "http://{host}:{port}";
  }
  node.public_url = public_url_of(pattern, edge);
  if (edge.max_viewers != 0) node.settings["max_viewers"] = std::int64_t{edge.max_viewers};
  if (invitation.https) {
    node.settings["tls_certificate"] = HttpsSettings().certificate;
    node.settings["tls_key"] = HttpsSettings().key;
  }
  return node;
}

}  // namespace

void set_joined_edges(Cluster& cluster, const timeline::Membership& membership) {
  std::erase_if(cluster.nodes, [](const NodeConfig& node) { return node.joined_cell.has_value(); });
  for (const auto& [id, serial] : *membership.revoked) {
    if (!serial.empty()) cluster.revoked.try_emplace(serial, std::string(kInvitationHolder) + id);
  }
  if (membership.sites.empty()) return;
  cluster.nodes.reserve(cluster.nodes.size() + membership.count_edges());
  std::unordered_multimap<std::string_view, const NodeConfig*> listed;  // By name, and by host.
  for (const NodeConfig& node : cluster.nodes) {
    listed.insert({{node.name, &node}, {node.host, &node}});
    if (node.advertise) listed.emplace(node.advertise->host, &node);
  }
  const auto has_rival = [&](const timeline::JoinedEdge& edge, std::string_view key) {
    const auto [first, last] = listed.equal_range(key);
    return std::any_of(first, last, [&](const auto& one) { return clashes(*one.second, edge); });
  };
  const std::string admin_key = cluster.admin_key.hex();
  for (const auto& [site, edges] : membership.sites) {
    for (const timeline::JoinedEdge& edge : *edges) {
      const timeline::Invitation& invitation = *membership.invitation(edge.invitation);
      if (invitation.admin_key == admin_key && !has_rival(edge, edge.name) && !has_rival(edge, edge.host))
        cluster.nodes.push_back(joined_node(invitation, edge));
    }
  }
}

const NodeConfig* listed_rival(const Cluster& cluster, const timeline::JoinedEdge& edge) {
  const auto found = std::ranges::find_if(
      cluster.nodes, [&](const NodeConfig& node) { return !node.joined_cell && clashes(node, edge); });
  return found == cluster.nodes.end() ? nullptr : &*found;
}

std::string joined_edge_name(std::string_view site, std::string_view host, std::uint16_t port) {
  constexpr std::size_t kLongestName = 64;
  const std::string address = fmt::format("-{}-{}", dashed(host), port);
  return std::string(site.substr(0, kLongestName - address.size())) + address;
}

std::string joined_certificate_name(std::string_view site) {
  return fmt::format("{}.joined.invalid", site);
}

std::string public_url_of(std::string_view pattern, const timeline::JoinedEdge& edge) {
  std::string url(pattern);
  const bool is_v6 = edge.host.find(':') != std::string::npos;
  boost::replace_all(url, "{host}", is_v6 ? '[' + edge.host + ']' : edge.host);
  boost::replace_all(url, "{dashed-host}", dashed(edge.host));
  boost::replace_all(url, "{port}", std::to_string(edge.ports.port));
  boost::replace_all(url, "{tls_port}", std::to_string(edge.ports.tls_port));
  if (url.ends_with('/')) url.pop_back();
  return url;
}

}  // namespace tidewave::config
