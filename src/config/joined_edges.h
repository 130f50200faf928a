// Adds the edges that joined by themselves to a Cluster, so that all else treats them like those of the file.
#pragma once

#include "config/cluster.h"
#include "timeline/membership.h"

namespace tidewave::config {

// In Cluster::revoked, this begins the "host" of a token's certificate.
inline constexpr std::string_view kInvitationHolder = "invitation ";
// The common name of the certificate in every join token.
inline constexpr const char* kJoinedCommonName = "joined edge";

// Replaces the joined edges of `cluster`, which stand last, and revokes the certificates of revoked tokens.
// The file wins: an edge that has a listed node's name or port is left out.
void set_joined_edges(Cluster& cluster, const timeline::Membership& membership);
// Call after that. Adds those that left at `since` or later and have not come back, as they may still serve.
void add_former_edges(Cluster& cluster, const timeline::Membership& membership, Duration since);
// The node of the file that `edge` would clash with, or null.
const NodeConfig* listed_rival(const Cluster& cluster, const timeline::JoinedEdge& edge);

// An edge has the same name whenever it joins that site at that address.
std::string joined_edge_name(std::string_view site, std::string_view host, std::uint16_t port);
// A token's certificate is made before its hosts are known, so it holds this name in place of theirs.
std::string joined_certificate_name(std::string_view site);
// Fills in {host}, {dashed-host}, {port} and {tls_port}.
std::string public_url_of(std::string_view pattern, const timeline::JoinedEdge& edge);

}  // namespace tidewave::config
