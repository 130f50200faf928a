#include "ops/provision.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "config/check.h"
#include "config/files.h"
#include "config/host_settings.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "net/certificates.h"

namespace tidewave::ops {
namespace {

namespace fs = std::filesystem;
namespace secret = config::secret;
using config::Access;
using config::Cluster;
using config::NodeConfig;
using config::Role;

// A large fleet's folders mostly stay as they are.
Result<> update_file(const fs::path& path, std::string_view text, Access access = Access::kEveryone) {
  return config::read_file(path) == text ? Result<>() : write_file(path, text, access);
}

Result<> copy_file(const fs::path& from, const fs::path& to, Access access) {
  return config::read_file(from).and_then(
      [&](const std::string& text) { return update_file(to, text, access); });
}

Result<> write_credential(const Result<net::Credential>& made, const fs::path& certificate,
                          const fs::path& key) {
  if (!made) return fail(made.error());
  return write_file(key, made->key, Access::kOwner).and_then([&] {
    return config::write_file(certificate, made->certificate);
  });
}

Result<net::Credential> read_authority(const Cluster& cluster) {
  const auto certificate = config::read_file(secret_path(cluster, secret::kAuthority));
  const auto key = config::read_file(secret_path(cluster, secret::kAuthorityKey));
  if (!certificate || !key) return fail(certificate ? key.error() : certificate.error());
  return net::Credential{*certificate, *key};
}

// None if there is no such file, or the cluster's authority did not sign it.
std::optional<std::string> serial_in(const Cluster& cluster, const fs::path& certificate) {
  return net::serial_of(config::read_file(certificate).value_or(""),
                        config::read_file(secret_path(cluster, secret::kAuthority)).value_or(""));
}

// The HTTPS certificate that `init` makes would pass between nodes too.
std::vector<fs::path> certificate_files(const fs::path& folder) {
  return {folder / "secrets" / secret::kMachineCertificate, folder / config::HttpsSettings().certificate};
}

bool is_revoked(const Cluster& cluster, const fs::path& certificate, const std::vector<std::string>& hosts) {
  const auto for_these = [&](const auto& revoked) { return std::ranges::count(hosts, revoked.second) > 0; };
  return std::ranges::any_of(cluster.revoked, for_these) &&
         cluster.revoked.contains(serial_in(cluster, certificate).value_or(""));
}

// Does nothing if the certificate exists and still counts.
Result<> issue(const Cluster& cluster, const std::string& holder, const std::vector<std::string>& hosts,
               const fs::path& certificate, const fs::path& key) {
  if (fs::exists(certificate) && !is_revoked(cluster, certificate, hosts)) return {};
  const auto made = read_authority(cluster).and_then(
      [&](const net::Credential& authority) { return net::make_certificate(authority, holder, hosts); });
  return write_credential(made, certificate, key);
}

Result<> issue_https(const Cluster& cluster, const fs::path& folder, const std::string& host) {
  const config::HttpsSettings files;
  return issue(cluster, "https", {host, "localhost"}, folder / files.certificate, folder / files.key);
}

Result<> issue_machine(const Cluster& cluster, const fs::path& folder,
                       const std::vector<std::string>& hosts) {
  return issue(cluster, hosts.empty() ? "operator" : "machine", hosts,
               folder / "secrets" / secret::kMachineCertificate, folder / "secrets" / secret::kMachineKey);
}

Result<> create_certificates(const Cluster& cluster) {
  const bool https = cluster.nodes.front().tls_port != 0;
  if (!https && !cluster.mutual_tls) return {};
  auto done =
      write_credential(net::make_authority("Tidewave " + cluster.id),
                       secret_path(cluster, secret::kAuthority), secret_path(cluster, secret::kAuthorityKey));
  if (done && cluster.mutual_tls) done = issue_machine(cluster, cluster.file.parent_path(), {});
  if (done && https) done = issue_https(cluster, cluster.file.parent_path(), cluster.nodes.front().host);
  return done;
}

struct Machine {
  config::NodeList nodes;
  std::set<Role> roles;
  std::set<std::string> names;  // By which it is called.
  bool https = false;
};

std::map<std::string, Machine> machines_of(const Cluster& cluster) {
  std::map<std::string, Machine> machines;
  for (const NodeConfig& node : cluster.nodes) {
    Machine& machine = machines[node.host];
    machine.nodes.push_back(&node);
    machine.roles.insert(node.role);
    machine.names.insert({node.host, node.address().host});
    machine.https |= node.tls_port != 0;
  }
  return machines;
}

// Copies for 20,000 hosts would fill 100 GB, so a large fleet's are hard links to the first.
Result<> hand_out_configuration(const Cluster& cluster, const std::map<std::string, Machine>& machines) {
  constexpr std::size_t kMostInCopies = std::size_t{256} << 20;
  const auto text = config::read_file(cluster.file);
  if (!text) return fail(text.error());
  fs::path first;
  for (const auto& [host, machine] : machines) {
    const fs::path path = host_folders(cluster) / host / "cluster.toml";
    if (first.empty() || text->size() * machines.size() <= kMostInCopies) {
      if (auto written = update_file(path, *text); !written) return written;
      first = path;
      continue;
    }
    std::error_code error;
    fs::remove(path, error);
    fs::create_hard_link(first, path, error);
    if (error) return fail("{}: cannot be written: {}", path.string(), error.message());
  }
  return {};
}

Result<> write_host_folder(const Cluster& cluster, const std::string& host, const Machine& machine,
                           const config::NodeKeys& keys) {
  const fs::path folder = host_folders(cluster) / host;
  const auto hand_over = [&](std::string_view name, Access access) {
    return copy_file(secret_path(cluster, name), folder / "secrets" / name, access);
  };
  auto done = update_file(folder / config::kHostFile, host + "\n");
  if (done && cluster.has_node_keys())
    done = keys.write(folder / "secrets" / secret::kNodeKeys, machine.nodes);
  const auto files_of = [](Role role) {
    std::vector<std::string> names = config::secrets_of(role);
    names.push_back(secret::role_token(role == Role::kRouter ? Role::kEdge : role));
    return names;
  };
  std::set<std::string> needed;
  for (const Role role : machine.roles) {
    std::ranges::copy(cluster.role_tokens.empty() ? config::secrets_of(role) : files_of(role),
                      std::inserter(needed, needed.end()));
  }
  for (const Role role : config::kRoles) {
    for (const std::string& name : files_of(role)) {
      if (!needed.contains(name))
        fs::remove(folder / "secrets" / name);
      else if (done)
        done = hand_over(name, Access::kOwner);
    }
  }
  if (done && (cluster.mutual_tls || machine.https)) done = hand_over(secret::kAuthority, Access::kEveryone);
  if (done && cluster.mutual_tls)
    done = issue_machine(cluster, folder, {machine.names.begin(), machine.names.end()});
  if (done && machine.https) done = issue_https(cluster, folder, host);
  return done;
}

}  // namespace

Result<> create_secrets(Cluster& cluster) {
  std::map<std::string, std::string, std::less<>> made;
  for (const auto name : {secret::kAdminToken, secret::kIngestToken})
    made.emplace(name, config::make_secret());
  const auto made_as = [&](std::string_view name) { return made.find(name)->second; };
  for (const Role role : config::kRoles) {
    for (const std::string& name : config::secrets_of(role)) made.emplace(name, config::make_secret());
  }
  cluster.ingest_token = {Digest::of(made_as(secret::kIngestToken))};
  cluster.admin_key = config::PublicKey::of(made_as(secret::kAdminToken));
  cluster.id = config::make_secret().substr(0, 16);

  for (const auto& [name, value] : made) {
    if (auto written = write_file(secret_path(cluster, name), value + "\n", Access::kOwner); !written)
      return written;
  }
  config::NodeKeys keys;
  for (NodeConfig& node : cluster.nodes) node.public_key = keys.add();
  return keys.write(cluster).and_then([&] { return create_certificates(cluster); });
}

Result<config::ClusterChanges> replace_secrets(Cluster cluster) {
  std::vector<fs::path> folders{cluster.file.parent_path()};
  for (const auto& [host, machine] : machines_of(cluster)) folders.push_back(host_folders(cluster) / host);
  if (fs::exists(secret_path(cluster, secret::kAuthority))) {
    if (const auto authority = read_authority(cluster); !authority) return fail(authority.error());
  }
  for (const fs::path& folder : folders) {
    for (const fs::path& file : certificate_files(folder)) {
      if (serial_in(cluster, file)) fs::remove(file);
    }
  }
  return create_secrets(cluster).map([&] {
    config::ClusterChanges changes{
        .ingest_token = cluster.ingest_token, .admin_key = cluster.admin_key, .withdraw_role_tokens = true};
    for (const NodeConfig& node : cluster.nodes) {
      if (node.public_key) changes.keys.emplace(node.name, *node.public_key);
    }
    return changes;
  });
}

Result<> write_host_folders(const Cluster& cluster) {
  if (auto valid = check_shared_secrets(cluster); !valid) return valid;
  const auto keys = config::NodeKeys::read(cluster);
  if (!keys) return fail(keys.error());
  const auto machines = machines_of(cluster);
  for (const auto& [host, machine] : machines) {
    if (auto written = write_host_folder(cluster, host, machine, *keys); !written) return written;
  }
  return hand_out_configuration(cluster, machines);
}

config::Revoked certificates_of(const Cluster& cluster, const std::string& host) {
  config::Revoked found;
  for (const fs::path& file : certificate_files(host_folders(cluster) / host)) {
    const auto serial = serial_in(cluster, file);
    if (serial && !cluster.revoked.contains(*serial)) found.emplace(*serial, host);
  }
  return found;
}

config::Revoked certificates_of_former_hosts(const Cluster& cluster, const config::ClusterChanges& changes) {
  std::map<std::string_view, std::string_view> hosts;  // By node.
  for (const NodeConfig& node : cluster.nodes) hosts[node.name] = node.host;
  for (const NodeConfig& node : changes.put) hosts[node.name] = node.host;
  for (const std::string& name : changes.remove) hosts.erase(name);
  std::set<std::string_view> listed;
  for (const auto& [name, host] : hosts) listed.insert(host);

  config::Revoked found;
  std::error_code no_folder;
  for (const auto& entry : fs::directory_iterator(host_folders(cluster), no_folder)) {
    const std::string host = entry.path().filename();
    if (!listed.contains(host)) found.merge(certificates_of(cluster, host));
  }
  return found;
}

Result<> drop_unused_secrets(const Cluster& cluster) {
  if (!cluster.has_node_keys()) return {};
  if (cluster.role_tokens.empty()) {
    for (const Role role : config::kRoles) fs::remove(secret_path(cluster, secret::role_token(role)));
  }
  return config::NodeKeys::read(cluster).and_then([&](const config::NodeKeys& keys) {
    return keys.write(secret_path(cluster, secret::kNodeKeys), cluster.all());
  });
}

}  // namespace tidewave::ops
