// What `tidewave invite` prints, and `--join` reads.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/tags.h"

namespace tidewave::config {

struct JoinToken {
  // The files of secrets/ that all edges share, by name.
  using Files = std::map<std::string, std::string>;

  std::string invitation;  // Its id.
  std::string secret;      // Signs requests to join, and is never sent.
  std::string admin_key;   // The cluster.toml that the edge is given must have it.
  // PEM, and empty without mutual TLS. The edge trusts this authority alone.
  std::string authority;
  std::string certificate;
  std::string certificate_key;
  bool https = false;
  // A token for a host of cluster.toml has these, and of the above only `admin_key`.
  std::string host;
  std::string role;
  std::vector<std::string> nodes;  // The host's of that role.
  Files host_files;                // Its own files of secrets/.

  // One line.
  std::string text() const;
  // White space is ignored, so a token may be wrapped.
  static Result<JoinToken> parse(std::string_view text);

  // The origins keep the files, cannot read them, and give them only to an edge that they have admitted. The
  // same files always give the same bytes.
  Bytes encrypt(const Files& files) const;
  Result<Files> decrypt(std::string_view encrypted) const;

  TIDEWAVE_TAGS(JoinToken, (1, invitation), (2, secret), (3, admin_key), (4, authority), (5, certificate),
                (6, certificate_key), (7, https), (8, host), (9, role), (10, nodes), (11, host_files));
};

}  // namespace tidewave::config
