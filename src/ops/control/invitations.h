// Join tokens, as the operator makes, lists and revokes them. The origins keep the invitations. A token's
// secret follows from the admin token and its id, so the operator's folder keeps nothing.
#pragma once

#include "ops/control/orders.h"

namespace tidewave::ops {

// Gives the token. `wish` has the site and the limits. Empty `networks` are those of the site's listed edges.
Result<std::string> invite(const config::Cluster& cluster, timeline::Invitation wish);
// Gives a token that holds the keys of a listed host. `host` may be empty if only one is waiting.
Result<std::string> invite_host(const config::Cluster& cluster, Role role, std::string host);
Result<> list_invitations(const config::Cluster& cluster);
Result<> revoke_invitation(const config::Cluster& cluster, const std::string& id);

// Gives the origins this folder's keys and HTTPS certificate for joined edges, where theirs differ.
Result<> update_invitations(Orders& orders, const config::Cluster& cluster,
                            const timeline::Membership& membership);

}  // namespace tidewave::ops
