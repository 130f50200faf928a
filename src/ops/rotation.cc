#include "ops/rotation.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "config/files.h"
#include "config/secrets.h"
#include "ops/membership.h"
#include "ops/provision.h"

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

Result<> all_are_up_to_date(const Cluster& cluster) {
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  const NodeList running = orders->running(cluster.all());
  const NodeList old =
      orders->those_that(running, [](const NodeReport& report) { return report.keys_revision.empty(); });
  if (!old.empty()) return fail("{} must be upgraded first: run `tidewave restart`", names_of(old));

  std::set<std::string> keys;
  for (const Role role : config::kRoles) keys.insert(keys_revision(cluster, role));
  const NodeList behind = orders->those_that(running, [&](const NodeReport& report) {
    return report.revision != cluster.revision || !keys.contains(report.keys_revision);
  });
  if (!behind.empty()) {
    return fail("{} must take the last change first: {}run `tidewave reload`", names_of(behind),
                spans_machines(cluster) ? "run `tidewave export`, copy hosts/ out, and " : "");
  }
  if (running.size() < cluster.nodes.size() && spans_machines(cluster)) {
    fmt::print("{} nodes do not answer. Copy their folders before they start again.\n",
               cluster.nodes.size() - running.size());
  }
  return {};
}

Result<> set_keys(const Cluster& cluster, std::string_view file, const Keys& keys,
                  bool last_is_next = false) {
  Keys lines = keys;
  if (last_is_next) lines.emplace(lines.end() - 1, kNextMark);
  config::ClusterChanges changes;
  if (file == config::secret::kIngestToken) changes.ingest_token = TokenCheck::of(keys);
  return write_file(secret_path(cluster, file), fmt::format("{}\n", fmt::join(lines, "\n")),
                    config::Access::kOwner)
      .and_then([&] { return change(cluster, changes); });
}

using Step = std::function<Result<>(const Cluster&)>;

// The second step follows the first at once on one machine, and otherwise in the operator's next call.
Result<> take_steps(const Cluster& cluster, bool first_is_done, const Step& first, const Step& second) {
  return all_are_up_to_date(cluster).and_then([&]() -> Result<> {
    if (first_is_done) return second(cluster);
    if (auto done = first(cluster); !done) return done;
    if (!spans_machines(cluster)) return config::load(cluster.file).and_then(second);
    fmt::print("That was step 1 of 2. After the reload, run this command again.\n");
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
  auto keys = read_keys(cluster, file);
  if (!keys) return fail(keys.error());
  const auto add = [&](const Cluster& now) {
    keys->push_back(config::make_secret());
    return set_keys(now, file, *keys, true);
  };
  const auto use = [&](const Cluster& now) {
    keys->insert(keys->begin(), std::string(keys->back()));
    keys->pop_back();
    return set_keys(now, file, *keys).map([&] {
      fmt::print("The new key is the first line of {}. `tidewave rotate {} --retire` withdraws the old.\n",
                 secret_path(now, file).string(), secret);
    });
  };
  const std::string text = config::read_file(secret_path(cluster, file)).value_or("");
  return take_steps(cluster, text.find(kNextMark) != std::string::npos, add, use);
}

Result<> retire_old_keys(const Cluster& cluster, const std::string& secret) {
  const std::string_view file = kFiles.at(secret);
  if (config::read_file(secret_path(cluster, file)).value_or("").find(kNextMark) != std::string::npos)
    return fail("the new key is not in use yet; run `tidewave rotate {}` first", secret);
  return all_are_up_to_date(cluster)
      .and_then([&] { return read_secret(cluster, file); })
      .and_then([&](const std::string& key) { return set_keys(cluster, file, {key}); });
}

Result<> replace_role_tokens(const Cluster& cluster) {
  if (cluster.role_tokens.empty()) {
    fmt::print("Every node already has a key of its own.\n");
    return {};
  }
  const auto give_keys = [](const Cluster& now) { return change_with_new_keys(now, {}, now.all()); };
  const auto withdraw_tokens = [](const Cluster& now) {
    return change(now, {.withdraw_role_tokens = true}).map([] {
      fmt::print("The shared tokens are withdrawn.\n");
    });
  };
  return take_steps(cluster, cluster.has_node_keys(), give_keys, withdraw_tokens);
}

Result<> replace_all_secrets(const Cluster& cluster) {
  if (folder_host(cluster))
    return fail("this is a host's folder; run it in the operator's, which has hosts/");
  // A folder whose credentials are damaged, as by a run that was cut short, can still be given new ones.
  if (auto orders = Orders::open(cluster)) {
    if (const NodeList running = orders->running(cluster.all()); !running.empty())
      return fail("stop {} first: nodes with old and new secrets cannot work together", names_of(running));
  }
  return replace_secrets(cluster)
      .and_then([&](const config::ClusterChanges& changes) { return change(cluster, changes); })
      .map([] {
        fmt::print("Every secret is new. Give packagers ingest.token, and your backend entry.keys.\n");
      });
}

Result<> rekey(const Cluster& cluster, const NodeList& nodes) {
  if (!cluster.role_tokens.empty())
    return fail("these nodes still hold shared tokens; run `tidewave rotate role-tokens` first");
  if (auto orders = Orders::open(cluster); !orders) return fail(orders.error());
  if (!spans_machines(cluster)) return change_with_new_keys(cluster, {}, nodes);

  std::set<std::string> hosts;
  for (const NodeConfig* node : nodes) hosts.insert(node->host);
  NodeList on_them = cluster.all();
  std::erase_if(on_them, [&](const NodeConfig* node) { return !hosts.contains(node->host); });
  config::ClusterChanges changes;
  for (const std::string& host : hosts) changes.revoke.merge(certificates_of(cluster, host));
  return change_with_new_keys(cluster, changes, on_them).map([&] {
    fmt::print("Once the others have reloaded, {} can run only from the new folder.\n", names_of(on_them));
  });
}

}  // namespace tidewave::ops
