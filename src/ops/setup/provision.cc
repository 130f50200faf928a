#include "ops/setup/provision.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/text.h"
#include "config/check.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/host_settings.h"
#include "config/network_files.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "edge/auth/jws.h"
#include "net/tls/certificates.h"
#include "net/tls/tls.h"
#include "ops/setup/issued.h"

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
      [&](const std::string& text) { return config::write_file(to, text, access); });
}

Result<> write_credential(const Result<net::Credential>& made, const fs::path& certificate,
                          const fs::path& key) {
  if (!made) return fail(made.error());
  return write_file(key, made->key, Access::kOwner).and_then([&] {
    return config::write_file(certificate, made->certificate);
  });
}

bool is_revoked(const Cluster& cluster, const fs::path& certificate, const std::vector<std::string>& hosts) {
  const auto for_these = [&](const auto& revoked) { return std::ranges::count(hosts, revoked.second) > 0; };
  return std::ranges::any_of(cluster.revoked, for_these) &&
         cluster.revoked.contains(serial_in(cluster, certificate).value_or(""));
}

// Makes certificates, and holds them back until their numbers are on record.
class Issuer {
 public:
  explicit Issuer(const Cluster& cluster) : cluster_(cluster) {}

  Result<> https(const fs::path& folder, const std::string& host) {
    const config::HttpsSettings files;
    return issue("https", {host, "localhost"}, folder, files.certificate, files.key);
  }

  Result<> machine(const fs::path& folder, const std::vector<std::string>& hosts) {
    const fs::path secrets = "secrets";
    return issue(hosts.empty() ? "operator" : "machine", hosts, folder, secrets / secret::kMachineCertificate,
                 secrets / secret::kMachineKey);
  }

  // For folders in hosts/, which are named after their hosts.
  void record(IssuedCertificates& issued) const {
    for (const Made& made : made_) issued.add(made.serial, made.folder.filename());
  }

  Result<> hand_out() const {
    for (const Made& made : made_) {
      auto written =
          write_credential(made.credential, made.folder / made.certificate, made.folder / made.key);
      if (!written) return written;
    }
    return {};
  }

 private:
  struct Made {
    net::Credential credential;
    std::string serial;
    fs::path folder;
    fs::path certificate;
    fs::path key;
  };

  // Does nothing if the certificate exists and still counts.
  Result<> issue(const std::string& holder, const std::vector<std::string>& hosts, const fs::path& folder,
                 const fs::path& certificate, const fs::path& key) {
    if (fs::exists(folder / certificate) && !is_revoked(cluster_, folder / certificate, hosts)) return {};
    return read_authority(cluster_).and_then([&](const net::Credential& authority) {
      return net::make_certificate(authority, holder, hosts)
          .and_then([&](const net::Credential& made) -> Result<> {
            const auto serial = net::serial_of(made.certificate, authority.certificate);
            if (!serial) return fail("{} is not the key of {}", secret::kAuthorityKey, secret::kAuthority);
            made_.push_back({made, *serial, folder, certificate, key});
            return {};
          });
    });
  }

  const Cluster& cluster_;
  std::vector<Made> made_;
};

Result<> create_certificates(const Cluster& cluster) {
  const bool https = std::ranges::any_of(cluster.nodes, &NodeConfig::tls_port);
  if (!https && !cluster.mutual_tls) return {};
  Issuer issuer(cluster);
  auto done =
      write_credential(net::make_authority("Tidewave " + cluster.id),
                       secret_path(cluster, secret::kAuthority), secret_path(cluster, secret::kAuthorityKey));
  if (done && cluster.mutual_tls) done = issuer.machine(cluster.file.parent_path(), {});
  if (done && https) done = issuer.https(cluster.file.parent_path(), cluster.nodes.front().host);
  return done.and_then([&] { return issuer.hand_out(); });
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

Result<> hand_out_edition(Cluster cluster, const std::map<std::string, Machine>& machines,
                          const std::string& text) {
  cluster.text = Bytes(text);
  cluster.revision = config::revision_of(text);
  const auto networks = packed_networks(cluster);
  if (!networks) return fail(networks.error());
  cluster.packed_networks = Bytes(*networks);
  // Also for the same text, as another may have been put in force without an export since.
  const auto name = name_edition(cluster);
  if (!name) return fail(name.error());
  // A file that is too large for the log can still be copied by hand.
  const auto whole = !fits_in_the_log(cluster)
                         ? Result<std::string>()
                         : sign_edition(cluster, name->number).map(codec::encode<timeline::Edition>);
  Result<> done = whole.map([](const auto&) {});
  for (const auto& [host, machine] : machines) {
    const fs::path folder = host_folders(cluster) / host;
    if (done && machine.roles.contains(Role::kShield))
      done = config::write_file(folder / config::kSignedEditionFile, *whole);
    if (done && !networks->empty() && std::ranges::any_of(machine.roles, faces_viewers))
      done = config::write_file(folder / config::kPackedNetworksFile, *networks);
    if (done) done = config::write_file(folder / config::kEditionFile, name->line());
  }
  return done;
}

// Copies for 20,000 hosts would fill 100 GB, so a large fleet's are hard links to the first.
Result<> hand_out_configuration(const Cluster& cluster, const std::map<std::string, Machine>& machines) {
  constexpr std::size_t kMostInCopies = std::size_t{256} << 20;
  const auto text = config::read_file(cluster.file);
  if (!text) return fail(text.error());
  if (auto dated = hand_out_edition(cluster, machines, *text); !dated) return dated;
  fs::path first;
  for (const auto& [host, machine] : machines) {
    const fs::path path = host_folders(cluster) / host / "cluster.toml";
    if (first.empty() || text->size() * machines.size() <= kMostInCopies) {
      if (auto written = config::write_file(path, *text); !written) return written;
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

fs::path https_record(const Cluster& cluster, const std::string& host) {
  return host_folders(cluster) / host / "secrets" / "https.exported";
}

// Gives the host the operator's HTTPS certificate, if that is from an outside authority.
Result<> pass_on_https(const Cluster& cluster, const std::string& host, const Machine& machine) {
  const config::HttpsSettings names;
  const fs::path folder = host_folders(cluster) / host;
  const auto chain = config::read_file(cluster.resolve(names.certificate));
  if (!chain || serial_in(cluster, cluster.resolve(names.certificate)) ||
      !takes_https(cluster, machine.nodes, *chain))
    return {};
  return net::TlsServer::load({.files = {cluster.resolve(names.certificate), cluster.resolve(names.key)}})
      .and_then([&](const auto&) {
        return copy_file(cluster.resolve(names.key), folder / names.key, Access::kOwner);
      })
      .and_then([&] { return config::write_file(folder / names.certificate, *chain); })
      .and_then([&] { return config::write_file(https_record(cluster, host), config::revision_of(*chain)); });
}

Result<> write_host_folder(const Cluster& cluster, const std::string& host, const Machine& machine,
                           const config::NodeKeys& keys, Issuer& issuer) {
  const fs::path folder = host_folders(cluster) / host;
  const auto hand_over = [&](std::string_view name, Access access) {
    return copy_file(secret_path(cluster, name), folder / "secrets" / name, access);
  };
  auto done = config::write_file(folder / config::kHostFile, host + "\n");
  if (done) done = keys.write(folder / "secrets" / secret::kNodeKeys, machine.nodes);
  if (done && key_rotations(cluster) > 0)
    done = copy_file(cluster.resolve(config::kKeyRotationsFile), folder / config::kKeyRotationsFile,
                     Access::kEveryone);
  std::set<std::string> needed;
  for (const Role role : machine.roles) {
    std::ranges::copy(config::secrets_of(role), std::inserter(needed, needed.end()));
  }
  for (const Role role : config::kRoles) {
    for (const std::string& name : config::secrets_of(role)) {
      if (!needed.contains(name))
        fs::remove(folder / "secrets" / name);
      else if (done)
        done = hand_over(name, Access::kOwner);
    }
  }
  if (done && (cluster.mutual_tls || machine.https)) done = hand_over(secret::kAuthority, Access::kEveryone);
  if (done && cluster.mutual_tls) done = issuer.machine(folder, {machine.names.begin(), machine.names.end()});
  if (done && machine.https) done = pass_on_https(cluster, host, machine);
  if (done && machine.https) done = issuer.https(folder, host);
  return done;
}

struct Secrets {
  std::map<std::string, std::string, std::less<>> by_file;
  config::NodeKeys keys;
};

// Sets the cluster's id, keys and token checks to match, and writes nothing.
Secrets make_secrets(Cluster& cluster) {
  std::map<std::string, std::string, std::less<>> made;
  for (const auto name : {secret::kAdminToken, secret::kIngestToken})
    made.emplace(name, config::make_secret());
  const edge::JwsKey::Pair entry = edge::JwsKey::make_pair();
  made.emplace(secret::kEntryPrivateKey, trim(entry.private_pem));
  made.emplace(secret::kEntryKeys, entry.public_line);
  const auto made_as = [&](std::string_view name) { return made.find(name)->second; };
  for (const Role role : config::kRoles) {
    for (const std::string& name : config::secrets_of(role)) made.emplace(name, config::make_secret());
  }
  cluster.ingest_token = {Digest::of(made_as(secret::kIngestToken))};
  cluster.admin_key = config::PublicKey::of(made_as(secret::kAdminToken));
  cluster.id = config::make_secret().substr(0, 16);

  config::NodeKeys keys;
  for (NodeConfig& node : cluster.nodes) node.public_key = keys.add();
  return {std::move(made), std::move(keys)};
}

Result<> write_secrets(const Cluster& cluster, const Secrets& secrets) {
  for (const auto& [name, value] : secrets.by_file) {
    if (auto written = write_file(secret_path(cluster, name), value + "\n", Access::kOwner); !written)
      return written;
  }
  return secrets.keys.write(cluster).and_then([&] { return create_certificates(cluster); });
}

}  // namespace

Result<net::Credential> read_authority(const Cluster& cluster) {
  const auto certificate = config::read_file(secret_path(cluster, secret::kAuthority));
  const auto key = config::read_file(secret_path(cluster, secret::kAuthorityKey));
  if (!certificate || !key) return fail(certificate ? key.error() : certificate.error());
  return net::Credential{*certificate, *key};
}

Result<> create_secrets(Cluster& cluster) {
  return write_secrets(cluster, make_secrets(cluster));
}

Result<config::ClusterChanges> replace_secrets(const Cluster& cluster) {
  Cluster renewed = cluster;
  const Secrets secrets = make_secrets(renewed);
  config::ClusterChanges changes{.ingest_token = renewed.ingest_token, .admin_key = renewed.admin_key};
  for (const NodeConfig& node : renewed.nodes) {
    if (node.public_key) changes.keys.emplace(node.name, *node.public_key);
  }
  if (auto valid = config::check_edit(cluster, changes); !valid) return fail(valid.error());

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
  fs::remove(secret_path(cluster, secret::kIngestTokens));
  auto created = write_secrets(renewed, secrets);
  if (created && spans_machines(cluster)) created = IssuedCertificates().write(renewed);
  return created.map([&] { return std::move(changes); });
}

Result<> write_host_folders(const Cluster& cluster) {
  if (auto valid = check_shared_secrets(cluster); !valid) return valid;
  const auto keys = config::NodeKeys::read(cluster);
  if (!keys) return fail(keys.error());
  auto issued = IssuedCertificates::read(cluster);
  if (!issued) return fail(issued.error());
  const auto machines = machines_of(cluster);
  Issuer issuer(cluster);
  for (const auto& [host, machine] : machines) {
    if (auto written = write_host_folder(cluster, host, machine, *keys, issuer); !written) return written;
  }
  issuer.record(*issued);
  return issued->write(cluster).and_then([&] { return issuer.hand_out(); }).and_then([&] {
    return hand_out_configuration(cluster, machines);
  });
}

bool has_own_https(const Cluster& cluster, const std::string& host) {
  const std::string name = config::HttpsSettings().certificate;
  const fs::path file = host_folders(cluster) / host / name;
  const auto present = config::read_file(file);
  return present && config::read_file(cluster.resolve(name)) != *present && !serial_in(cluster, file) &&
         config::read_file(https_record(cluster, host)).value_or("") != config::revision_of(*present);
}

bool takes_https(const Cluster& cluster, const config::NodeList& on_host, const std::string& chain) {
  const std::string& host = on_host.front()->host;
  const bool has_viewers = std::ranges::any_of(
      on_host, [](const NodeConfig* node) { return faces_viewers(node->role) && node->tls_port != 0; });
  return (has_viewers || net::names_host(chain, host)) && !has_own_https(cluster, host);
}

Result<> hand_out_https(const Cluster& cluster) {
  for (const auto& [host, machine] : machines_of(cluster)) {
    if (!machine.https) continue;
    if (auto passed = pass_on_https(cluster, host, machine); !passed) return passed;
  }
  return {};
}

Result<> drop_replaced_secrets(const Cluster& before, const Cluster& after) {
  std::set<std::optional<config::PublicKey>> kept;
  for (const NodeConfig& node : after.nodes) kept.insert(node.public_key);
  return config::NodeKeys::read(after).and_then([&](config::NodeKeys keys) {
    for (const NodeConfig& node : before.nodes) {
      if (node.public_key && !kept.contains(node.public_key)) keys.drop(*node.public_key);
    }
    return keys.write(after);
  });
}

}  // namespace tidewave::ops
