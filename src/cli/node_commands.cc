#include "cli/commands.h"
#include "node/host.h"

namespace tidewave::cli {
namespace {

struct NodeArguments {
  std::filesystem::path config;
  std::string name;
  node::JoinOptions join;
};

void add_join_options(CLI::App& command, config::Role role, node::JoinOptions& options) {
  CLI::Option* join =
      command
          .add_option(
              "--join", options.urls,
              role == config::Role::kShield
                  ? "In place of --config: get the files from this origin or shield, or any of several"
                  : "In place of --config: join by way of this shield, or any of several")
          ->type_name("URL")
          ->delimiter(',')
          ->allow_extra_args(false);
  const auto add = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type)->needs(join);
  };
  join->needs(add("--token-file", options.token_file, "FILE", "Holds what `tidewave invite` printed"));
  add("--dir", options.dir, "DIR",
      "Where it keeps its keys and the files that it is sent. By default a new folder in this one");
  if (role != config::Role::kEdge) return;
  add("--host", options.host, "IP",
      "Where others call this edge. By default the address that the shield sees");
  add("--base-port", options.base_port, "N",
      "The first of five: for viewers, admin, peers, control and HTTPS")
      ->check(CLI::Range(1, 65531).description(""))
      ->capture_default_str();
  add("--viewer-port", options.viewer_port, "N", "In place of the first, such as 80");
  add("--viewer-tls-port", options.viewer_tls_port, "N", "In place of the last, such as 443");
  add("--max-viewers", options.max_viewers, "N", "This edge's `max_viewers`")
      ->check(CLI::Range(0, 100'000'000).description(""));
}

void add_role(CLI::App& app, config::Role role, const std::string& help) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *app.add_subcommand(std::string(to_string(role)), help);
  add_config_option(command, arguments->config);
  command.add_option("--name", arguments->name, "The node's name in the configuration")
      ->required(role == config::Role::kOrigin)
      ->type_name("NAME");
  if (role != config::Role::kOrigin) add_join_options(command, role, arguments->join);
  command.callback([arguments, role] {
    if (!arguments->join.urls.empty()) return check(node::run_joined(role, arguments->join, arguments->name));
    if (arguments->name.empty()) throw CLI::RequiredError("--name");
    check(node::run(role, arguments->config, arguments->name));
  });
}

void add_roles(CLI::App& app) {
  add_role(app, config::Role::kOrigin, "Run one origin, which takes uploads and stores them");
  add_role(app, config::Role::kShield, "Run one shield, which stands between edges and origins");
  add_role(app, config::Role::kEdge, "Run one edge, which serves viewers");
  add_role(app, config::Role::kRouter, "Run one router, which sends newcomers to edges with room");
}

const Registration kNodeRegistration{Section::kRun, add_roles};

}  // namespace
}  // namespace tidewave::cli
