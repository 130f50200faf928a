// cluster.toml as a value: who is in the cluster, and the settings that differ from their defaults.
// It holds no secret, so every machine can have the same file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/fleet.h"
#include "base/result.h"
#include "config/public_key.h"
#include "edge/cdn/cdn.h"
#include "overload/routing/directory.h"
#include "overload/routing/site_networks.h"

namespace tidewave::config {

using tidewave::faces_viewers;
using tidewave::Role;
using tidewave::to_string;
inline constexpr Role kRoles[] = {Role::kOrigin, Role::kShield, Role::kEdge, Role::kRouter};

std::optional<Role> role_named(std::string_view name);

// Settings by name, as the file has them: sizes and durations are text. config/settings.h gives them types.
using Value = std::variant<bool, std::int64_t, std::string, std::vector<std::string>>;
using Values = std::map<std::string, Value, std::less<>>;

// One process. A port of 0 is not opened.
struct NodeConfig {
  std::string name;
  Role role = Role::kEdge;
  std::string host = "127.0.0.1";  // Its machine, as others call it.
  // Takes a shield out of service and leaves it running. The gain was not measured. Off, as a shield is there
  // to serve. `tidewave drain` turns it on, before maintenance. See journal/changing-a-running-cluster.md.
  bool drained = false;  // Shields only. Other nodes then do not use it.
  std::string site;      // Edges only.
  std::string region;    // Not for edges, which have that of their site: see Cluster::region_of().

  std::uint16_t port = 0;          // Viewers at an edge, packagers at an origin, other nodes at a shield.
  std::uint16_t tls_port = 0;      // The same over HTTPS, at an edge or an origin.
  std::uint16_t peer_port = 0;     // Other nodes at an origin, and the edges of its site at an edge.
  std::uint16_t admin_port = 0;    // Plain HTTP, on loopback unless told otherwise.
  std::uint16_t control_port = 0;  // The admin routes under mutual TLS, for operators on other machines.

  std::optional<Address> advertise;     // Replaces address(), when a relay or NAT stands in between.
  std::filesystem::path data_dir;       // Origins only. Give it to Cluster::resolve().
  std::optional<PublicKey> public_key;  // Other nodes know it by this.
  Values settings;                      // These override the role's.

  // Lets a redirect lead to a name, as a certificate needs. The gain was not measured. Off, as the name must
  // exist in DNS. Set it for an edge that serves HTTPS on a floating address. See journal/redirects.md and
  // journal/bugs/redirect-leaves-https.md.
  std::string public_url;  // Edges only. Where redirects to this edge point.
  // Viewers who were redirected to this node outlive it: through a kill, a return and a move no picture stood
  // for over 0.2 s. Off, as it needs a spare address and keepalived. Set it wherever redirects lead between
  // machines. See journal/redirects.md.
  std::string floating_address;  // Edges and routers. Another machine takes it over when this node fails.

  // Set for an edge that joined by itself, and so is not in the file: its cell. See config/joined_edges.h.
  std::optional<std::uint32_t> joined_cell;

  // Where this node is called in its role: by other nodes, or by viewers if it is an edge.
  Address address() const;
  // The port on which it takes those calls.
  std::uint16_t role_port() const { return role == Role::kOrigin ? peer_port : port; }

  bool operator==(const NodeConfig&) const = default;
};

using NodeList = std::vector<const NodeConfig*>;

NodeList only(NodeList nodes, Role role);

struct PortField {
  std::string_view name;
  std::uint16_t NodeConfig::*member;
};
inline constexpr PortField kPortFields[] = {{"port", &NodeConfig::port},
                                            {"tls_port", &NodeConfig::tls_port},
                                            {"peer_port", &NodeConfig::peer_port},
                                            {"admin_port", &NodeConfig::admin_port},
                                            {"control_port", &NodeConfig::control_port}};

// "host:port", with brackets around an IPv6 host.
std::string to_string(const Address& address);

// Whether `name` can name a node, site or channel, and so a file or a label too.
bool is_plain_name(std::string_view name);
bool is_host_name(std::string_view name);

// Certificates that no longer count: their hosts, by serial number.
using Revoked = std::map<std::string, std::string>;

struct Cluster {
  std::filesystem::path file;  // Absolute. Other paths are relative to its folder, which can thus be moved.
  std::string revision;        // A checksum of the text as loaded, which shows copies that differ.
  Bytes text;
  std::string id;
  bool mutual_tls = false;  // Whether calls between nodes use it.

  TokenCheck ingest_token;
  PublicKey admin_key;
  Revoked revoked;

  std::map<Role, Values> settings;
  Values channel_defaults;
  std::map<std::string, Values> channels;
  std::vector<NodeConfig> nodes;
  std::map<std::string, overload::SiteSettings> sites;
  edge::Cdns cdns;
  // What the sites' `networks_file`s hold, once with_networks() has read them.
  Bytes packed_networks;
  std::shared_ptr<const overload::SiteNetworks> networks;
  // Files of secrets/ that have come in the timeline, by name. They count in place of the folder's.
  std::map<std::string, std::string, std::less<>> sent_secrets;

  Fleet fleet() const;
  overload::Directory directory() const;
  Result<const NodeConfig*> find(std::string_view name) const;
  // Empty if none is set.
  std::string region_of(const NodeConfig& node) const;
  NodeList all() const;
  NodeList with_role(Role role) const { return only(all(), role); }
  std::filesystem::path resolve(const std::filesystem::path& path) const { return file.parent_path() / path; }
};

// Reads and checks a file. An error names the file, the setting and the cure.
Result<Cluster> load(const std::filesystem::path& file);
Result<Cluster> parse(const std::filesystem::path& file, std::string_view text);
std::string revision_of(std::string_view text);

// Writes `cluster.file` in one step. A copy under another name in the same folder shares the secrets.
Result<> save(const Cluster& cluster);

// One [[node]] table, as save() writes it.
std::string to_toml(const NodeConfig& node);
// Likewise [token_checksums], and the [[revoked]] tables.
std::string token_table(const Cluster& cluster);
std::string to_toml(const Revoked& revoked);

}  // namespace tidewave::config
