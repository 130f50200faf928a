// The commands that show a cluster, and change nothing.
#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/cautions.h"
#include "cli/commands.h"
#include "net/io/signals.h"
#include "ops/control/orders.h"
#include "ops/control/stored.h"
#include "ops/status/status_format.h"
#include "ops/status/status_page.h"

namespace tidewave::cli {
namespace {

struct StatusArguments {
  std::filesystem::path config;
  double timeout_seconds = 0;  // By the size of the fleet.
  bool json = false;
  bool fail_if_critical = false;
  std::string joined_in;
  Address listen{"127.0.0.1", 8800};
};

void print_status(const StatusArguments& arguments) {
  const auto cluster = check(config::load(arguments.config));
  const auto client = check(ops::AdminClient::open(cluster));
  const Duration timeout =
      arguments.timeout_seconds > 0 ? from_seconds(arguments.timeout_seconds) : ops::survey_timeout(cluster);
  const ops::FleetStatus status = ops::survey(*client, cluster, timeout);
  fmt::print("{}", arguments.json ? status_json(status) + "\n"
                                  : status_text(status) + shared_entry_key_caution(cluster));
  if (arguments.fail_if_critical && status.critical()) throw CLI::RuntimeError(1);
}

void serve_page(const StatusArguments& arguments) {
  net::Loop loop;
  const Handle signals = net::watch_signals(loop, {SIGINT, SIGTERM}, [&](int) { loop.stop(); });
  const auto page = check(ops::StatusPage::open(loop, arguments.config, arguments.listen));
  fmt::print("Status page: http://{}/\n", config::to_string(Address{arguments.listen.host, page->port()}));
  loop.run();
}

void print_targets(const StatusArguments& arguments) {
  auto cluster = check(config::load(arguments.config));
  if (!arguments.joined_in.empty()) {
    cluster = ops::as_running(cluster);
    check(ops::select_nodes(cluster, {arguments.joined_in}));
    std::erase_if(cluster.nodes,
                  [&](const auto& node) { return !node.joined_cell || node.site != arguments.joined_in; });
  }
  auto groups = nlohmann::json::array();
  for (const config::NodeConfig& node : cluster.nodes) {
    const std::map<std::string, std::string_view> labels{
        {"instance", node.name},
        {"role", to_string(node.role)},
        {"site", node.site},
        {"__scheme__", node.control_port != 0 ? "https" : "http"}};
    groups.push_back(
        {{"targets", {config::to_string(ops::admin_address(cluster, node))}}, {"labels", labels}});
  }
  fmt::print("{}\n", groups.dump(2));
}

void add_status(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& status =
      *app.add_subcommand("status", "Show the state of the whole cluster, worst problem first");
  add_config_option(status, arguments->config);
  // Gives every node, in a form for programs. There is no figure to measure. Off, as a person needs the worst
  // problems and not thousands of nodes. Give it in scripts. See journal/fleet-status.md.
  status.add_flag("--json", arguments->json, "Print it as JSON, with every node");
  // Puts the cluster's health into the exit code. There is no figure to measure. Off, as the code otherwise
  // says whether the command worked. Give it in monitors and before a change. See journal/fleet-status.md.
  status.add_flag("--check", arguments->fail_if_critical, "Exit with 1 if a problem is critical");
  status
      .add_option("--timeout", arguments->timeout_seconds,
                  "How long to wait for the nodes (default: 1.6, and more above 9,000 nodes)")
      ->check(CLI::Range(0.1, 600.0).description(""))
      ->type_name("SECONDS");
  status.callback([arguments] { print_status(*arguments); });

  CLI::App& page = *app.add_subcommand("dashboard", "Serve the status as a live web page with plots");
  add_config_option(page, arguments->config);
  page.add_option("--listen", arguments->listen.host, "The IP address to listen on")
      ->type_name("IP")
      ->capture_default_str();
  page.add_option("--port", arguments->listen.port, "The port; 0 picks a free one")
      ->type_name("N")
      ->capture_default_str();
  page.callback([arguments] { serve_page(*arguments); });

  CLI::App& targets = *app.add_subcommand("targets", "List the nodes for Prometheus's file_sd_configs");
  add_config_option(targets, arguments->config);
  targets
      .add_option("--joined", arguments->joined_in,
                  "List this site's joined edges instead. Their certificates name SITE.joined.invalid")
      ->type_name("SITE");
  targets.callback([arguments] { print_targets(*arguments); });
}

const Registration kStatusRegistration{Section::kOperate, add_status};

}  // namespace
}  // namespace tidewave::cli
