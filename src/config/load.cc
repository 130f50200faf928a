// Reads cluster.toml, and checks that it describes a cluster that can run.
#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/url/authority_view.hpp>

#include "config/cdns.h"
#include "config/cluster.h"
#include "config/files.h"
#include "config/node_batches.h"
#include "config/paid_channels.h"
#include "config/schema.h"
#include "config/sites.h"
#include "config/stored_settings.h"
#include "config/toml_reader.h"

namespace tidewave::config {
namespace {

constexpr Range<std::int64_t> kPorts{1, 65535};

TokenCheck read_token_check(TableReader& table, std::string_view key) {
  const auto check = TokenCheck::from_hex(table.text(key));
  if (!check) table.reject(key, fmt::format("`{}` must be the token's SHA-256, as 64 hex digits", key));
  return check.value_or(TokenCheck{});
}

void read_token_checks(TableReader table, Cluster& cluster) {
  for (const char* role : {"origin", "shield", "edge"}) {
    if (!table.has(role)) continue;
    table.reject(
        role,
        "nodes no longer share a token for each role: delete the lines `origin`, `shield` and `edge` "
        "here, and run `tidewave export` in the operator's folder, which gives each node a key");
  }
  cluster.ingest_token = read_token_check(table, "ingest");
  table.finish();
}

PublicKey read_public_key(TableReader& table, std::string_view name) {
  const auto key = PublicKey::from_hex(table.text(name));
  if (!key) table.reject(name, fmt::format("`{}` must be 64 hex digits, as `tidewave` wrote them", name));
  return key.value_or(PublicKey{});
}

void read_revoked(TableReader& root, Cluster& cluster) {
  for (TableReader& table : root.tables("revoked")) {
    std::string serial = table.text("serial");
    if (serial.empty() || serial.find_first_not_of("0123456789ABCDEF") != std::string::npos)
      table.reject("serial",
                   "`serial` must be hex digits in upper case, as `openssl x509 -serial` prints them");
    cluster.revoked.emplace(std::move(serial), table.text("host"));
    table.finish();
  }
}

std::string read_name(TableReader& table, std::string_view key, std::optional<std::string> fallback = {}) {
  std::string name = table.text(key, std::move(fallback));
  if (!is_plain_name(name)) {
    table.reject(key, fmt::format("`{}` must be 1 to 64 letters, digits, dots, dashes or underscores", key));
  }
  return name;
}

std::optional<Address> read_advertised(TableReader& table) {
  const std::string text = table.text("advertise", "");
  if (text.empty()) return std::nullopt;
  const auto parsed = boost::urls::parse_authority(text);
  if (parsed && parsed->port_number() != 0) return Address{parsed->host_address(), parsed->port_number()};
  table.reject("advertise", R"(`advertise` must be a host and a port, like "shield.example.net:9000")");
  return std::nullopt;
}

void read_ports(TableReader& table, NodeConfig& node) {
  const auto port = [&](std::string_view key, std::optional<std::int64_t> fallback = {}) {
    return static_cast<std::uint16_t>(table.number(key, kPorts, fallback));
  };
  node.port = port("port");
  node.admin_port = port("admin_port");
  node.control_port = port("control_port", 0);
  if (node.role == Role::kOrigin) node.peer_port = port("peer_port");
  if (node.role == Role::kEdge) node.peer_port = port("peer_port", 0);
  if (node.role != Role::kShield) node.tls_port = port("tls_port", 0);
}

NodeConfig read_node(TableReader& table) {
  NodeConfig node;
  node.name = read_name(table, "name");
  const auto role = role_named(table.text("role"));
  if (!role) table.reject("role", R"(`role` must be "origin", "shield", "edge" or "router")");
  node.role = role.value_or(Role::kEdge);
  node.host = table.text("host", node.host);
  if (!is_host_name(node.host))
    table.reject("host", "`host` must be a host name or an IP address, with no port");
  read_ports(table, node);
  if (table.has("public_key")) node.public_key = read_public_key(table, "public_key");
  node.advertise = read_advertised(table);
  read_public_names(table, node);
  if (node.role == Role::kEdge) node.site = read_name(table, "site");
  if (node.role != Role::kEdge) node.region = read_region(table);
  if (node.role == Role::kEdge && table.has("region"))
    table.reject("region",
                 fmt::format("an edge is in the region of its site; set `region` in [sites.{}]", node.site));
  if (node.role == Role::kShield) node.drained = table.flag("drained", false);
  if (node.role == Role::kOrigin) node.data_dir = table.text("data_dir");
  node.settings = table.finish_as_settings(role_schema(node.role));
  return node;
}

// Finds what two nodes cannot share.
class Claims {
 public:
  explicit Claims(const std::vector<NodeConfig>& nodes) : nodes_(nodes) {}

  // For the last of the nodes.
  void add(TableReader& table) {
    const NodeConfig& node = nodes_.back();
    claim(table, "name", "name {}", node.name);
    if (node.public_key && !owners_.emplace(hash(node.public_key->hex()), nodes_.size() - 1).second) {
      table.reject(
          "public_key",
          "another node has this `public_key`; remove the line, and `tidewave export` makes a new one");
    }
    for (const PortField& field : kPortFields) {
      const std::uint16_t port = node.*field.member;
      if (port != 0) claim(table, field.name, "port {} of {}", port, node.host);
    }
    if (node.role == Role::kEdge && !node.floating_address.empty())
      claim(table, "floating_address", "address {}, port {}", node.floating_address, node.port);
    if (node.role != Role::kOrigin) return;
    claim(table, "data_dir", "folder {} of {}", (node.data_dir / "").lexically_normal().string(), node.host);
  }

 private:
  static std::size_t hash(std::string_view what) { return std::hash<std::string_view>()(what); }

  template <class... Parts>
  void claim(TableReader& table, std::string_view key, fmt::format_string<const Parts&...> format,
             const Parts&... parts) {
    const std::string what = fmt::format(format, parts...);
    const auto [owner, added] = owners_.emplace(hash(what), nodes_.size() - 1);
    if (added) return;
    table.reject(key, fmt::format("{} already has the {}; choose another `{}`", nodes_[owner->second].name,
                                  what, key));
  }

  const std::vector<NodeConfig>& nodes_;
  boost::unordered_flat_map<std::size_t, std::size_t> owners_;  // By a 64-bit hash of what they have.
};

void read_nodes(TableReader& root, Cluster& cluster, Claims& claims) {
  for (TableReader& table : root.tables("node")) {
    const NodeConfig& node = cluster.nodes.emplace_back(read_node(table));
    claims.add(table);
    if (node.control_port != 0 && !cluster.mutual_tls) {
      table.reject("control_port", "`control_port` needs mutual_tls = true; set that, or remove the port");
    }
  }
}

Result<> read_batch(std::string_view text, Cluster& cluster, Claims& claims) {
  return TomlFile::parse("", std::string(text)).and_then([&](TomlFile toml) {
    TableReader root(toml);
    read_nodes(root, cluster, claims);
    root.finish();
    return toml.outcome;
  });
}

void check_counts(TableReader& root, const Cluster& cluster) {
  if (const std::size_t origins = cluster.with_role(Role::kOrigin).size(); origins != 3) {
    root.reject("node",
                fmt::format(R"(exactly 3 [[node]] tables must have role = "origin", not {})", origins));
  }
  for (const Role role : {Role::kShield, Role::kEdge}) {
    if (std::ranges::any_of(cluster.nodes,
                            [&](const NodeConfig& node) { return node.role == role && !node.drained; }))
      continue;
    root.reject("node", fmt::format(R"(no [[node]] in service has role = "{}"; add one)", to_string(role)));
  }
}

// Nothing can tell that stored settings are gone, so only the file can keep a paid channel closed then.
void check_default_entry(TableReader& root, const Cluster& cluster) {
  if (!has_channel_api(cluster) || cluster.channel_defaults.contains("require_entry")) return;
  root.reject(
      "channels",
      "with `api_key_sha256`, a channel that is paid only by its stored settings is free once the origins "
      "lose them; add `require_entry = true` under [channels], or `require_entry = false` if that is meant");
}

Result<Cluster> read_cluster(const std::filesystem::path& file, NodeBatches text) {
  auto toml = TomlFile::parse(file, std::move(text.rest));
  if (!toml) return fail(toml.error());

  TableReader root(*toml);
  Cluster cluster;
  cluster.file = std::filesystem::absolute(file).lexically_normal();
  cluster.id = read_name(root, "id");
  cluster.mutual_tls = root.flag("mutual_tls", true);
  cluster.admin_key = read_public_key(root, "admin_public_key");
  read_revoked(root, cluster);
  read_settings_tables(root, cluster);
  read_token_checks(root.table("token_checksums"), cluster);
  if (text.nodes > 0 && root.has("node")) return fail("the split has missed a node");
  cluster.nodes.reserve(text.nodes);
  Claims claims(cluster.nodes);
  read_nodes(root, cluster, claims);
  for (const std::string_view batch : text.batches) {
    if (const Result<> read = read_batch(batch, cluster, claims); !read) return fail(read.error());
  }
  read_sites(root, cluster);
  read_cdns(root, cluster);
  root.finish();
  check_counts(root, cluster);
  check_default_entry(root, cluster);
  if (toml->outcome && has_paid_channel(cluster)) {
    if (const auto encrypted = check_tokens_are_encrypted(cluster); !encrypted)
      root.reject("channels", encrypted.error().message);
  }
  if (!toml->outcome) return fail(toml->outcome.error());
  return cluster;
}

}  // namespace

std::string revision_of(std::string_view text) {
  return Digest::of(text).hex().substr(0, 12);
}

Result<Cluster> load(const std::filesystem::path& file) {
  const auto text = read_file(file);
  if (!text)
    return fail("{}; name the cluster's file with --config, or make one with `tidewave init`",
                text.error().message);
  return parse(file, *text);
}

Result<Cluster> parse(const std::filesystem::path& file, std::string_view text) {
  auto cluster = read_cluster(file, split_off_nodes(text));
  // Only the whole file can tell a mistake from a bad cut, and name its line.
  if (!cluster) cluster = read_cluster(file, {.rest = std::string(text)});
  if (cluster) {
    cluster->revision = revision_of(text);
    cluster->text = Bytes(std::string(text));
  }
  return cluster;
}

}  // namespace tidewave::config
