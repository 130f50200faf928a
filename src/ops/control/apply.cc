#include "ops/control/apply.h"

#include <algorithm>
#include <set>

#include "config/editions.h"
#include "config/files.h"
#include "config/folder.h"
#include "config/keys.h"
#include "config/network_files.h"
#include "config/schema.h"
#include "config/setting_levels.h"
#include "ops/control/certificate.h"
#include "ops/control/editions.h"
#include "ops/control/invitations.h"
#include "ops/control/membership.h"
#include "ops/control/upgrade.h"
#include "ops/process/process.h"
#include "ops/progress.h"
#include "ops/status/fleet_status.h"
#include "ops/temporary_folder.h"

namespace tidewave::ops {
namespace {

using config::Cluster;
using config::NodeConfig;

constexpr Duration kSpreadLimit = 10s;

tl::unexpected<Error> nothing_applied(const Error& error) {
  return tl::unexpected(Error{"nothing was applied: " + error.message});
}

Result<> print_difference(std::string_view before, std::string_view after) {
  const TemporaryFolder folder;
  const std::filesystem::path one = folder.path() / "before";
  const std::filesystem::path other = folder.path() / "after";
  return config::write_file(one, before)
      .and_then([&] { return config::write_file(other, after); })
      .and_then([&] {
        return Process::start(
            {.command = {"diff", "--unified", "--text", "--label=in force", "--label=to apply", one, other}});
      })
      .and_then([](Process diff) { return diff.wait() <= 1 ? Result<>() : fail("`diff` has failed"); });
}

// A line for each different remark, with the nodes that it is about.
class Remarks {
 public:
  void add(const std::string& remark, const NodeConfig* node) { nodes_[remark].push_back(node); }
  bool empty() const { return nodes_.empty(); }
  void print() const {
    for (const auto& [remark, nodes] : nodes_) say("{}: {}.", names_of(nodes), remark);
  }

 private:
  std::map<std::string, NodeList> nodes_;
};

void name_restarts(const Cluster& before, const Cluster& after) {
  std::map<std::string_view, const NodeConfig*> earlier;
  for (const NodeConfig& node : before.nodes) earlier[node.name] = &node;
  Remarks remarks;
  for (const NodeConfig& node : after.nodes) {
    const auto was = earlier.find(node.name);
    if (was == earlier.end() || was->second->role != node.role) continue;
    const auto fixed = fixed_at_start(before, *was->second);
    for (const auto& [name, value] : fixed_at_start(after, node)) {
      if (value != fixed.at(name)) remarks.add(fmt::format("`{}` would need a restart", name), &node);
    }
  }
  remarks.print();
}

// Others would call the new port at once, and the node would open it only at its restart.
Result<> none_moves(Orders& orders, const NodeList& running) {
  const NodeList moved = orders.moved_among(running);
  if (moved.empty()) return {};
  return fail(
      "the port at which {} is called cannot change while it runs; stop it, copy its folder there, and "
      "apply before you start it",
      names_of(moved));
}

// Nodes hear of a change from their parents, so none could undo one that leads them away from those. Who runs
// is asked by the file in force, as the new one takes a node at a mistyped address for a stopped one.
Result<> cuts_none_off(const Cluster& before, const Cluster& after, const NodeList& running) {
  auto orders = Orders::open(before);
  if (!orders) return fail(orders.error());
  std::map<std::string_view, const NodeConfig*> later;
  for (const NodeConfig& node : after.nodes) later[node.name] = &node;
  NodeList moved = before.all();
  std::erase_if(moved, [&](const NodeConfig* node) {
    const auto next = later.find(node->name);
    return next == later.end() ||
           (next->second->host == node->host && next->second->role_port() == node->role_port());
  });
  moved = orders->running(moved);
  if (!moved.empty()) {
    return fail(
        "{} would be cut off, as the file has another `host` or port than where it runs; stop it first",
        names_of(moved));
  }
  const NodeList staying = only(running, Role::kShield);
  if (!std::ranges::all_of(staying, &NodeConfig::drained)) return {};
  const NodeList lost = orders->running(before.with_role(Role::kShield));
  if (std::ranges::all_of(lost, &NodeConfig::drained)) return {};
  return fail("the stream would stop, as the file has no shield that runs; keep {} until a new one is ready",
              names_of(lost));
}

// Nothing can tell from here whether an `advertise` is right. If it is not, the correction must still get
// through.
Result<> keeps_a_way_back(const Cluster& before, const NodeList& running) {
  for (const auto& [role, needed] : {std::pair(Role::kOrigin, 2), std::pair(Role::kShield, 1)}) {
    NodeList moved;
    int staying = 0;
    for (const NodeConfig* node : only(running, role)) {
      const auto was = before.find(node->name);
      const bool is_moved =
          was && (*was)->advertise != node->advertise && (*was)->address() != node->address();
      if (is_moved) moved.push_back(node);
      staying += is_moved || node->drained ? 0 : 1;
    }
    if (moved.empty() || staying >= needed) continue;
    return fail(
        "a mistake in the `advertise` of {} could not be undone; change it for one {} at a time, while the "
        "others run",
        names_of(moved), to_string(role));
  }
  return {};
}

Result<> nodes_can_take(Orders& orders, const Cluster& cluster, std::string_view in_force,
                        const NodeList& running) {
  const auto before = config::parse(cluster.file, in_force);
  const bool is_comparable = before && before->admin_key == cluster.admin_key;
  if (!is_comparable) return orders.can_apply(running);
  return cuts_none_off(*before, cluster, running)
      .and_then([&] { return keeps_a_way_back(*before, running); })
      .and_then([&] { return orders.can_apply(running); })
      .and_then([&] { return covers_new_names(*before, cluster); });
}

Result<> takes_nothing_back(const Cluster& folder, const timeline::Editions& editions,
                            const ApplyOptions& options) {
  return can_commit(folder, editions).and_then([&] {
    Result<> seen = undoes_nothing_unseen(folder, editions);
    return seen || !options.overwrite ? seen : take_certificate_in_force(folder, editions);
  });
}

Error without_origins(const Cluster& cluster, const Error& error) {
  if (!spans_machines(cluster)) return error;
  return {
      fmt::format("{}. If you have replaced or rekeyed an origin, {}", error.message, kReloadOriginsFirst)};
}

}  // namespace

Result<> report_spread(Orders& orders, const Cluster& cluster, const NodeList& nodes, std::uint64_t number,
                       const std::string& certificate) {
  const std::string keys = keys_revision(cluster, Role::kEdge);
  const std::string no_keys = keys_revision(cluster, Role::kShield);
  const auto has_it = [&](const NodeReport& report) {
    return report.edition >= number && report.revision == cluster.revision &&
           (report.keys_revision == keys || report.keys_revision == no_keys) &&
           (certificate.empty() || report.certificate == certificate);
  };
  const auto is_settled = [&](const Result<NodeReport>& report) {
    const bool has_decided =
        report && (has_it(*report) || report->edition > number || !report->edition_error.empty());
    return has_decided ? Result<>() : fail("has yet to get it");
  };
  const Orders::Roll roll = orders.call_roll(nodes);
  std::ignore = orders.await(roll.answering, kSpreadLimit, is_settled);

  const auto reports = orders.reports(roll.answering);
  Remarks notes;
  Remarks faults;
  std::size_t confirmed = 0;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    const Result<NodeReport>& report = reports[i];
    const NodeConfig* node = roll.answering[i];
    if (report && has_it(*report)) {
      ++confirmed;
      if (!report->needs_restart.empty())
        notes.add("run `tidewave restart` to take up " + report->needs_restart, node);
    } else if (report && !report->edition_error.empty()) {
      faults.add("on older settings, and trying again: " + report->edition_error, node);
    } else if (report && report->edition > number) {
      faults.add("on later settings, from another folder", node);
    } else {
      faults.add("on older settings, as the change has not arrived yet", node);
    }
  }
  std::set<const NodeConfig*> up(roll.answering.begin(), roll.answering.end());
  for (const NodeConfig* node : roll.silent) {
    up.insert(node);
    faults.add("no answer; a node runs on older settings until it hears from the origins", node);
  }
  for (const NodeConfig* node : nodes) {
    if (!up.contains(node)) notes.add("stopped or shut out; a node gets them when it returns", node);
  }
  if (certificate.empty())
    say("Applied {}. {} of {} nodes have these settings.", cluster.revision, confirmed, nodes.size());
  else
    say("{} of {} nodes serve it.", confirmed, nodes.size());
  notes.print();
  faults.print();
  orders.name_waiting_settings(only(roll.answering, Role::kOrigin));
  if (faults.empty()) return {};
  return fail(
      "the settings are committed, but not in force everywhere; `tidewave status` shows when they are");
}

Result<> apply(const Cluster& folder, const Cluster& cluster, const ApplyOptions& options) {
  if (const auto networks = packed_networks(cluster); !networks) return nothing_applied(networks.error());
  auto orders = Orders::open(cluster);
  if (!orders) return fail(orders.error());
  const auto editions = read_editions(*orders);
  if (!editions) return nothing_applied(without_origins(cluster, editions.error()));
  const bool reinstates = options.overwrite && (!editions->last || made_the_last(folder, *editions));
  if (auto safe = takes_nothing_back(folder, *editions, options)
                      .and_then([&] { return check_new_certificate(cluster, *editions); })
                      .and_then([&] { return check_file_at_level(cluster, level_of(*orders, cluster)); })
                      .and_then([&] { return fits_the_log(*orders, cluster, reinstates); });
      !safe)
    return nothing_applied(safe.error());
  const auto membership = orders->membership(cluster.with_role(Role::kOrigin));
  if (!membership) return nothing_applied(membership.error());
  const NodeList joined = orders->joined_edges(*membership);
  const auto with_joined = [&](NodeList listed) {
    listed.insert(listed.end(), joined.begin(), joined.end());
    return listed;
  };

  const NodeList running = orders->running(with_joined(cluster.all()));
  if (auto still = none_moves(*orders, running); !still) return nothing_applied(still.error());
  if (auto able =
          options.partly ? Result<>() : nodes_can_take(*orders, cluster, text_in_force(*editions), running);
      !able)
    return nothing_applied({able.error().message + ". To apply it all the same, give --partly"});

  if (cluster.revision != folder.revision) {
    if (auto written = config::write_file(cluster.file, cluster.text.view()); !written) return written;
    say("Changed {}.", cluster.file.string());
  }
  const auto updated = update_folder(cluster);
  if (!updated) return nothing_applied(updated.error());
  const auto number = commit_edition(*orders, *updated, *editions, reinstates);
  if (!number) {
    return fail("the origins did not confirm it: {}. `tidewave apply --diff` shows what is in force",
                number.error().message);
  }
  const Result<> supplied = update_invitations(*orders, *updated, *membership);
  const Result<> spread = report_spread(*orders, *updated, with_joined(updated->all()), *number);
  return supplied ? spread : fail("joined edges may have older keys: {}", supplied.error().message);
}

Result<> show_changes(const Cluster& cluster) {
  auto orders = Orders::open(cluster);
  const auto editions = orders.and_then([](Orders& open) { return read_editions(open); });
  if (!editions) return fail(editions.error());
  const std::string_view in_force = text_in_force(*editions);
  if (in_force == cluster.text.view()) {
    say("{} is the file that is in force.", cluster.file.string());
  } else if (auto printed = print_difference(in_force, cluster.text.view()); !printed) {
    return printed;
  }
  const auto networks = packed_networks(cluster);
  if (!networks) return fail(networks.error());
  if (editions->last && *networks != config::networks_in(*editions->last))
    say("The sites' networks files differ from those that were applied last.");
  if (const auto before = config::parse(cluster.file, in_force)) name_restarts(*before, cluster);
  const std::string keys = keys_revision(cluster, Role::kEdge);
  const NodeList behind = orders->those_that(
      cluster.with_role(Role::kEdge), [&](const NodeReport& report) { return has_other_keys(report, keys); });
  if (!behind.empty()) say("{}: would get this folder's session and entry keys.", names_of(behind));
  if (has_other_certificate(cluster, *editions))
    say("This folder's HTTPS certificate is not the one that was applied last.");
  if (!undoes_nothing_unseen(cluster, *editions)) say("What is in force was applied from another folder.");
  if (const auto fits = fits_the_log(*orders, cluster); !fits)
    say("It would be refused: {}.", fits.error().message);
  return {};
}

Result<Cluster> previous_file(const Cluster& cluster) {
  const auto editions = Orders::open(cluster).and_then([](Orders orders) { return read_editions(orders); });
  if (!editions) return fail(editions.error());
  if (!editions->last || editions->previous_text.empty()) return fail("no change has been applied");
  if (editions->previous_text.view() == timeline::Editions::kNoPreviousText) {
    return fail(
        "nothing was undone, as the last change was one of keys, a certificate or networks files; edit the "
        "files instead");
  }
  if (text_in_force(*editions) != cluster.text.view()) {
    return fail(
        "nothing was undone, as {} is not the file that is in force, and its changes would be lost; "
        "`tidewave apply --diff` shows them",
        cluster.file.string());
  }
  return config::parse(cluster.file, editions->previous_text.view())
      .and_then([&](Cluster previous) -> Result<Cluster> {
        // A key that the operator has written may go again.
        const config::KeySet before = keys_of_file(previous);
        config::KeySet now = keys_of_file(cluster);
        std::erase_if(now,
                      [&](const config::Key& key) { return key.is_hand_written && !before.contains(key); });
        if (previous.revoked != cluster.revoked || before != now) {
          return fail(
              "nothing was undone, as the last change added, removed or revoked a node or a key; edit the "
              "file, or use `tidewave add` or `tidewave remove`");
        }
        return print_difference(cluster.text.view(), previous.text.view()).map([&] {
          return std::move(previous);
        });
      });
}

}  // namespace tidewave::ops
