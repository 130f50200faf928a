// Who is in the cluster, as every node knows it. Nothing here is secret.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/digest.h"
#include "base/http.h"
#include "base/tags.h"

namespace tidewave {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  auto operator<=>(const Address&) const = default;

  TIDEWAVE_TAGS(Address, (1, host), (2, port));
};

// Recognises a token without holding it.
struct TokenCheck {
  Digest digest;
  std::vector<Digest> others;  // Accepted too, while the token is being replaced.

  // Both need at least one. The text has SHA-256 checksums in hex, with spaces between them.
  static TokenCheck of(const std::vector<std::string>& tokens);
  static std::optional<TokenCheck> from_hex(std::string_view text);
  std::string hex() const;

  bool accepts(std::string_view token) const;
  // Whether the request carries the token as "Authorization: Bearer".
  bool accepts(const http::Request& request) const;
};

// Empty if the request has no "Authorization: Bearer".
std::string_view bearer_token(const http::Request& request);
// The header line that presents `token`.
std::string bearer_header(std::string_view token);

struct Member {
  std::string name;
  Address address;   // Where other nodes call an origin or a shield, and where viewers call an edge.
  std::string site;  // Edges only.
  std::optional<Address> peer;    // Where its neighbours call an edge. None if it belongs to no cell.
  std::uint32_t max_viewers = 0;  // An edge's setting, which bounds the room that it may claim. 0: none.
  std::string region;             // An edge has that of its site. Empty if none is set.
  std::optional<std::uint32_t> joined_cell;  // Set for an edge that joined by itself: its cell in its site.

  bool operator==(const Member&) const = default;
};

struct Fleet {
  std::string cluster_id;
  std::vector<Member> origins;  // Three, in the same order on every node.
  std::vector<Member> shields;
  std::vector<Member> edges;
};

}  // namespace tidewave
