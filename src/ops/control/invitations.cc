#include "ops/control/invitations.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <set>

#include "base/codec.h"
#include "base/text.h"
#include "config/files.h"
#include "config/host_settings.h"
#include "config/join_token.h"
#include "config/joined_edges.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "config/sites.h"
#include "edge/settings.h"
#include "net/tls/tls.h"
#include "ops/control/editions.h"
#include "ops/progress.h"
#include "ops/setup/issued.h"
#include "ops/setup/provision.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::JoinToken;
using config::NodeConfig;
using timeline::Invitation;

Result<JoinToken> token_with_id(const Cluster& cluster, const std::string& id) {
  return read_secret(cluster, config::secret::kAdminToken).map([&](const std::string& admin_token) {
    const std::string secret = Digest::of(config::sign("tidewave invitation " + id, admin_token)).hex();
    return JoinToken{id, secret, cluster.admin_key.hex()};
  });
}

// The certificate under [edge].
Result<net::TlsFiles> shared_https_files(const Cluster& cluster) {
  const auto https = config::overridden(config::HttpsSettings(), cluster.settings.at(Role::kEdge));
  const net::TlsFiles files{cluster.resolve(https.certificate), cluster.resolve(https.key)};
  if (cluster.mutual_tls && serial_in(cluster, files.certificate))
    return fail("{} is from the cluster's own authority, so it would let them pose as a listed host",
                files.certificate);
  return net::TlsServer::load({.files = files}).map([&](const auto&) { return net::TlsFiles(files); });
}

Result<JoinToken::Files> files_for_edges(const Cluster& cluster, bool https) {
  JoinToken::Files files;  // At first with paths in place of the contents.
  if (https) {
    const auto paths = shared_https_files(cluster);
    if (!paths) return fail(paths.error());
    const config::HttpsSettings names;
    files[std::filesystem::path(names.certificate).filename()] = paths->certificate;
    files[std::filesystem::path(names.key).filename()] = paths->key;
  }
  for (auto& [name, content] : files) {
    auto read = config::read_file(content);
    if (!read) return fail(read.error());
    content = *std::move(read);
  }
  for (const std::string& name : config::secrets_of(Role::kEdge)) {
    const auto text =
        read_keys(cluster, name).and_then([&](const auto&) { return text_of_secret(cluster, name); });
    if (!text) return fail(text.error());
    files[name] = *text;
  }
  return files;
}

Result<std::string> networks_around(const NodeList& edges) {
  std::set<std::string> networks;
  for (const NodeConfig* edge : edges) {
    const auto address = IpAddress::parse(edge->host);
    if (!address) return fail("{} is listed by name, so give --networks, like 203.0.113.0/24", edge->host);
    const int bits = address->is_v4() ? 24 : 64;
    const IpAddress first = address->first_bits(bits + (address->is_v4() ? IpNetwork::kBitsBeforeV4 : 0));
    networks.insert(fmt::format("{}/{}", first.text(), bits));
  }
  return fmt::format("{}", fmt::join(networks, ","));
}

Result<> check_url_pattern(const std::string& pattern) {
  const std::string url = config::public_url_of(pattern, {.host = "192.0.2.1", .ports = {1, 2}});
  if (pattern.empty() || (edge::check_base_url("", url) &&
                          url != config::public_url_of(pattern, {.host = "192.0.2.2", .ports = {3, 4}})))
    return {};
  return fail(
      "--public-url must give each edge a URL of its own, like https://{{dashed-host}}.edges.example.net");
}

// Fills in what follows from the site's listed edges.
Result<> complete(const Cluster& cluster, Invitation& wish) {
  NodeList edges = cluster.with_role(Role::kEdge);
  const std::string example = edges.front()->site;
  std::erase_if(edges, [&](const NodeConfig* edge) { return edge->site != wish.site; });
  if (edges.empty())
    return fail(R"(no edge in cluster.toml has site = "{}"; use a listed site, such as "{}")", wish.site,
                example);
  const auto networks = wish.networks.empty() ? networks_around(edges) : Result<std::string>(wish.networks);
  if (!networks) return fail(networks.error());
  if (const auto valid = parse_networks(*networks); !valid)
    return fail("--networks: {}", valid.error().message);
  if (parse_networks(*networks)->empty()) return fail("--networks names no network");
  wish.networks = *networks;
  if (std::ranges::any_of(edges, &NodeConfig::tls_port)) {
    const auto files = shared_https_files(cluster);
    wish.https = files.has_value();
    if (!files)
      warn("These edges will not serve HTTPS: {}. Set `tls_certificate` and `tls_key` under [edge].",
           files.error().message);
  }
  return check_url_pattern(wish.public_url);
}

Result<> add_certificate(const Cluster& cluster, JoinToken& token, Invitation& invitation) {
  if (!cluster.mutual_tls) return {};
  return read_authority(cluster).and_then([&](const net::Credential& authority) -> Result<> {
    const auto made = make_certificate(authority, config::kJoinedCommonName,
                                       {config::joined_certificate_name(invitation.site)});
    if (!made) return fail(made.error());
    const auto serial = net::serial_of(made->certificate, authority.certificate);
    if (!serial)
      return fail("{} is not the key of {}", config::secret::kAuthorityKey, config::secret::kAuthority);
    token.authority = authority.certificate;
    token.certificate = made->certificate;
    token.certificate_key = made->key;
    invitation.serial = *serial;
    return {};
  });
}

Result<> order_membership(Orders& orders, const timeline::ChangeMembership& change) {
  return orders.order_an_origin({"membership", {{"change", to_base64(codec::encode(change))}}})
      .map([](const std::string&) {});
}

// Several, as one may be down or outdated when an edge first starts.
std::string join_urls(const Cluster& cluster, const std::vector<Member>& parents) {
  constexpr std::size_t kMostUrls = 3;
  std::vector<std::string> urls;
  for (const Member& parent : parents) {
    if (urls.size() < kMostUrls)
      urls.push_back((cluster.mutual_tls ? "https://" : "http://") + config::to_string(parent.address));
  }
  return fmt::format("{}", fmt::join(urls, ","));
}

Result<std::string> host_that_waits(Orders& orders, const NodeList& nodes) {
  const NodeList running = orders.running(nodes);
  std::set<std::string> hosts;
  for (const NodeConfig* node : nodes) {
    if (std::ranges::count(running, node) == 0) hosts.insert(node->host);
  }
  if (hosts.size() == 1) return *hosts.begin();
  if (hosts.empty()) return fail("no host of cluster.toml is waiting for one; `tidewave add` lists another");
  return fail("each host has a token of its own; give --host with one of {}",
              list_briefly({hosts.begin(), hosts.end()}));
}

// The shared keys come with the edition, as they may have been rotated by then.
Result<JoinToken::Files> own_files_of(const Cluster& cluster, const std::string& host) {
  const config::HttpsSettings https;
  const std::filesystem::path folder = host_folders(cluster) / host / "secrets";
  JoinToken::Files files;
  namespace secret = config::secret;
  for (const std::filesystem::path name : std::initializer_list<std::string_view>{
           secret::kNodeKeys, secret::kAuthority, secret::kMachineCertificate, secret::kMachineKey,
           https.certificate, https.key}) {
    const std::filesystem::path file = folder / name.filename();
    if (name != secret::kNodeKeys && !exists(file)) continue;
    auto content = config::read_file(file);
    if (!content) return fail("{}; run `tidewave apply` first", content.error().message);
    files.emplace(name.filename(), *std::move(content));
  }
  return files;
}

std::string utc_text(WallTime time) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace

Result<std::string> invite(const Cluster& cluster, Invitation wish) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  wish.id = config::make_secret().substr(0, 12);
  auto token = token_with_id(cluster, wish.id);
  if (!token) return fail(token.error());
  wish.key = config::PublicKey::of(token->secret).hex();
  wish.admin_key = token->admin_key;
  return complete(cluster, wish)
      .and_then([&] { return read_editions(*orders); })
      .and_then([&](const timeline::Editions& editions) { return has_newest_secrets(cluster, editions); })
      .and_then([&] { return add_certificate(cluster, *token, wish); })
      .and_then([&] { return files_for_edges(cluster, wish.https); })
      .and_then([&](const JoinToken::Files& files) {
        token->https = wish.https;
        wish.files = token->encrypt(files);
        wish.rotations = key_rotations(cluster);
        return commit_first_edition(*orders, cluster);
      })
      .and_then([&] { return order_membership(*orders, {wish}); })
      .map([&] {
        warn(
            "Invitation {} admits up to {} edges in {} to {}, until {}. Keep the token secret. On each, "
            "run:\n"
            "  tidewave edge --join {} --token-file FILE",
            wish.id, wish.max_edges, wish.networks, wish.site, utc_text(wish.expires),
            join_urls(cluster, cluster.fleet().shields));
        return token->text();
      });
}

Result<std::string> invite_host(const Cluster& cluster, Role role, std::string host) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  if (!spans_machines(cluster))
    return fail("this cluster is on one machine, whose nodes share its folder; use `tidewave add {}`",
                to_string(role));
  NodeList nodes = cluster.with_role(role);
  const auto chosen = host.empty() ? host_that_waits(*orders, nodes) : std::move(host);
  if (!chosen) return fail(chosen.error());
  std::erase_if(nodes, [&](const NodeConfig* node) { return node->host != *chosen; });
  if (nodes.empty())
    return fail("cluster.toml has no {0} on {1}; run `tidewave add {0} --host {1}`, and `tidewave apply`",
                to_string(role), *chosen);

  const auto editions = commit_running_edition(*orders, cluster);
  if (!editions) return fail(editions.error());
  JoinToken token{
      .admin_key = cluster.admin_key.hex(), .host = *chosen, .role = std::string(to_string(role))};
  for (const NodeConfig* node : nodes) {
    if (!editions->last || !node->public_key ||
        text_in_force(*editions).find(node->public_key->hex()) == std::string_view::npos)
      return fail("the cluster does not know {} by this folder's key yet; run `tidewave apply` first",
                  node->name);
    token.nodes.push_back(node->name);
  }
  return own_files_of(cluster, token.host).map([&](JoinToken::Files files) {
    token.host_files = std::move(files);
    const Fleet fleet = cluster.fleet();
    warn(
        "This token holds the private keys of {0}, until `tidewave rekey {0}`. Keep it secret. On that host, "
        "run:\n"
        "  tidewave {1} --join {2} --token-file FILE{3}",
        token.host, token.role, join_urls(cluster, role == Role::kShield ? fleet.origins : fleet.shields),
        nodes.size() > 1 ? " --name NAME" : "");
    return token.text();
  });
}

Result<> list_invitations(const Cluster& cluster) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  const NodeList origins = orders->running(cluster.with_role(Role::kOrigin));
  if (origins.empty()) return fail("no origin answers; `tidewave status` shows why");
  return orders->membership(origins).map([](const timeline::Membership& membership) {
    if (membership.invitations.empty()) say("There is no invitation.");
    for (const auto& [id, one] : membership.invitations) {
      say("{}  site {}, {} of {} edges, in {}, until {}", id, one->site, membership.count_edges(*one),
          one->max_edges, one->networks, utc_text(one->expires));
    }
  });
}

Result<> revoke_invitation(const Cluster& cluster, const std::string& id) {
  return Orders::open(cluster)
      .and_then([&](Orders orders) { return order_membership(orders, {timeline::RevokeInvitation{id}}); })
      .map([&] {
        say("Revoked {}, and evicted its edges. If a thief has joined with it, rotate and retire `session`, "
            "and replace any HTTPS key.",
            id);
      });
}

Result<> update_invitations(Orders& orders, const Cluster& cluster, const timeline::Membership& membership) {
  for (const auto& [id, invitation] : membership.invitations) {
    const auto token = token_with_id(cluster, id);
    if (!token) return fail(token.error());
    if (config::PublicKey::of(token->secret).hex() != invitation->key) continue;
    const auto files = files_for_edges(cluster, invitation->https);
    if (!files) return fail(files.error());
    const Bytes encrypted = token->encrypt(*files);
    const std::uint64_t rotations = key_rotations(cluster);
    if (Digest::of(encrypted.view()).hex() == invitation->files.view() && rotations <= invitation->rotations)
      continue;
    if (auto stored = order_membership(orders, {timeline::ReplaceFiles{id, encrypted, rotations}}); !stored)
      return stored;
  }
  return {};
}

}  // namespace tidewave::ops
