#include "cli/commands.h"
#include "node/host.h"

namespace tidewave::cli {
namespace {

struct Arguments {
  std::filesystem::path config;
  std::string name;
};

void add_role(CLI::App& app, config::Role role, const std::string& help) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(std::string(to_string(role)), help);
  add_config_option(command, arguments->config);
  command.add_option("--name", arguments->name, "The node's name in the configuration")
      ->required()
      ->type_name("NAME");
  command.callback([arguments, role] { check(node::run(role, arguments->config, arguments->name)); });
}

void add_roles(CLI::App& app) {
  add_role(app, config::Role::kOrigin, "Run one origin, which takes uploads and stores them");
  add_role(app, config::Role::kShield, "Run one shield, which stands between edges and origins");
  add_role(app, config::Role::kEdge, "Run one edge, which serves viewers");
  add_role(app, config::Role::kRouter, "Run one router, which sends newcomers to edges with room");
}

const Registration kRegistration{Section::kRun, add_roles};

}  // namespace
}  // namespace tidewave::cli
