#include "ops/control/rotation.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "config/files.h"
#include "config/operator_tokens.h"
#include "config/secrets.h"
#include "edge/auth/jws.h"
#include "ops/control/membership.h"
#include "ops/process/running.h"
#include "ops/progress.h"
#include "ops/setup/issued.h"
#include "ops/setup/provision.h"
#include "ops/status/survey.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::NodeConfig;
using Keys = std::vector<std::string>;

const std::map<std::string, std::string_view> kFiles{{"session", config::secret::kSessionKeys},
                                                     {"entry", config::secret::kEntryKeys},
                                                     {"ingest", config::secret::kIngestToken}};

// Stands above the last key of a file between the two steps of a rotation.
constexpr std::string_view kNextMark = "# The next key: accepted, and not yet in use.";

bool is_ingest(std::string_view file) {
  return file == config::secret::kIngestToken;
}

// The one in use is first.
Result<Keys> keys_in(const Cluster& cluster, std::string_view file) {
  return is_ingest(file) ? config::read_ingest_tokens(cluster) : read_keys(cluster, file);
}

bool has_next_key(const Cluster& cluster, std::string_view file) {
  const auto list = secret_path(cluster, is_ingest(file) ? config::ingest_token_list(cluster) : file);
  return config::read_file(list).value_or("").find(kNextMark) != std::string::npos;
}

// A rekeyed node is shut out once the rest are up to date. Before an upgrade, no node proves its key.
NodeList running_and_trusted(Orders& orders, const Cluster& cluster) {
  const auto gives_proof = [](const NodeReport& report) { return !report.key_proof.empty(); };
  const bool can_tell = !orders.those_that(cluster.with_role(Role::kOrigin), gives_proof).empty();
  const NodeList all = cluster.all();
  const auto reports = orders.reports(all);
  NodeList trusted;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (reports[i] && (!can_tell || !lacks_its_key(cluster, *all[i], *reports[i]))) trusted.push_back(all[i]);
  }
  return trusted;
}

Result<> all_are_up_to_date(const Cluster& cluster) {
  if (auto same = config::check_operator_tokens(cluster); !same) return same;
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  NodeList running = running_and_trusted(*orders, cluster);
  const std::size_t silent = cluster.nodes.size() - running.size();
  const auto membership = orders->membership(only(running, Role::kOrigin));
  if (!membership) return fail(membership.error());
  std::ranges::copy(orders->running(orders->joined_edges(*membership)), std::back_inserter(running));
  const NodeList old =
      orders->those_that(running, [](const NodeReport& report) { return report.keys_revision.empty(); });
  if (!old.empty()) return fail("{} must be upgraded first: run `tidewave restart`", names_of(old));

  std::set<std::string> keys;
  for (const Role role : config::kRoles) keys.insert(keys_revision(cluster, role));
  const NodeList behind = orders->those_that(running, [&](const NodeReport& report) {
    return report.revision != cluster.revision || !keys.contains(report.keys_revision);
  });
  if (!behind.empty()) {
    return fail("{} must take the last change first: run `tidewave {}`", names_of(behind),
                spans_machines(cluster) ? "apply" : "reload");
  }
  if (silent > 0 && spans_machines(cluster))
    say("{} of the nodes do not answer, or are shut out. Once you apply the keys, a node gets them when it "
        "returns.",
        silent);
  return {};
}

// At once, as nodes may be reloaded by a signal, which tells the origins nothing.
Result<> give_to_joined_edges(const Cluster& before) {
  return config::load(before.file)
      .and_then([](const Cluster& cluster) {
        return Orders::open(cluster).and_then(
            [&](Orders orders) { return orders.supply_joined_edges(cluster.with_role(Role::kOrigin)); });
      })
      .map_error([](const Error& error) {
        return Error{"the keys have changed, but no edge can join until `tidewave reload` succeeds: " +
                     error.message};
      });
}

Result<> set_keys(const Cluster& cluster, std::string_view file, const Keys& keys,
                  const edge::RetiredKeys& retired, bool last_is_next = false) {
  Keys lines = keys;
  if (last_is_next) lines.emplace(lines.end() - 1, kNextMark);
  const auto write = [&](std::string_view name, const Keys& text) {
    return write_file(secret_path(cluster, name),
                      fmt::format("{}\n{}", fmt::join(text, "\n"), config::retired_key_lines(retired)),
                      config::Access::kOwner);
  };
  config::ClusterChanges changes;
  if (is_ingest(file)) changes.ingest_token = TokenCheck::of(keys);
  return (is_ingest(file) ? config::check_edit(cluster, changes) : Result<>())
      .and_then([&] {
        return config::write_file(cluster.resolve(config::kKeyRotationsFile),
                                  fmt::format("{}\n", key_rotations(cluster) + 1));
      })
      .and_then([&] { return write(is_ingest(file) ? config::secret::kIngestTokens : file, lines); })
      .and_then([&] { return is_ingest(file) ? write(file, {keys.front()}) : Result<>(); })
      .and_then([&] {
        if (is_ingest(file) && keys.size() == 1)
          std::filesystem::remove(secret_path(cluster, config::secret::kIngestTokens));
        return change(cluster, changes);
      })
      .and_then([&] { return spans_machines(cluster) ? give_to_joined_edges(cluster) : Result<>(); });
}

// On one machine both steps follow at once, and a node that missed them would refuse what the others sign.
Result<> none_is_silent(const Cluster& cluster) {
  if (spans_machines(cluster)) return {};
  return Orders::open(cluster).and_then([&](Orders orders) -> Result<> {
    const NodeList silent = orders.call_roll(cluster.all()).silent;
    if (silent.empty()) return {};
    return fail("nothing was changed, as {} does not answer and would miss it; stop it first",
                names_of(silent));
  });
}

// Until its new folder is in place a rekeyed host is out.
Result<> keeps_the_stream(Orders& orders, const Cluster& cluster, const NodeList& rekeyed) {
  const NodeList origins = cluster.with_role(config::Role::kOrigin);
  const NodeList leaving = only(rekeyed, config::Role::kOrigin);
  const auto is_ready = [](const NodeReport& report) { return report.waiting_for.empty(); };
  Result<> spared;
  if (!orders.those_that(leaving, is_ready).empty()) {
    spared = leaving.size() > 1 ? fail("it needs two origins")
                                : can_spare_origin(origins, orders.reports(origins), *leaving.front());
  }
  if (spared) spared = orders.can_do_without(rekeyed, config::Role::kShield);
  if (spared) return {};
  std::string_view reason = spared.error().message;
  take_prefix(reason, "nothing was changed, as ");
  return fail("nothing was changed, as the stream would stop ({}). Mend that first, or give --force", reason);
}

void say_what_a_thief_admits(const Cluster& cluster) {
  if (std::ranges::all_of(read_keys(cluster, config::secret::kEntryKeys).value_or(Keys{""}),
                          edge::JwsKey::is_public_line)) {
    say("A thief's copy of session.keys makes no paid sessions, but can copy one until you rotate and retire "
        "it.");
  } else {
    say("A thief's copy of session.keys and entry.keys admits anyone until you rotate and retire both.");
  }
}

// Those of `keys` and of the retired ones that may have begun a session which still runs.
edge::RetiredKeys kept_for_sessions(const Cluster& cluster, std::string_view file, const Keys& keys) {
  const WallTime now = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now());
  edge::RetiredKeys kept;
  for (const std::string& key : std::span(keys).subspan(1)) {
    if (edge::JwsKey::is_public_line(key)) kept.emplace_back(key, now);
  }
  std::ranges::copy_if(read_retired_keys(cluster, file), std::back_inserter(kept),
                       [&](const auto& one) { return one.second + edge::kLongestSession > now; });
  return kept;
}

using Step = std::function<Result<>(const Cluster&)>;

// The second step follows the first at once on one machine, and otherwise in the operator's next call.
Result<> take_steps(const Cluster& cluster, bool first_is_done, const Step& first, const Step& second) {
  return none_is_silent(cluster)
      .and_then([&] { return all_are_up_to_date(cluster); })
      .and_then([&]() -> Result<> {
        if (first_is_done) return second(cluster);
        if (auto done = first(cluster); !done) return done;
        if (!spans_machines(cluster)) return config::load(cluster.file).and_then(second);
        say("That was step 1 of 2. Once the nodes have it, run this command again.");
        return {};
      });
}

}  // namespace

std::vector<std::string> shared_secrets() {
  std::vector<std::string> names;
  names.reserve(kFiles.size());
  for (const auto& [name, file] : kFiles) names.push_back(name);
  return names;
}

Result<> rotate(const Cluster& cluster, const std::string& secret) {
  const std::string_view file = kFiles.at(secret);
  auto keys = keys_in(cluster, file);
  if (!keys) return fail(keys.error());
  const bool is_pair = edge::JwsKey::is_public_line(keys->front());
  const auto next_private = secret_path(cluster, config::secret::kNextEntryPrivateKey);
  const auto add = [&](const Cluster& now) {
    keys->push_back(config::make_secret());
    if (is_pair) {
      const edge::JwsKey::Pair pair = edge::JwsKey::make_pair();
      if (auto written = write_file(next_private, pair.private_pem, config::Access::kOwner); !written)
        return written;
      keys->back() = pair.public_line;
    }
    return set_keys(now, file, *keys, read_retired_keys(now, file), true);
  };
  const auto use = [&](const Cluster& now) {
    const auto in_use = secret_path(now, is_pair ? config::secret::kEntryPrivateKey : file);
    if (is_pair && std::filesystem::exists(next_private)) std::filesystem::rename(next_private, in_use);
    keys->insert(keys->begin(), std::string(keys->back()));
    keys->pop_back();
    return set_keys(now, file, *keys, read_retired_keys(now, file)).map([&] {
      say("The new key is {} {}. `tidewave rotate {} --retire` withdraws the old.",
          is_pair ? "in" : "the first line of", in_use.string(), secret);
    });
  };
  return take_steps(cluster, has_next_key(cluster, file), add, use);
}

Result<> retire_old_keys(const Cluster& cluster, const std::string& secret, bool end_sessions) {
  const std::string_view file = kFiles.at(secret);
  if (has_next_key(cluster, file))
    return fail("the new key is not in use yet; run `tidewave rotate {}` first", secret);
  return all_are_up_to_date(cluster)
      .and_then([&] { return read_keys(cluster, file); })
      .and_then([&](const Keys& keys) -> Result<> {
        if (end_sessions && (file != config::secret::kEntryKeys ||
                             !std::ranges::all_of(keys, edge::JwsKey::is_public_line))) {
          return fail(
              "nothing was changed: --end-sessions is for the public keys of `entry`. To end other sessions, "
              "rotate and retire `session`");
        }
        const auto kept = end_sessions ? edge::RetiredKeys() : kept_for_sessions(cluster, file, keys);
        return set_keys(cluster, file, {keys.front()}, kept).map([&] {
          if (!kept.empty())
            say("Sessions that began with an old key play on. After a theft, add --end-sessions.");
        });
      });
}

Result<> replace_all_secrets(const Cluster& cluster) {
  if (folder_host(cluster))
    return fail("this is a host's folder; run it in the operator's, which has hosts/");
  if (const std::string running = still_running(cluster); !running.empty())
    return fail("stop {} first: nodes with old and new secrets cannot work together", running);
  return replace_secrets(cluster)
      .and_then([&](const config::ClusterChanges& changes) { return change(cluster, changes); })
      .map([] { say("Every secret is new. Give packagers ingest.token, and your backend entry.pem."); });
}

Result<> rekey(const Cluster& cluster, const NodeList& nodes, bool force) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  if (!spans_machines(cluster))
    return orders->try_reload().and_then([&] { return change_with_new_keys(cluster, {}, nodes); });

  std::set<std::string> hosts;
  for (const NodeConfig* node : nodes) hosts.insert(node->host);
  NodeList on_them = cluster.all();
  std::erase_if(on_them, [&](const NodeConfig* node) { return !hosts.contains(node->host); });
  const auto is_parent = [](const NodeConfig* node) { return !faces_viewers(node->role); };
  if (!force && !cluster.mutual_tls && std::ranges::any_of(on_them, is_parent)) {
    return fail(
        "nothing was changed: without mutual_tls others would go on calling whoever answers for that "
        "host. Use `tidewave remove` or `tidewave replace-origin`, or give --force if it is not stolen");
  }
  if (auto spare = force ? Result<>() : keeps_the_stream(*orders, cluster, on_them); !spare) return spare;

  auto issued = IssuedCertificates::read(cluster);
  if (!issued) return fail(issued.error());
  for (const std::string& host : hosts) issued->add_found(cluster, host);
  return change_with_new_keys(cluster, {.revoke = issued->of(cluster, hosts)}, on_them).and_then([&] {
    say("Once the others have reloaded, {} can run only from the new folder. A running node takes that up by "
        "itself, once it has been copied there.",
        names_of(on_them));
    if (!std::ranges::all_of(on_them, is_parent)) say_what_a_thief_admits(cluster);
    if (!only(on_them, config::Role::kOrigin).empty())
      say("A thief may have seen the ingest token and channels' own keys: rotate those too.");
    return issued->knows_all_of(cluster, hosts);
  });
}

}  // namespace tidewave::ops
