// Who made a call on a port for other nodes. The node's process checks the caller's token before a handler
// sees the request, so a handler only decides what that caller may do.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidewave {

enum class Role : std::uint8_t { kOrigin, kShield, kEdge, kRouter };

inline std::string_view to_string(Role role) {
  constexpr std::string_view kNames[] = {"origin", "shield", "edge", "router"};
  return kNames[static_cast<std::size_t>(role)];
}

inline bool faces_viewers(Role role) {
  return role == Role::kEdge || role == Role::kRouter;
}

// As the receiver's cluster.toml lists it. Nothing here is taken from the request.
struct Caller {
  std::string name;
  Role role = Role::kEdge;
  std::string site;  // Edges only.

  // An edge speaks for its own site, a shield passes on what any edge said, and a router speaks for none.
  bool speaks_for(std::string_view other_site) const {
    return role == Role::kShield || (role == Role::kEdge && site == other_site);
  }
};

}  // namespace tidewave
