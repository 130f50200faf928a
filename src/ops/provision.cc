#include "ops/provision.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "config/check.h"
#include "config/files.h"
#include "config/host_settings.h"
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

Result<> copy_file(const fs::path& from, const fs::path& to, Access access) {
  return config::read_file(from).and_then(
      [&](const std::string& text) { return write_file(to, text, access); });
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

// Does nothing if the certificate exists.
Result<> issue(const Cluster& cluster, const std::string& holder, const std::vector<std::string>& hosts,
               const fs::path& certificate, const fs::path& key) {
  if (fs::exists(certificate)) return {};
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
  std::set<Role> roles;
  std::set<std::string> names;  // By which it is called.
  bool https = false;
};

std::map<std::string, Machine> machines_of(const Cluster& cluster) {
  std::map<std::string, Machine> machines;
  for (const NodeConfig& node : cluster.nodes) {
    Machine& machine = machines[node.host];
    machine.roles.insert(node.role);
    machine.names.insert({node.host, node.address().host});
    machine.https |= node.tls_port != 0;
  }
  return machines;
}

Result<> write_host_folder(const Cluster& cluster, const std::string& host, const Machine& machine) {
  const fs::path folder = host_folders(cluster) / host;
  const auto hand_over = [&](std::string_view name, Access access) {
    return copy_file(secret_path(cluster, name), folder / "secrets" / name, access);
  };
  auto done = config::write_file(folder / config::kHostFile, host + "\n");
  if (done) done = copy_file(cluster.file, folder / "cluster.toml", Access::kEveryone);
  std::set<std::string> needed;
  for (const Role role : machine.roles)
    std::ranges::copy(secrets_of(role), std::inserter(needed, needed.end()));
  for (const Role role : config::kRoles) {
    for (const std::string& name : secrets_of(role)) {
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
    for (const std::string& name : secrets_of(role)) made.emplace(name, config::make_secret());
    cluster.node_tokens[role] = {Digest::of(made_as(secret::node_token(role)))};
  }
  cluster.ingest_token = {Digest::of(made_as(secret::kIngestToken))};
  cluster.admin_key = config::AdminKey::of(made_as(secret::kAdminToken));
  cluster.id = config::make_secret().substr(0, 16);

  for (const auto& [name, value] : made) {
    if (auto written = write_file(secret_path(cluster, name), value + "\n", Access::kOwner); !written)
      return written;
  }
  return create_certificates(cluster);
}

Result<> write_host_folders(const Cluster& cluster) {
  if (auto valid = check_shared_secrets(cluster); !valid) return valid;
  for (const auto& [host, machine] : machines_of(cluster)) {
    if (auto written = write_host_folder(cluster, host, machine); !written) return written;
  }
  return {};
}

}  // namespace tidewave::ops
