#include "base/program.h"
#include "cli/commands.h"
#include "ops/setup/keepalived.h"

namespace tidewave::cli {
namespace {

struct KeepalivedArguments {
  std::filesystem::path config;
  ops::KeepalivedOptions options;
};

void add_keepalived(CLI::App& app) {
  const auto arguments = std::make_shared<KeepalivedArguments>();
  ops::KeepalivedOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "keepalived", "Print the keepalived.conf that moves floating addresses to and from one node's machine");
  add_config_option(command, arguments->config);
  command.add_option("--name", options.node, "An edge or a router")->required()->type_name("NAME");
  command.add_option("--interface", options.interface, "The machine's interface that viewers reach")
      ->required()
      ->type_name("NAME");
  command
      .add_option(
          "--script", options.script,
          "Where prepare-floating-addresses is, if not in share/tidewave beside this program's folder")
      ->type_name("FILE");
  command.callback([arguments] {
    if (arguments->options.script.empty()) {
      arguments->options.script =
          this_program().parent_path().parent_path() / "share/tidewave/prepare-floating-addresses";
    }
    const auto cluster = check(config::load(arguments->config));
    fmt::print("{}", check(ops::keepalived_configuration(cluster, arguments->options)));
  });
}

const Registration kKeepalivedRegistration{Section::kSetUp, add_keepalived};

}  // namespace
}  // namespace tidewave::cli
