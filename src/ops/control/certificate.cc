#include "ops/control/certificate.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/url/parse.hpp>
#include <map>

#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/host_settings.h"
#include "config/joined_edges.h"
#include "config/schema.h"
#include "config/secrets.h"
#include "config/settings.h"
#include "net/tls/public_chain.h"
#include "ops/control/apply.h"
#include "ops/control/editions.h"
#include "ops/control/invitations.h"
#include "ops/control/upgrade.h"
#include "ops/progress.h"
#include "ops/setup/issued.h"
#include "ops/setup/provision.h"
#include "ops/status/status_format.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::NodeConfig;
// Each with the reason why it counts.
using PublicNames = std::map<std::string, std::string>;

// By type of key, so that ECDSA comes first.
using Chains = std::map<std::string, net::Credential>;

Result<Chains> read_new_chains(const Cluster& cluster, const NewCertificate& wish) {
  const auto authorities = wish.authority.empty() ? std::string() : config::read_file(wish.authority);
  if (!authorities) return fail(authorities.error());
  if (!wish.authority.empty() && !net::validity_of(*authorities))
    return fail("--authority: {} has no PEM certificate", wish.authority.string());
  Chains chains;
  for (std::size_t i = 0; i + 1 < wish.files.size(); i += 2) {
    const std::string name = wish.files[i];
    const auto chain = config::read_file(name, 1);
    const auto key = config::read_file(wish.files[i + 1], 1);
    if (!chain || !key) return fail(chain ? key.error() : chain.error());
    const auto checked = net::verify_public_chain({*chain, *key}, *authorities);
    if (!checked) return fail("{}: {}", name, checked.error().message);
    if (net::serial_of(*chain,
                       config::read_file(secret_path(cluster, config::secret::kAuthority)).value_or("")))
      return fail("{} is from the cluster's own authority, so an edge could pose as another node", name);
    if (net::hosts_named_by(*chain).empty())
      return fail("{} has no subject alternative name, so browsers refuse it", name);
    if (!chains.emplace(checked->key_type, checked->credential).second)
      return fail("both certificates have an {} key; give one with ECDSA and one with RSA",
                  checked->key_type);
  }
  return chains;
}

net::Credential in_one_pair(const Chains& chains) {
  net::Credential all;
  for (const auto& [type, one] : chains) {
    all.certificate += one.certificate;
    all.key += one.key;
  }
  return all;
}

// A renewal runs unattended. So it must neither put an unfinished edit in force, nor wait for one.
Result<Cluster> file_in_force(Orders& orders, const Cluster& folder, const timeline::Editions& editions) {
  if (text_in_force(editions) == folder.text.view()) return folder;
  auto in_force = config::parse(folder.file, text_in_force(editions));
  const auto runs_on_an_export = [&](const NodeReport& report) {
    return report.edition > editions.last_number();
  };
  // Otherwise some nodes may already run on the folder's file.
  if (spans_machines(folder) && editions.last && in_force && in_force->admin_key == folder.admin_key &&
      orders.those_that(folder.all(), runs_on_an_export).empty())
    return in_force;
  return fail("{} is not the file that is in force; run `tidewave apply` first", folder.file.string());
}

// The last edition, with the folder's certificate.
Result<Cluster> cluster_in_force(Orders& orders, const Cluster& folder, const timeline::Editions& editions) {
  auto cluster = can_commit(folder, editions)
                     .and_then([&] { return undoes_nothing_unseen(folder, editions); })
                     .and_then([&] { return file_in_force(orders, folder, editions); });
  // On one machine the nodes read the folder in any case.
  if (!cluster || !spans_machines(folder) || !editions.last) return cluster;
  cluster->packed_networks = Bytes(std::string(config::networks_in(*editions.last)));
  // Edges may have the keys of a later export, and joined ones have those of a rotation at once.
  if (last_edition(folder).number > editions.last->number) return cluster;
  config::ParcelFiles sent = secrets_in_force(*cluster, editions);
  for (const std::string& name : config::secrets_of(Role::kEdge)) {
    if (sent.contains(name)) cluster->sent_secrets[name] = sent[name];
  }
  return cluster;
}

struct Holders {
  NodeList getting;   // The nodes that will serve it.
  NodeList with_own;  // Those that have a certificate of their own, and keep it.
  PublicNames needed;
};

bool reads_shared_files(const Cluster& cluster, const config::Values& settings) {
  const config::HttpsSettings usual;
  const auto own = config::overridden(usual, settings);
  return cluster.resolve(own.certificate).lexically_normal() == cluster.resolve(usual.certificate) &&
         cluster.resolve(own.key).lexically_normal() == cluster.resolve(usual.key);
}

void add_public_url(const std::string& url, const std::string& reason, PublicNames& names) {
  if (const auto parsed = boost::urls::parse_absolute_uri(url); parsed && overload::is_https(url))
    names.emplace(parsed->host_address(), reason);
}

void add_names_of_edges(const Cluster& cluster, Holders& holders) {
  std::map<std::string_view, const NodeConfig*> getting;
  for (const NodeConfig* node : holders.getting) getting[node->name] = node;
  for (const auto& [name, site] : cluster.directory()) {
    for (const overload::EdgeListing& edge : site.edges) {
      if (!getting.contains(edge.name)) continue;
      add_public_url(site.settings.url, "the `url` of site " + name, holders.needed);
      add_public_url(edge.url, "the `public_url` of " + edge.name, holders.needed);
      if (edge.on_this_machine) holders.needed.emplace(edge.host, "the `host` of " + edge.name);
    }
  }
}

// Also for the edges that have yet to join.
void add_joined_edges(const Cluster& cluster, const NodeList& joined, const timeline::Membership& membership,
                      Holders& holders) {
  const bool is_shared = reads_shared_files(cluster, cluster.settings.at(Role::kEdge));
  for (const NodeConfig* edge : joined) {
    if (edge->tls_port == 0) continue;
    (is_shared ? holders.getting : holders.with_own).push_back(edge);
    if (is_shared) add_public_url(edge->public_url, "the `public_url` of " + edge->name, holders.needed);
  }
  for (const auto& [id, invitation] : membership.invitations) {
    if (!is_shared || !invitation->https || invitation->public_url.find("{host}") != std::string::npos)
      continue;
    add_public_url(config::public_url_of(invitation->public_url, {.host = "192.0.2.1", .ports = {1, 2}}),
                   "an example of the names that invitation " + id + " gives", holders.needed);
  }
}

Holders find_holders(const Cluster& cluster, const std::string& chain) {
  const std::filesystem::path file = config::HttpsSettings().certificate;
  const bool is_fleet = spans_machines(cluster);
  std::map<std::string, NodeList> hosts;
  for (const NodeConfig& node : cluster.nodes) hosts[node.host].push_back(&node);
  Holders holders;
  for (const auto& [host, nodes] : hosts) {
    const bool gets_it = !is_fleet || takes_https(cluster, nodes, chain);
    const bool has_own = !gets_it && has_own_https(cluster, host);
    const std::filesystem::path held = host_folders(cluster) / host / file;
    for (const NodeConfig* node : nodes) {
      if (node->tls_port == 0) continue;
      if (has_own || !reads_shared_files(cluster, with_role_settings(cluster, *node).settings)) {
        holders.with_own.push_back(node);
        continue;
      }
      if (gets_it) holders.getting.push_back(node);
      // One that is left with the last certificate would lose its packagers when that expires.
      if (node->role == Role::kOrigin && (gets_it || (exists(held) && !serial_in(cluster, held))))
        holders.needed.emplace(host, "the `host` of " + node->name);
    }
  }
  add_names_of_edges(cluster, holders);
  // The routers' name is in no setting.
  if (!serial_in(cluster, cluster.resolve(file))) {
    for (const std::string& name : net::hosts_named_by(config::read_file(cluster.resolve(file)).value_or("")))
      holders.needed.emplace(name, "which the present certificate has");
  }
  return holders;
}

Result<> covers_all(const Chains& chains, PublicNames needed, const std::vector<std::string>& without) {
  for (const auto& [type, one] : chains) {
    for (const std::string& name : net::hosts_named_by(one.certificate))
      needed.emplace(name, "which the other certificate has");
  }
  for (const std::string& name : without) needed.erase(name);
  for (const auto& [type, one] : chains) {
    std::vector<std::string> missing;
    for (const auto& [name, reason] : needed) {
      if (!net::names_host(one.certificate, name)) missing.push_back(fmt::format("{} ({})", name, reason));
    }
    if (missing.empty()) continue;
    return fail(
        "the {} certificate does not cover {}. If no client asks these nodes for a name, give --without NAME",
        type, list_briefly(missing));
  }
  return {};
}

// So that a job which runs daily makes the nodes reload only when there is something new. The nodes are asked
// too, because on one machine an edition does not hold the certificate.
Result<std::uint64_t> commit_if_new(Orders& orders, const Cluster& cluster,
                                    const timeline::Editions& editions, const NodeList& holders,
                                    const std::string& revision) {
  const auto same = sign_edition(cluster, editions.last_number());
  const auto lacks_it = [&](const NodeReport& report) { return report.certificate != revision; };
  if (same && editions.last && same->signature == editions.last->signature &&
      orders.those_that(holders, lacks_it).empty())
    return same->number;
  // The operator has named this certificate, so it may be an earlier one.
  return commit_edition(orders, cluster, editions, true);
}

Result<> store_certificate(const Cluster& cluster, const net::Credential& credential) {
  const config::HttpsSettings names;
  const auto hand_out = [&] { return spans_machines(cluster) ? hand_out_https(cluster) : Result<>(); };
  // This puts on record which hosts' folders have the last one. It fails if that is damaged.
  std::ignore = hand_out();
  return config::write_files({{cluster.resolve(names.key), credential.key, config::Access::kOwner},
                              {cluster.resolve(names.certificate), credential.certificate}})
      .and_then(hand_out);
}

void describe_chains(const Chains& chains) {
  for (const auto& [type, one] : chains) {
    const WallTime until = net::validity_of(one.certificate).value_or(net::Validity()).until;
    say("The {} certificate is valid until {:%F}, for {}.", type,
        fmt::gmtime(std::chrono::system_clock::to_time_t(until)),
        list_briefly(net::hosts_named_by(one.certificate)));
  }
}

}  // namespace

Result<> set_certificate(const Cluster& folder, const NewCertificate& wish) {
  const auto refuse = [](const Error& error) { return fail("nothing was changed: {}", error.message); };
  if (folder_host(folder)) return fail("this is a host's folder; run it in the operator's, which has hosts/");
  const auto chains = read_new_chains(folder, wish);
  if (!chains) return refuse(chains.error());
  const net::Credential credential = in_one_pair(*chains);
  auto by_folder = Orders::open(folder);
  const auto editions = by_folder.and_then([](Orders& open) { return read_editions(open); });
  if (!editions) return refuse(editions.error());
  const auto cluster = cluster_in_force(*by_folder, folder, *editions);
  if (!cluster) return refuse(cluster.error());
  auto orders = Orders::open(*cluster);
  const auto membership =
      orders.and_then([&](Orders& open) { return open.membership(cluster->with_role(Role::kOrigin)); });
  if (!membership) return refuse(membership.error());

  Holders holders = find_holders(*cluster, credential.certificate);
  add_joined_edges(*cluster, orders->joined_edges(*membership), *membership, holders);
  if (holders.getting.empty()) {
    return refuse({"no node would serve it, as each has no `tls_port`, or a certificate of its own"});
  }
  if (auto covered = covers_all(*chains, holders.needed, wish.without); !covered)
    return refuse(covered.error());

  describe_chains(*chains);
  if (auto stored = store_certificate(*cluster, credential); !stored) return stored;
  const std::string revision = config::revision_of(credential.certificate);
  const auto number = commit_if_new(*orders, *cluster, *editions, holders.getting, revision);
  if (!number) return fail("the origins did not confirm it: {}. Run this again", number.error().message);
  const Result<> supplied = update_invitations(*orders, *cluster, *membership);
  const Result<> spread = report_spread(*orders, *cluster, holders.getting, *number, revision);
  if (!holders.with_own.empty()) {
    say("{}: not changed, as `tls_certificate` or the host's folder in hosts/ has another certificate.",
        names_of(holders.with_own));
  }
  if (cluster->revision != folder.revision) say("The edits in {} were not applied.", folder.file.string());
  return supplied ? spread : fail("joined edges may have the older one: {}", supplied.error().message);
}

Result<> take_certificate_in_force(const Cluster& folder, const timeline::Editions& editions) {
  const config::HttpsSettings names;
  config::ParcelFiles sent = secrets_in_force(folder, editions);
  const net::Credential in_force{sent[std::filesystem::path(names.certificate).filename()],
                                 sent[std::filesystem::path(names.key).filename()]};
  const std::filesystem::path file = folder.resolve(names.certificate);
  const std::string own = config::read_file(file).value_or("");
  const auto begins = [](const std::string& chain) {
    return net::validity_of(chain).value_or(net::Validity()).from;
  };
  if (in_force.certificate.empty() || own == in_force.certificate ||
      (!serial_in(folder, file) && begins(own) > begins(in_force.certificate)))
    return {};
  const std::string own_key = config::read_file(folder.resolve(names.key)).value_or("");
  return config::write_file(file.string() + ".replaced", own + own_key, config::Access::kOwner)
      .and_then([&] { return store_certificate(folder, in_force); })
      .map([&] {
        say("Took the HTTPS certificate that is in force. This folder's own, with its key, is now "
            "{}.replaced.",
            file.string());
      });
}

// The nodes cannot be asked about it beforehand, and it would replace the good one in their folders.
Result<> check_new_certificate(const Cluster& folder, const timeline::Editions& editions) {
  if (editions.last && !has_other_certificate(folder, editions)) return {};
  const std::filesystem::path file = folder.resolve(config::HttpsSettings().certificate);
  const std::string chain = config::read_file(file).value_or("");
  const auto validity = net::validity_of(chain);
  const auto now = std::chrono::system_clock::now();
  if (validity && (now < validity->from || validity->until < now)) {
    return fail("the certificate in {} {}, or the same holds for its issuer's; replace it", file.string(),
                now < validity->from ? "is not valid yet" : "has expired");
  }
  return net::check_dates_of_path(chain).map_error(
      [&](const Error& error) { return Error{fmt::format("{}: {}", file.string(), error.message)}; });
}

Result<> covers_new_names(const Cluster& before, const Cluster& after) {
  const std::filesystem::path file = after.resolve(config::HttpsSettings().certificate);
  const auto chain = config::read_file(file);
  if (!chain || serial_in(after, file)) return {};
  const PublicNames known = find_holders(before, *chain).needed;
  for (const auto& [name, reason] : find_holders(after, *chain).needed) {
    if (known.contains(name) || net::names_host(*chain, name)) continue;
    return fail(
        "the HTTPS certificate does not cover {} ({}); run `tidewave certificate set` with one that does",
        name, reason);
  }
  return {};
}

}  // namespace tidewave::ops
