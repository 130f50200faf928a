#include "config/sites.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/ip.h"
#include "edge/settings.h"

namespace tidewave::config {
namespace {

std::optional<std::vector<std::string>> read_overflow(TableReader& table, const overload::Directory& known) {
  if (!table.has("overflow")) return std::nullopt;
  const toml::array* list = table.find("overflow")->as_array();
  auto names = list != nullptr && list->empty() ? std::vector<std::string>() : table.texts("overflow");
  for (const std::string& name : names) {
    if (!known.contains(name)) table.reject("overflow", fmt::format(R"(no edge has site = "{}")", name));
  }
  return names;
}

std::vector<std::uint32_t> read_asns(TableReader& table) {
  std::vector<std::uint32_t> asns;
  const toml::node* node = table.find("asns");
  if (node == nullptr) return asns;
  if (const toml::array* list = node->as_array()) {
    for (const toml::node& item : *list)
      asns.push_back(item.is_integer() ? item.value_or(std::uint32_t{0}) : 0);
  }
  if (!node->is_array() || std::ranges::count(asns, 0) > 0)
    table.reject("asns", "`asns` must be a list of AS numbers from 1 to 4294967295, like [64500, 64501]");
  return asns;
}

std::optional<overload::Location> read_location(TableReader& table) {
  const toml::node* node = table.find("location");
  if (node == nullptr) return std::nullopt;
  if (const toml::array* pair = node->as_array(); pair != nullptr && pair->size() == 2) {
    const overload::Location location{(*pair)[0].value_or(1000.0), (*pair)[1].value_or(1000.0)};
    if (std::abs(location.latitude) <= 90 && std::abs(location.longitude) <= 180) return location;
  }
  table.reject("location", "`location` must be a latitude and a longitude in degrees, like [38.7, -9.1]");
  return std::nullopt;
}

bool is_on_one_machine(const Cluster& cluster) {
  NodeList nodes = cluster.all();
  std::erase_if(nodes,
                [](const NodeConfig* node) { return !faces_viewers(node->role) || node->joined_cell; });
  return std::ranges::all_of(nodes, is_loopback_host, &NodeConfig::host) ||
         std::ranges::all_of(nodes, [&](const NodeConfig* node) { return node->host == nodes[0]->host; });
}

void check_routers_reach_sites(TableReader& root, const Cluster& cluster) {
  if (cluster.with_role(Role::kRouter).empty()) return;
  for (const auto& [name, site] : cluster.directory()) {
    if (!site.settings.url.empty() || std::ranges::any_of(site.edges, &overload::EdgeListing::has_own_name))
      continue;
    root.reject("sites",
                fmt::format("routers have no name under which to send viewers to site {0}; set `url` "
                            "in [sites.{0}], or give its edges floating addresses or public URLs",
                            name));
  }
}

}  // namespace

std::string read_url(TableReader& table, std::string_view key) {
  std::string url = table.text(key, "");
  if (url.ends_with('/')) url.pop_back();
  if (const Result<> valid = edge::check_base_url(key, url); !valid) table.reject(key, valid.error().message);
  return url;
}

bool is_ip_address(std::string_view text) {
  return IpAddress::parse(text).has_value();
}

void read_public_names(TableReader& table, NodeConfig& node) {
  if (node.role == Role::kEdge) node.public_url = read_url(table, "public_url");
  if (!faces_viewers(node.role)) return;
  node.floating_address = table.text("floating_address", "");
  if (!node.floating_address.empty() && !is_ip_address(node.floating_address))
    table.reject("floating_address", "`floating_address` must be an IP address, with no port");
}

std::string read_region(TableReader& table) {
  std::string region = table.text("region", "");
  if (!region.empty() && !is_plain_name(region))
    table.reject("region", "`region` must be 1 to 64 letters, digits, dots, dashes or underscores");
  return region;
}

void read_sites(TableReader& root, Cluster& cluster) {
  const overload::Directory known = cluster.directory();
  NetworkSet networks;
  TableReader tables = root.table("sites");
  for (const std::string& name : tables.table_keys()) {
    TableReader table = tables.table(name);
    if (!known.contains(name))
      tables.reject(name, fmt::format(R"(no edge has site = "{}"; remove this table, or add one)", name));
    const auto& site = cluster.sites[name] = {.url = read_url(table, "url"),
                                              .networks = table.texts("networks"),
                                              .overflow = read_overflow(table, known),
                                              .region = read_region(table),
                                              .asns = read_asns(table),
                                              .networks_file = table.text("networks_file", ""),
                                              .location = read_location(table),
                                              .exclusive = table.flag("exclusive", false),
                                              .overflow_only = table.flag("overflow_only", false)};
    if (site.overflow_only && !site.overflow)
      table.reject("overflow_only", "`overflow_only` needs an `overflow`");
    if (site.exclusive && site.networks.empty() && site.asns.empty() && site.networks_file.empty())
      table.reject("exclusive",
                   "nobody could use this site; give it `asns`, `networks` or a `networks_file`");
    for (const std::string& network : site.networks) {
      const Result<IpNetwork> parsed = IpNetwork::parse(network);
      if (!parsed) table.reject("networks", fmt::format("`networks`: {}", parsed.error().message));
      if (parsed && !networks.add(*parsed, true))
        table.reject("networks", fmt::format("`networks`: {} is listed twice; give it to one site", network));
    }
    table.finish();
  }
  tables.finish();
  check_routers_reach_sites(root, cluster);
}

std::vector<std::string> edges_that_routers_miss(const Cluster& cluster) {
  const NodeList routers = cluster.with_role(Role::kRouter);
  if (routers.empty()) return {};
  const bool needs_https = std::ranges::any_of(routers, &NodeConfig::tls_port);
  std::vector<std::string> missed;
  for (const auto& [name, site] : cluster.directory()) {
    if (needs_https ? overload::is_https(site.settings.url) : !site.settings.url.empty()) continue;
    for (const overload::EdgeListing& edge : site.edges) {
      if (!(needs_https ? edge.has_https_name() : edge.has_own_name())) missed.push_back(edge.name);
    }
  }
  return missed;
}

Result<> check_https_redirects(const Cluster& cluster) {
  if (std::ranges::none_of(cluster.with_role(Role::kRouter), &NodeConfig::tls_port)) return {};
  for (const auto& [name, site] : cluster.directory()) {
    if (overload::is_https(site.settings.url) ||
        std::ranges::any_of(site.edges, &overload::EdgeListing::has_https_name))
      continue;
    return fail(
        "{0}: routers have a `tls_port`, but no HTTPS name under which to send viewers to site {1}; "
        "give its edges an https `public_url`, or set such a `url` in [sites.{1}]",
        cluster.file.string(), name);
  }
  return {};
}

std::string sites_to_toml(const Cluster& cluster) {
  const auto list = [](const std::vector<std::string>& items) {
    return items.empty() ? "[]" : fmt::format("[\"{}\"]", fmt::join(items, "\", \""));
  };
  std::string text;
  for (const auto& [name, site] : cluster.sites) {
    text += fmt::format("\n[sites.\"{}\"]\n", name);
    if (!site.region.empty()) text += fmt::format("region = \"{}\"\n", site.region);
    if (!site.url.empty()) text += fmt::format("url = \"{}\"\n", site.url);
    if (!site.networks.empty()) text += fmt::format("networks = {}\n", list(site.networks));
    if (site.overflow) text += fmt::format("overflow = {}\n", list(*site.overflow));
    if (!site.asns.empty()) text += fmt::format("asns = [{}]\n", fmt::join(site.asns, ", "));
    if (!site.networks_file.empty())
      text += (std::ostringstream() << "networks_file = " << toml::value(site.networks_file) << '\n').str();
    if (const auto& at = site.location)
      text += fmt::format("location = [{}, {}]\n", at->latitude, at->longitude);
    if (site.overflow_only) text += "overflow_only = true\n";
    if (site.exclusive) text += "exclusive = true\n";
  }
  return text;
}

// An edge's own host name is given out only on one machine. Between machines, a viewer who was sent to it
// would have no other address to try when that edge dies.
bool is_loopback_host(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

overload::Directory Cluster::directory() const {
  const bool one_machine = is_on_one_machine(*this);
  overload::Directory directory;
  for (const NodeConfig* node : with_role(Role::kEdge)) {
    overload::EdgeListing edge{node->name, node->public_url, node->floating_address,
                               false,      node->port,       node->tls_port};
    if (one_machine && !edge.has_own_name() && !node->advertise) {
      edge.host = node->host;
      edge.on_this_machine = true;
    }
    directory[node->site].edges.push_back(std::move(edge));
  }
  for (const auto& [name, settings] : sites) {
    if (const auto site = directory.find(name); site != directory.end()) site->second.settings = settings;
  }
  return directory;
}

}  // namespace tidewave::config
