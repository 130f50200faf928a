// The smallest valid cluster.toml, whose admin token is "admin".
#pragma once

#include <fmt/format.h>

#include "config/cluster.h"

namespace tidewave::config {

inline std::string cluster_text(std::string_view tables = "", std::string_view ingest_token = "first") {
  std::string text = fmt::format("id = \"harbor\"\nmutual_tls = false\nadmin_public_key = \"{}\"\n{}{}\n",
                                 PublicKey::of("admin").hex(),
                                 token_table({.ingest_token = {Digest::of(ingest_token)}}), tables);
  int count = 0;
  for (const Role role : {Role::kOrigin, Role::kOrigin, Role::kOrigin, Role::kShield, Role::kEdge}) {
    const std::string name = fmt::format("node{}", count++);
    text += to_toml({.name = name,
                     .role = role,
                     .host = name,
                     .site = role == Role::kEdge ? "pier" : "",
                     .port = 1,
                     .tls_port = static_cast<std::uint16_t>(role == Role::kEdge ? 4 : 0),
                     .peer_port = static_cast<std::uint16_t>(role == Role::kOrigin ? 2 : 0),
                     .admin_port = 3,
                     .data_dir = role == Role::kOrigin ? "data" : ""});
  }
  return text;
}

}  // namespace tidewave::config
