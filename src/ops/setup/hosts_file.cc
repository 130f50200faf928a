#include "ops/setup/hosts_file.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "config/sites.h"
#include "config/toml_reader.h"
#include "edge/settings.h"
#include "ops/setup/placement.h"

namespace tidewave::ops {
namespace {

using config::Role;
using config::TableReader;

constexpr int kMostNodes = 50'000;

bool is_base_url(std::string_view url) {
  return edge::check_base_url("", url).has_value();
}

std::vector<std::string> read_names(TableReader& table, std::string_view key,
                                    bool (*is_valid)(std::string_view),
                                    std::string_view rule = "have only letters, digits, dots and dashes") {
  std::vector<std::string> names;
  for (const std::string& pattern : table.texts(key)) {
    const auto expanded = expand_range(pattern);
    if (!expanded) {
      table.reject(key, fmt::format("`{}`: {}", key, expanded.error().message));
    } else if (!is_valid(expanded->front())) {
      table.reject(key, fmt::format(R"(`{}`: "{}" must {})", key, pattern, rule));
    } else if (names.size() < kMostNodes) {
      names.insert(names.end(), expanded->begin(), expanded->end());
    }
  }
  return names;
}

// The ports that viewers call, where they are not to follow from `base_port`. Zero if they are.
struct ViewerPorts {
  std::uint16_t plain;
  std::uint16_t tls;

  explicit ViewerPorts(TableReader& table)
      : plain(table.number("viewer_port", {1, 65535}, 0)),
        tls(table.number("viewer_tls_port", {1, 65535}, 0)) {}

  Result<> give_to(config::NodeConfig& node, const config::Cluster& cluster) const {
    if (!faces_viewers(node.role) || (plain == 0 && tls == 0)) return {};
    if (tls != 0 && node.tls_port == 0) return fail("`viewer_tls_port` needs `tls = true` at the top");
    if (plain != 0) node.port = plain;
    if (tls != 0) node.tls_port = tls;
    std::set<std::uint16_t> taken;
    const auto clashes = [&](const config::NodeConfig& other) {
      return other.host == node.host && std::ranges::any_of(config::kPortFields, [&](const auto& field) {
               return other.*field.member != 0 && !taken.insert(other.*field.member).second;
             });
    };
    if (!clashes(node) && std::ranges::none_of(cluster.nodes, clashes)) return {};
    return fail("`viewer_port` or `viewer_tls_port` would be used twice on {}", node.host);
  }
};

// One [[hosts]] table: the same nodes on each of its hosts, with the edges dealt to its sites in turn.
void read_group(TableReader& table, Placement& placement, config::Cluster& cluster) {
  const auto hosts = read_names(table, "names", config::is_host_name);
  auto sites = read_names(table, "sites", config::is_plain_name);
  if (sites.empty()) sites.emplace_back("site-0");
  const auto addresses = read_names(table, "floating_addresses", config::is_ip_address, "be an IP address");
  const auto urls = read_names(table, "public_urls", is_base_url, "be an http or https URL");
  std::map<Role, std::int64_t> counts;
  for (const Role role : config::kRoles)
    counts[role] = table.number(fmt::format("{}s", to_string(role)), {0, 10'000}, 0);
  const std::string region = config::read_region(table);
  const ViewerPorts viewer_ports(table);
  table.finish();
  if (hosts.empty())
    table.reject("names", R"(`names` is missing from this table; add names = ["a.example.net"])");

  // Floating addresses go to the table's edges in turn, or to its routers if it has no edges.
  const Role floating = counts[Role::kEdge] > 0 ? Role::kEdge : Role::kRouter;
  if (!addresses.empty() && addresses.size() != hosts.size() * counts[floating])
    return table.reject("floating_addresses",
                        fmt::format("`floating_addresses` must have one for each {}", to_string(floating)));
  if (!urls.empty() && urls.size() != hosts.size() * counts[Role::kEdge])
    return table.reject("public_urls", "`public_urls` must have one for each edge");

  std::size_t edges = 0;
  auto address = addresses.begin();
  for (const std::string& host : hosts) {
    for (const auto& [role, count] : counts) {
      for (int i = 0; i < count; ++i) {
        if (cluster.nodes.size() == kMostNodes)
          return table.reject("names", "a cluster has at most 50,000 nodes");
        auto node = placement.place(role, host, role == Role::kEdge ? sites[edges++ % sites.size()] : "");
        if (!node) return table.reject("names", node.error().message);
        if (const Result<> given = viewer_ports.give_to(*node, cluster); !given)
          return table.reject("names", given.error().message);
        if (role == floating && address != addresses.end()) node->floating_address = *address++;
        if (role == Role::kEdge && !urls.empty()) node->public_url = urls[edges - 1];
        node->region = region;
        if (count > 1) share_cores(*node, cluster);
        confine_to_loopback_host(*node);
        cluster.nodes.push_back(std::move(*node));
      }
    }
  }
}

// A [[hosts]] table gives its region to all its nodes, but an edge's belongs to its site.
void move_regions_to_sites(TableReader& root, config::Cluster& cluster) {
  for (config::NodeConfig& node : cluster.nodes) {
    if (node.role != Role::kEdge || node.region.empty()) continue;
    std::string& region = cluster.sites[node.site].region;
    if (!region.empty() && region != node.region) {
      root.reject("hosts", fmt::format("site {} is in regions {} and {}; give each region its own `sites`",
                                       node.site, region, node.region));
    }
    region = std::exchange(node.region, {});
  }
}

void check_counts(TableReader& root, const config::Cluster& cluster) {
  if (const std::size_t origins = cluster.with_role(Role::kOrigin).size(); origins != 3) {
    root.reject("hosts", fmt::format("`origins` must add up to 3 over all hosts, not {}", origins));
  }
  for (const Role role : {Role::kShield, Role::kEdge}) {
    if (!cluster.with_role(role).empty()) continue;
    root.reject("hosts",
                fmt::format("no host has any {0}s; add `{0}s = 1` to a [[hosts]] table", to_string(role)));
  }
}

}  // namespace

Result<std::vector<std::string>> expand_range(std::string_view pattern) {
  if (pattern.find('{') == std::string_view::npos) return std::vector{std::string(pattern)};
  std::string_view suffix = pattern;
  const std::string_view prefix = take_until(suffix, '{');
  const std::string_view first_digits = take_until(suffix, '.');
  const bool has_dots = take_prefix(suffix, ".") && suffix.find('}') != std::string_view::npos;
  const auto first = parse_number<std::uint16_t>(first_digits);
  const auto last = parse_number<std::uint16_t>(take_until(suffix, '}'));
  if (!has_dots || !first || !last || *first > *last) {
    return fail(R"("{}" must hold a rising range, like "edge{{1..40}}")", pattern);
  }
  std::vector<std::string> names;
  for (int number = *first; number <= *last; ++number) {
    names.push_back(fmt::format("{}{:0{}}{}", prefix, number, first_digits.size(), suffix));
  }
  return names;
}

Result<config::Cluster> read_hosts_file(const std::filesystem::path& file) {
  auto toml = config::TomlFile::read(file);
  if (!toml) return fail(toml.error());

  TableReader root(*toml);
  config::Cluster cluster;
  cluster.mutual_tls = root.flag("mutual_tls", true);
  read_settings_tables(root, cluster);
  for (auto& [role, settings] : cluster.settings) settings.try_emplace("listen", "::");

  // Origins serve HTTPS unless it is refused, so that the ingest token does not travel in the clear. For
  // viewers it is off, as it needs public names and a certificate that browsers trust. Turn it on wherever
  // they come over a network that is not yours. See journal/safe-fleet-defaults.md, and for its cost
  // journal/tls-records.md.
  Placement placement(cluster, root.number("base_port", {1, 65535}, kDefaultBasePort),
                      {.origins = root.flag("tls", true), .viewers = root.flag("tls", false)});
  for (TableReader& group : root.tables("hosts")) read_group(group, placement, cluster);
  read_sites(root, cluster);
  move_regions_to_sites(root, cluster);
  root.finish();
  check_counts(root, cluster);
  if (!toml->outcome) return fail(toml->outcome.error());
  return cluster;
}

}  // namespace tidewave::ops
