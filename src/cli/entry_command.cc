// tidewave entry: makes the ticket to a paid channel, as a web backend would.
#include <fmt/core.h>

#include <memory>

#include "cli/commands.h"
#include "config/secrets.h"
#include "edge/entry.h"
#include "timeline/names.h"

namespace tidewave::cli {
namespace {

struct Options {
  std::filesystem::path config;
  std::string channel;
  std::int64_t seconds = 600;
  std::string edge_url;
};

void print_entry(const Options& options) {
  if (!timeline::is_channel_name(options.channel)) {
    give_up({"a channel's name is 1 to 64 letters, digits, '-', '_' and '.'"});
  }
  const config::Cluster cluster = check(config::load(options.config));
  const std::string key = check(config::read_secret(cluster, config::secret::kEntryKeys));
  const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const std::string entry =
      edge::make_entry(key, options.channel, now + std::chrono::seconds(options.seconds));
  std::string_view edge_url = options.edge_url;
  if (edge_url.ends_with('/')) edge_url.remove_suffix(1);
  if (edge_url.empty()) {
    fmt::print("{}\n", entry);
  } else {
    fmt::print("{}/live/{}/master.m3u8?entry={}\n", edge_url, options.channel, entry);
  }
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("entry", "Print a signed entry to a channel that requires one");
  add_config_option(*command, options->config);
  command->add_option("channel", options->channel, "The channel")->required();
  command->add_option("--seconds", options->seconds, "For how long the entry can start a session")
      ->check(CLI::Range(1, 366 * 24 * 3600))
      ->capture_default_str();
  command->add_option("--edge-url", options->edge_url, "Print the master playlist's whole URL on this edge");
  command->callback([options] { print_entry(*options); });
}

const Registration kRegistration{Section::kOperate, add_commands};

}  // namespace
}  // namespace tidewave::cli
