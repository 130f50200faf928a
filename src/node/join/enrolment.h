// How a host that cluster.toml lists gets its folder with no copy. Its token has the host's own keys. With
// those it asks an origin or a shield for the last edition, which has the rest.
#pragma once

#include "base/http.h"
#include "config/cluster.h"
#include "config/join_token.h"
#include "node/join/options.h"
#include "timeline/membership.h"

namespace tidewave::node {

inline constexpr const char* kEnrolPath = "/enrol";

// What a node with this key of its own presents there, as a bearer token.
std::string enrolment_proof(std::string_view secret);
http::Response answer_enrolment(const http::Request& request, const config::Cluster& cluster,
                                const timeline::Membership& membership);

struct Enrolled {
  std::filesystem::path file;
  std::string name;
};

// Blocks. A folder that was enrolled before needs nobody to answer. `name` may be empty if the token has only
// one node.
Result<Enrolled> enrol(Role role, const JoinOptions& options, const config::JoinToken& token,
                       std::string name);

}  // namespace tidewave::node
