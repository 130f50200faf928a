#include "node/join/request.h"

#include "base/codec.h"
#include "config/joined_edges.h"

namespace tidewave::node {
namespace {

std::string join_message(std::string_view encoded_request) {
  return fmt::format("tidewave join: {}", encoded_request);
}

bool has_signed_join(std::string_view key, const SignedJoin& join, std::string_view signature) {
  const auto parsed = config::PublicKey::from_hex(key);
  return parsed && parsed->verifies(join_message(join.request), signature);
}

bool has_right_ports(const timeline::EdgePorts& ports, bool https, bool mutual_tls) {
  const auto is_twice = [&](std::uint16_t port) {
    return port != 0 && std::ranges::count(ports.all(), port) > 1;
  };
  return ports.port != 0 && ports.peer_port != 0 && ports.admin_port != 0 && (ports.tls_port != 0) == https &&
         (ports.control_port != 0) == mutual_tls && std::ranges::none_of(ports.all(), is_twice);
}

// A member that restarts at another address, as a pod does, has another name and the same key.
// Until the old name has left it has two. More would let copies of its folder stand in for the token.
constexpr std::size_t kMostNamesOfAKey = 2;

// The oldest first.
std::vector<std::string> names_of_key(const timeline::Membership& membership,
                                      const timeline::Invitation& invitation, const std::string& key) {
  std::vector<std::string> names;
  const auto site = membership.sites.find(invitation.site);
  if (site == membership.sites.end()) return names;
  for (const timeline::JoinedEdge& member : *site->second) {
    if (member.key == key && member.invitation == invitation.id) names.push_back(member.name);
  }
  return names;
}

template <class... Args>
tl::unexpected<http::Response> refuse_join(int status, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(http::text_response(status, fmt::format(format, std::forward<Args>(args)...)));
}

}  // namespace

SignedJoin sign_join(const JoinRequest& request, std::string_view token_secret,
                     std::string_view edge_secret) {
  const std::string encoded = codec::encode(request);
  return {encoded, config::sign(join_message(encoded), token_secret),
          config::sign(join_message(encoded), edge_secret)};
}

tl::expected<Approval, http::Response> review(const SignedJoin& join, const timeline::Membership& membership,
                                              const config::Cluster& cluster, WallTime now) {
  const auto request = codec::decode<JoinRequest>(join.request);
  if (!request) return refuse_join(400, "{}", request.error().message);
  if (membership.revoked->contains(request->invitation))
    return refuse_join(403, "the token has been revoked, or has expired");
  const timeline::Invitation* invitation = membership.invitation(request->invitation);
  if (invitation == nullptr || invitation->admin_key != cluster.admin_key.hex() ||
      !has_signed_join(invitation->key, join, join.by_token) ||
      !has_signed_join(request->key, join, join.by_edge))
    return refuse_join(403, "the token is not one of this cluster's");

  const auto source = IpAddress::parse(join.source);
  const auto host = request->host.empty() ? source : IpAddress::parse(request->host);
  if (!source || !host) return refuse_join(403, "the host must be an IP address");
  if (!has_right_ports(request->ports, invitation->https, cluster.mutual_tls))
    return refuse_join(403, "the edge lacks a port, or has one twice");
  timeline::JoinedEdge edge{config::joined_edge_name(invitation->site, host->text(), request->ports.port),
                            invitation->id,
                            host->text(),
                            request->ports,
                            request->key,
                            request->max_viewers};
  const timeline::JoinedEdge* known = membership.edge(invitation->site, edge.name);
  if (known != nullptr) edge.cell = known->cell;
  if (known != nullptr && *known == edge) return Approval{{*invitation, edge}, true, edge.name};

  const std::vector<std::string> names = names_of_key(membership, *invitation, edge.key);
  if (now > invitation->expires && names.empty())
    return refuse_join(403, "the token has expired; `tidewave invite` makes another");
  const NetworkSet networks = parse_networks(invitation->networks).value_or(NetworkSet());
  for (const IpAddress& address : {*source, *host}) {
    if (!networks.contains(address))
      return refuse_join(403, "the token is for edges in {}, and not for {}", invitation->networks,
                         address.text());
  }
  // Otherwise one token could evict every joined edge of its site.
  if (known != nullptr && known->key != edge.key && *source != *host)
    return refuse_join(409,
                       "{} is a member already, with another --dir; until its lease expires, only a request "
                       "from {} can replace it",
                       edge.name, edge.host);
  if (const config::NodeConfig* rival = listed_rival(cluster, edge))
    return refuse_join(409, "{} in cluster.toml has one of these ports of {}", rival->name, edge.host);
  // So that what cannot succeed costs the log nothing.
  if (const auto admitted = timeline::Membership(membership).apply({edge}); !admitted)
    return refuse_join(409, "{}", admitted.error().message);
  if (std::ranges::count(names, edge.name) > 0) return Approval{{*invitation, edge}, false, edge.name};
  Approval approval{{*invitation, edge}, false, names.empty() ? "" : names.back()};
  if (now > invitation->expires)
    approval.names_left = kMostNamesOfAKey - std::min(kMostNamesOfAKey, names.size());
  return approval;
}

}  // namespace tidewave::node
