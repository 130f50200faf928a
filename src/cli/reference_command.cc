// Writes the pages under docs/reference/ from the program's own declarations.
#include "base/assets.h"
#include "base/metrics.h"
#include "cli/commands.h"
#include "config/schema.h"
#include "config/stored_settings.h"

namespace tidewave::cli {
namespace {

std::string heading(std::string_view title, std::string_view page) {
  return fmt::format("# {}\n\n`tidewave reference {}` writes this page.\n", title, page);
}

std::string cell(std::string text) {
  return CLI::detail::find_and_replace(std::move(text), "|", "\\|");
}

std::string settings_table(std::string_view title, const config::Schema& schema) {
  std::string text =
      fmt::format("\n## {}\n\n| Setting | Default | Range | Meaning |\n|---|---|---|---|\n", title);
  for (const config::SettingInfo& setting : config::list_settings(schema)) {
    text += fmt::format("| `{}` | `{}` | {} | {} |\n", setting.name, setting.default_value, setting.range,
                        cell(setting.help));
  }
  return text;
}

std::string settings_page() {
  std::string text = heading("Settings", "settings") + "\n" + std::string(asset("cli/settings_intro.md"));
  for (const config::Role role : config::kRoles) {
    text += settings_table(fmt::format("`[{}]`", to_string(role)), config::role_schema(role));
  }
  return text + settings_table("`[channels]` and `[channels.NAME]`", config::channel_schema());
}

std::string metrics_page() {
  std::string text = heading("Metrics", "metrics") +
                     "Each node serves its own at `/metrics` on its admin port.\n\n| Metric | Type | Meaning "
                     "|\n|---|---|---|\n";
  for (const metrics::Declaration* metric : metrics::declarations()) {
    text += fmt::format("| `{}` | {} | {} |\n", metric->name, metric->type, cell(std::string(metric->help)));
  }
  return text;
}

std::string commands_page(const CLI::App& app) {
  return heading("Commands", "commands") +
         "A command exits with 0 on success, 1 on failure and 2 on wrong usage, unless it says otherwise.\n" +
         command_sections(app, app.get_name());
}

void add_reference(CLI::App& app) {
  const auto page = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "reference",
      "Print the reference of settings, metrics or commands, or the origins' OpenAPI description");
  command.add_option("page", *page, "Which one")
      ->required()
      ->check(CLI::IsMember({"settings", "metrics", "commands", "openapi"}))
      ->type_name("");
  command.callback([page, &app] {
    if (*page == "openapi") return fmt::print("{}", config::openapi_text());
    fmt::print("{}", *page == "settings"  ? settings_page()
                     : *page == "metrics" ? metrics_page()
                                          : commands_page(app));
    if (*page == "commands") run_tools({"reference"});
  });
}

const Registration kReferenceRegistration{Section::kLearn, add_reference};

}  // namespace
}  // namespace tidewave::cli
