#include "cli/commands.h"
#include "ops/copies/restore.h"

namespace tidewave::cli {
namespace {

struct RestoreArguments {
  std::filesystem::path config;
  std::filesystem::path backup;
  // Saves what is left of the only backup. Off, as what it lacks is then lost for good. See
  // journal/archive.md.
  ops::RestoreOptions options;
};

void add_restore(CLI::App& app) {
  const auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& command =
      *app.add_subcommand("restore", "Take a stopped cluster back to a backup, and end all sessions");
  add_config_option(command, arguments->config);
  command.add_option("backup", arguments->backup, "A copy of any one origin's data folder")
      ->required()
      ->type_name("DIR");
  command.add_flag("--allow-missing", arguments->options.allow_missing,
                   "Restore it even if it lacks segments, or its journal's end");
  CLI::Option* undo_rules =
      command.add_flag("--undo-rules", arguments->options.undo_rules,
                       "Also undo later revocations, take-downs and changes of stored settings");
  command
      .add_option("--rules-from", arguments->options.rules_from,
                  "A folder with the latest journal of another machine's origin")
      ->type_name("DIR")
      ->allow_extra_args(false)
      ->excludes(undo_rules);
  command.callback([arguments] {
    check(ops::restore(check(config::load(arguments->config)), arguments->backup, arguments->options));
  });
}

const Registration kRestoreRegistration{Section::kChange, add_restore};

}  // namespace
}  // namespace tidewave::cli
