// Makes a cluster's secrets, and hands each machine those of its own roles.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/edit.h"
#include "config/folder.h"
#include "net/tls/certificates.h"

namespace tidewave::ops {

// Writes the operator's secrets, and sets the cluster's id and token checks to match. Its nodes must be
// placed.
Result<> create_secrets(config::Cluster& cluster);

// Replaces all of them, the authority too, and deletes the certificates that the old authority signed.
// Returns what must change in cluster.toml, and does nothing if that cannot take the change.
Result<config::ClusterChanges> replace_secrets(const config::Cluster& cluster);

Result<net::Credential> read_authority(const config::Cluster& cluster);

// Brings hosts/ up to date with the saved cluster and the operator's keys. Certificates stay until revoked.
Result<> write_host_folders(const config::Cluster& cluster);

// Whether an HTTPS certificate was put into the host's folder in hosts/ by hand. Such a one stays.
bool has_own_https(const config::Cluster& cluster, const std::string& host);
// Whether the host of these nodes gets the operator's, if that is `chain`. One that has only an origin needs
// the key only if the chain names it.
bool takes_https(const config::Cluster& cluster, const config::NodeList& on_host, const std::string& chain);
// Puts the operator's into those hosts' folders, and changes nothing else.
Result<> hand_out_https(const config::Cluster& cluster);

// Deletes from the operator's folder the node keys and tokens that an edit has replaced or removed. Any other
// key may be a running node's, whatever this copy of cluster.toml says.
Result<> drop_replaced_secrets(const config::Cluster& before, const config::Cluster& after);

}  // namespace tidewave::ops
