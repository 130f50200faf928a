#include "node/reload_files.h"

#include <tuple>

#include "config/check.h"
#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/ip_database.h"
#include "config/machine_tls.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "config/settings.h"

namespace tidewave::node {
namespace {

void read_tls_files(const net::TlsFiles& files) {
  std::ignore = net::TlsServer::load({.files = files});
  std::ignore = config::read_file(files.certificate);
  if (!files.authority.empty()) std::ignore = config::read_file(files.authority);
}

}  // namespace

std::shared_ptr<ReadAhead> read_for_reload(const config::Cluster& cluster, const config::NodeConfig& in_force,
                                           const std::function<void()>& more) {
  auto reads = std::make_shared<ReadAhead>();
  const ReadAhead::Use use(reads.get());
  const config::NodeConfig& self = *cluster.find(in_force.name).value_or(&in_force);
  std::ignore = config::read_node_secret(cluster, self);
  std::ignore = config::spans_machines(cluster);
  std::ignore = config::folder_host(cluster);
  for (const std::string& name : config::secrets_of(self.role))
    std::ignore = config::read_keys(cluster, name);
  // A change of a port or of `mutual_tls` may have to wait for a restart.
  read_tls_files(config::machine_tls_files(cluster));
  if (self.tls_port != 0 || in_force.tls_port != 0) {
    const auto https = config::settings_of<config::HttpsSettings>(cluster, self);
    read_tls_files({cluster.resolve(https.certificate), cluster.resolve(https.key)});
  }
  if (self.role == Role::kShield) {
    edition_in_folder(cluster);
    std::ignore = config::key_rotations(cluster);
  }
  if (faces_viewers(self.role)) {
    edge::Configuration edge{.settings = config::settings_of<edge::Settings>(cluster, self)};
    std::ignore =
        (self.role == Role::kEdge ? config::read_ip_databases : config::read_routing_data)(cluster, edge);
  }
  more();
  reads->finish();
  return reads;
}

timeline::SharedEdition edition_in_folder(const config::Cluster& cluster) {
  return ReadAhead::read("edition", [&] { return config::edition_of(cluster); });
}

}  // namespace tidewave::node
