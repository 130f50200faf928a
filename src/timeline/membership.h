// The edges that joined by themselves, the invitations under which they did, and the cluster.toml that lists
// the other nodes. They are part of the timeline, so every node learns of them as it learns of segments.
// Renewing a lease changes nothing here.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/tags.h"
#include "base/time.h"
#include "timeline/edition.h"

namespace tidewave::timeline {

// What a join token allows. Keys are public ones, in hex.
struct Invitation {
  std::string id;
  std::string site;
  std::string key;        // The token's.
  std::string admin_key;  // Of the operator who made it. It counts only while the cluster has that key.
  std::string serial;     // Of the token's certificate. Empty without mutual TLS.
  WallTime expires{};     // No edge joins later. Those that have joined stay.
  std::uint32_t max_edges = 0;
  std::string networks;    // As parse_networks() reads them.
  std::string public_url;  // A pattern: see config/joined_edges.h.
  Duration lease{};
  bool https = false;
  Bytes files;                  // The keys that an edge needs, encrypted under the token.
  std::uint64_t rotations = 0;  // How many steps of rotation those keys have behind them.

  TIDEWAVE_TAGS(Invitation, (1, id), (2, site), (3, key), (4, admin_key), (5, serial), (6, expires),
                (7, max_edges), (8, networks), (9, public_url), (10, lease), (11, https), (12, files),
                (13, rotations));
  static constexpr codec::Tag kAlternativeTag = 1;
};

struct EdgePorts {
  std::uint16_t port = 0;
  std::uint16_t tls_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t admin_port = 0;
  std::uint16_t control_port = 0;

  std::array<std::uint16_t, 5> all() const { return {port, tls_port, peer_port, admin_port, control_port}; }
  bool operator==(const EdgePorts&) const = default;

  TIDEWAVE_TAGS(EdgePorts, (1, port), (2, tls_port), (3, peer_port), (4, admin_port), (5, control_port));
};

// As a change, it admits the edge, in place of any that its site has under that name.
struct JoinedEdge {
  std::string name;
  std::string invitation;
  std::string host;
  EdgePorts ports;
  std::string key;
  std::uint32_t max_viewers = 0;  // 0: as [edge] says.
  std::uint32_t cell = 0;         // Chosen when it is admitted, and kept until it leaves.

  bool operator==(const JoinedEdge&) const = default;

  TIDEWAVE_TAGS(JoinedEdge, (1, name), (2, invitation), (3, host), (4, ports), (5, key), (6, max_viewers),
                (7, cell));
  static constexpr codec::Tag kAlternativeTag = 2;
};

// Changes the keys that the edges of one invitation are given.
struct ReplaceFiles {
  std::string invitation;
  Bytes files;
  std::uint64_t rotations = 0;

  // 0.4.0 stored a tag 4.
  TIDEWAVE_TAGS(ReplaceFiles, (1, invitation), (2, files), (3, rotations));
  static constexpr codec::Tag kAlternativeTag = 3;
};

// Also evicts its edges.
struct RevokeInvitation {
  std::string id;
  bool if_unused = false;  // Does nothing if it has an edge.

  TIDEWAVE_TAGS(RevokeInvitation, (1, id), (2, if_unused));
  static constexpr codec::Tag kAlternativeTag = 4;
};

// All the edges that one origin has not heard for their lease. One leaves when a second origin says so too.
struct ExpireLeases {
  std::map<std::string, std::string> keys;  // By edge. One that has joined again with another key stays.
  std::string origin;                       // Empty: they leave at once.

  TIDEWAVE_TAGS(ExpireLeases, (1, keys), (2, origin));
  static constexpr codec::Tag kAlternativeTag = 5;
};

struct ChangeMembership {
  std::variant<Invitation, JoinedEdge, ReplaceFiles, RevokeInvitation, ExpireLeases, PutEdition> what;

  TIDEWAVE_TAGS(ChangeMembership, (1, what));
  static constexpr codec::Tag kAlternativeTag = 50;
};

// One that was cut off when it left may still serve what it had, for a channel's `lease`.
struct FormerEdge {
  JoinedEdge edge;
  std::string site;
  Duration left_at{};  // By the stream clock.

  TIDEWAVE_TAGS(FormerEdge, (1, edge), (2, site), (3, left_at));
};

struct Membership {
  static constexpr std::size_t kMostInvitations = 2000;
  static constexpr std::size_t kMostEverMade = 100'000;
  static constexpr std::size_t kMostEdges = 50'000;
  static constexpr std::size_t kLargestFiles = 32 << 10;
  static constexpr Duration kShortestLease = 5s;
  // Longer than any channel's `lease`.
  static constexpr Duration kFormerEdgesKeptFor = 25h;

  using Edges = std::vector<JoinedEdge>;  // In the order in which they joined.

  std::map<std::string, std::shared_ptr<const Invitation>, std::less<>> invitations;  // By id.
  std::map<std::string, std::shared_ptr<const Edges>, std::less<>> sites;
  // Certificates' serial numbers, by the id of their revoked invitation.
  std::shared_ptr<const std::map<std::string, std::string>> revoked =
      std::make_shared<std::map<std::string, std::string>>();
  // The oldest first, and at most `kMostEdges`.
  std::shared_ptr<const std::vector<FormerEdge>> former = std::make_shared<std::vector<FormerEdge>>();
  std::map<std::string, std::string> silent_to;  // By edge, the one origin that does not hear it.
  Editions editions;

  // Null if there is none.
  const Invitation* invitation(std::string_view id) const;
  const JoinedEdge* edge(std::string_view site, std::string_view name) const;
  std::size_t count_edges() const;
  std::size_t count_edges(const Invitation& of) const;
  bool well_formed() const;

  // After a failure this value must be dropped.
  Result<> apply(const ChangeMembership& change, Duration stream_clock = {});

  // 0.4.0 stored a tag 4.
  TIDEWAVE_TAGS(Membership, (1, invitations), (2, sites), (3, revoked), (5, former), (6, silent_to),
                (7, editions));
};

}  // namespace tidewave::timeline
