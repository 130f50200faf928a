// The folder secrets/ beside cluster.toml. A machine has only the files that its own roles read.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "config/cluster.h"
#include "edge/settings.h"

namespace tidewave::config {

namespace secret {

// Operators only.
inline constexpr std::string_view kAdminToken = "admin.token";
inline constexpr std::string_view kIngestToken = "ingest.token";
inline constexpr std::string_view kIngestTokens = "ingest.tokens";  // See config/operator_tokens.h.
// Signs access tokens, in PEM. The second is its successor, between the two steps of a rotation.
inline constexpr std::string_view kEntryPrivateKey = "entry.pem";
inline constexpr std::string_view kNextEntryPrivateKey = "entry.next.pem";
inline constexpr std::string_view kIssuedCertificates = "certificates.issued";  // See ops/setup/issued.h.

// Edges. Each file has a key a line: the first signs, and all verify. Those for access tokens may be public
// keys.
inline constexpr std::string_view kSessionKeys = "session.keys";
inline constexpr std::string_view kEntryKeys = "entry.keys";

// PEM, for mutual TLS: the cluster's authority, and this machine's certificate.
inline constexpr std::string_view kAuthority = "authority.pem";
inline constexpr std::string_view kAuthorityKey = "authority.key";  // Operators only.
inline constexpr std::string_view kMachineCertificate = "machine.pem";
inline constexpr std::string_view kMachineKey = "machine.key";

// The private keys of the folder's nodes: see config/node_keys.h.
inline constexpr std::string_view kNodeKeys = "node.keys";

}  // namespace secret

std::filesystem::path secret_path(const Cluster& cluster, std::string_view name);

// The file's lines, without blank ones and comments. There is at least one.
Result<std::vector<std::string>> read_keys(const Cluster& cluster, std::string_view name);
// Those that the same file lists as retired, and their lines in it.
edge::RetiredKeys read_retired_keys(const Cluster& cluster, std::string_view name);
std::string retired_key_lines(const edge::RetiredKeys& keys);
// The first of them.
Result<std::string> read_secret(const Cluster& cluster, std::string_view name);

// 256 random bits, as 64 hex digits.
std::string make_secret();

// The whole file, unless the cluster has been sent another.
Result<std::string> text_of_secret(const Cluster& cluster, std::string_view name);

}  // namespace tidewave::config
