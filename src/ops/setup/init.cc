#include "ops/setup/init.h"

#include <nlohmann/json.hpp>

#include "config/files.h"
#include "config/secrets.h"
#include "ops/process/process.h"
#include "ops/setup/free_ports.h"
#include "ops/setup/hosts_file.h"
#include "ops/setup/issued.h"
#include "ops/setup/placement.h"
#include "ops/setup/provision.h"

namespace tidewave::ops {
namespace {

namespace fs = std::filesystem;
using config::Cluster;
using config::NodeConfig;
using config::Role;

Result<> place_nodes(Cluster& cluster, const InitOptions& options, int base_port) {
  Placement placement(cluster, base_port, {options.tls, options.tls});
  const auto region = [&](int number) { return fmt::format("region-{}", number % options.regions); };
  for (const auto& [role, count] : {std::pair{Role::kOrigin, 3},
                                    {Role::kShield, options.shields},
                                    {Role::kEdge, options.edges},
                                    {Role::kRouter, options.routers}}) {
    for (int i = 0; i < count; ++i) {
      const int site = i * options.sites / count;
      auto node = placement.place(role, "127.0.0.1", fmt::format("site-{}", site));
      if (!node) return fail(node.error());
      if (options.regions > 1 && role == Role::kEdge) cluster.sites[node->site].region = region(site);
      if (options.regions > 1 && role != Role::kEdge) node->region = region(i);
      cluster.nodes.push_back(std::move(*node));
    }
  }
  return {};
}

Result<std::uint16_t> choose_base_port(const InitOptions& options) {
  if (options.base_port != 0) return options.base_port;
  constexpr int kRoomToGrow = 16;
  const int ports_per_node = options.tls ? 4 : 3;
  return find_free_ports(3 + (3 + options.shields + options.edges + options.routers) * ports_per_node +
                         kRoomToGrow);
}

// Writes a placed cluster into an empty folder, and reads it back as a node would.
Result<Cluster> create(Cluster cluster, const fs::path& given_dir, Result<> (*finish)(const Cluster&)) {
  // The folder that is checked must be the one that is written, also for "" and "missing/..".
  const fs::path dir = (fs::current_path() / given_dir).lexically_normal();
  std::error_code error;
  if (fs::exists(dir, error) && !(fs::is_directory(dir, error) && fs::is_empty(dir, error))) {
    return fail("{} is not an empty folder; choose another, so that no cluster's keys are overwritten",
                dir.string());
  }
  // A new folder is the caller's, and so are the secrets in it, whoever owns the one above.
  fs::create_directories(dir, error);
  cluster.file = dir / "cluster.toml";
  auto created = create_secrets(cluster)
                     .and_then([&] { return save(cluster); })
                     .and_then([&] { return finish(cluster); })
                     .and_then([&] { return config::load(cluster.file); });
  if (!created) {
    for (const auto& entry : fs::directory_iterator(dir, error)) fs::remove_all(entry.path(), error);
  }
  return created;
}

nlohmann::ordered_json describe(const Cluster& cluster, const NodeConfig& node) {
  nlohmann::ordered_json json{{"name", node.name},
                              {"role", to_string(node.role)},
                              {"url", url_of(node, node.port)},
                              {"admin_url", url_of(node, node.admin_port)},
                              {"command", node_command(cluster, node)}};
  if (node.role == Role::kOrigin) json["data_dir"] = cluster.resolve(node.data_dir);
  if (faces_viewers(node.role)) json["site"] = node.site;
  if (const std::string region = cluster.region_of(node); !region.empty()) json["region"] = region;
  if (node.tls_port != 0)
    json[faces_viewers(node.role) ? "tls_url" : "ingest_tls_url"] = url_of(node, node.tls_port);
  return json;
}

}  // namespace

Result<Cluster> init(const InitOptions& options) {
  Cluster cluster{.settings = options.settings,
                  .channel_defaults = options.channel_defaults,
                  .channels = options.channels,
                  .sites = options.site_settings};
  for (const Role role : config::kRoles) cluster.settings.try_emplace(role);
  for (const Role role : {Role::kEdge, Role::kRouter}) cluster.settings[role].try_emplace("loops", 1);
  return choose_base_port(options)
      .and_then([&](int base_port) { return place_nodes(cluster, options, base_port); })
      .and_then([&] { return create(cluster, options.dir, write_node_list); });
}

Result<Cluster> init_from_hosts(const fs::path& dir, const fs::path& hosts_file) {
  return read_hosts_file(hosts_file).and_then([&](const Cluster& cluster) {
    return create(cluster, dir, [](const Cluster& saved) {
      return IssuedCertificates().write(saved).and_then([&] { return write_host_folders(saved); });
    });
  });
}

Result<> write_node_list(const Cluster& cluster) {
  const auto ingest_token = read_secret(cluster, config::secret::kIngestToken);
  if (!ingest_token) return fail(ingest_token.error());
  nlohmann::ordered_json list{{"ingest_token", *ingest_token}};
  for (const NodeConfig& node : cluster.nodes) list["nodes"].push_back(describe(cluster, node));
  return write_file(cluster.resolve("nodes.json"), list.dump(2) + "\n", config::Access::kOwner);
}

std::string url_of(const NodeConfig& node, std::uint16_t port) {
  return fmt::format("{}://{}", port == node.tls_port ? "https" : "http",
                     config::to_string(Address{node.host, port}));
}

}  // namespace tidewave::ops
