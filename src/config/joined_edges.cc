#include "config/joined_edges.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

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

// What two nodes cannot share: a host's port, or with port 0 a name.
using NameOrPort = std::pair<std::string_view, std::uint16_t>;

template <class Visit>
void for_each_claim(const NodeConfig& node, const Visit& visit) {
  visit(NameOrPort(node.name, 0));
  if (node.advertise) visit(NameOrPort(node.advertise->host, node.advertise->port));
  for (const PortField& field : kPortFields) {
    if (node.*field.member != 0) visit(NameOrPort(node.host, node.*field.member));
  }
}

bool shares_a_claim(const NodeConfig& node, const boost::unordered_flat_set<NameOrPort>& claims) {
  bool shares = false;
  for_each_claim(node, [&](const NameOrPort& claim) { shares |= claims.contains(claim); });
  return shares;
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
  boost::unordered_flat_set<NameOrPort> listed(cluster.nodes.size() * std::size(kPortFields));
  for (const NodeConfig& node : cluster.nodes)
    for_each_claim(node, [&](const NameOrPort& claim) { listed.insert(claim); });
  const std::string admin_key = cluster.admin_key.hex();
  for (const auto& [site, edges] : membership.sites) {
    for (const timeline::JoinedEdge& edge : *edges) {
      const timeline::Invitation& invitation = *membership.invitation(edge.invitation);
      NodeConfig node = joined_node(invitation, edge);
      if (invitation.admin_key == admin_key && !shares_a_claim(node, listed))
        cluster.nodes.push_back(std::move(node));
    }
  }
}

void add_former_edges(Cluster& cluster, const timeline::Membership& membership, Duration since) {
  for (const timeline::FormerEdge& one : *membership.former) {
    if (one.left_at >= since && membership.edge(one.site, one.edge.name) == nullptr)
      cluster.nodes.push_back(joined_node({.site = one.site}, one.edge));
  }
}

const NodeConfig* listed_rival(const Cluster& cluster, const timeline::JoinedEdge& edge) {
  const NodeConfig joined = joined_node({}, edge);
  boost::unordered_flat_set<NameOrPort> claims;
  for_each_claim(joined, [&](const NameOrPort& claim) { claims.insert(claim); });
  const auto found = std::ranges::find_if(cluster.nodes, [&](const NodeConfig& node) {
    return !node.joined_cell && shares_a_claim(node, claims);
  });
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
