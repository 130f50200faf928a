// How an edge asks to join, and the rules by which it may.
//
// It POSTs a SignedJoin to any shield, which passes it on to an origin. Asking again changes nothing, and the
// shield answers that by itself. So it is also how a member gets new keys.
#pragma once

#include "base/tags.h"
#include "config/cluster.h"
#include "timeline/membership.h"

namespace tidewave::node {

inline constexpr const char* kJoinPath = "/join";
// A shield posts a timeline::Edition here, at an origin.
inline constexpr const char* kEditionPath = "/edition";
inline constexpr std::size_t kLargestJoin = 4 << 10;

// These travel between nodes (base/codec.h: add fields last).
struct JoinRequest {
  std::string invitation;
  std::string host;  // An IP address. Empty: the one from which the request comes.
  timeline::EdgePorts ports;
  std::string key;  // The edge's own public key.
  std::uint32_t max_viewers = 0;

  TIDEWAVE_TAGS(JoinRequest, (1, invitation), (2, host), (3, ports), (4, key), (5, max_viewers));
};

struct SignedJoin {
  std::string request;  // Encoded.
  std::string by_token;
  std::string by_edge;
  std::string revision;        // Of the cluster.toml that the edge has, if any.
  std::string source;          // The address from which it came, which the shield fills in.
  std::uint64_t position = 0;  // That of the last welcome. 0: the edge is starting.

  TIDEWAVE_TAGS(SignedJoin, (1, request), (2, by_token), (3, by_edge), (4, revision), (5, source),
                (6, position));
};

struct Welcome {
  timeline::Invitation invitation;
  timeline::JoinedEdge edge;
  std::uint64_t position = 0;  // Of the shield's timeline, so that the edge never goes back to older keys.
  timeline::SharedEdition edition;  // Null if the edge has its cluster.toml.

  TIDEWAVE_TAGS(Welcome, (1, invitation), (2, edge), (4, position), (5, edition));
};

SignedJoin sign_join(const JoinRequest& request, std::string_view token_secret, std::string_view edge_secret);

struct Approval {
  Welcome welcome;
  bool is_member = false;  // Otherwise the origins have yet to commit it.
  // The name under which its key is a member already, if any. The newest, if it has moved.
  std::string present_name;
  // If it is to get one more name after its token has expired: how many more its key may have.
  std::optional<std::size_t> names_left;
};

// A refusal is a reply whose text names the cause.
tl::expected<Approval, http::Response> review(const SignedJoin& join, const timeline::Membership& membership,
                                              const config::Cluster& cluster, WallTime now);

}  // namespace tidewave::node
