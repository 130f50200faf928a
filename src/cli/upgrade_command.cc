#include "cli/commands.h"
#include "config/joined_edges.h"
#include "ops/control/upgrade.h"
#include "ops/folder_lock.h"

namespace tidewave::cli {
namespace {

struct UpgradeArguments {
  std::filesystem::path config;
  bool finish = false;
  std::vector<std::string> without;
};

void run_upgrade(const UpgradeArguments& arguments) {
  // No `restart` may roll a node back between the check and the commit.
  const auto listed =
      check(arguments.finish ? ops::lock_and_load(arguments.config) : config::load(arguments.config));
  ops::Orders orders = check(ops::Orders::open(listed));
  config::Cluster cluster = listed;
  set_joined_edges(cluster, check(orders.membership(listed.with_role(config::Role::kOrigin))));
  ops::UpgradeOptions options{.finishes = arguments.finish};
  if (!arguments.without.empty()) options.left_behind = check(ops::select_nodes(cluster, arguments.without));
  check(ops::upgrade(orders, cluster, options));
}

void add_upgrade(CLI::App& app) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& command =
      *app.add_subcommand("upgrade", "Say whether every node runs this program, and finish the upgrade");
  add_config_option(command, arguments->config);
  command.add_flag("--finish", arguments->finish,
                   "Raise the cluster's level. The old program can then no longer run");
  command
      .add_option(
          "--without", arguments->without,
          "Nodes, sites or hosts that are down, and will start on the new program. All origins must answer")
      ->type_name("NAME");
  command.callback([arguments] { run_upgrade(*arguments); });
}

const Registration kUpgradeRegistration{Section::kChange, add_upgrade};

}  // namespace
}  // namespace tidewave::cli
