// The commands that an origin writes into the timeline.
#include <cmath>

#include "cli/commands.h"
#include "config/settings.h"
#include "config/units.h"
#include "ingest/settings.h"
#include "ops/confirmation.h"
#include "ops/orders.h"
#include "ops/progress.h"
#include "ops/stored.h"

namespace tidewave::cli {
namespace {

struct ChannelArguments {
  std::filesystem::path config;
  std::string channel;
  std::string source;
  std::string site;
  double bandwidth = 0;
};

void say_how_long_it_stays(const config::Cluster& running, const std::string& channel) {
  ops::say(
      "With `retention` at {}, older segments may be gone, and the rest will follow. To keep them, raise it "
      "now, or run `tidewave save`.",
      config::format_duration(
          config::settings_of_channel<ingest::ChannelSettings>(running, channel).retention));
}

void order_for_channel(const std::string& name, const ChannelArguments& arguments) {
  const auto cluster = check(config::load(arguments.config));
  ops::Orders orders = check(ops::Orders::open(cluster));
  orders.warn_if_unknown(arguments.channel);
  ops::say(
      "{}",
      check(orders.order_an_origin({name, {{"channel", arguments.channel}, {"source", arguments.source}}})));
  if (name == "end")
    say_how_long_it_stays(orders.as_running(cluster.with_role(config::Role::kOrigin)), arguments.channel);
  if (name == "take-down") ops::confirm_at_edges(orders, cluster, arguments.channel);
}

void add_channel_command(CLI::App& app, const std::string& name, const std::string& help) {
  const auto arguments = std::make_shared<ChannelArguments>();
  CLI::App& command = *app.add_subcommand(name, help);
  add_config_option(command, arguments->config);
  command.add_option("channel", arguments->channel, "The channel")->required()->type_name("NAME");
  if (name == "switch") {
    command.add_option("source", arguments->source, "The source, as `tidewave status` names it")
        ->required()
        ->type_name("NAME");
  }
  command.callback([arguments, name] { order_for_channel(name, *arguments); });
}

void set_ceiling(const ChannelArguments& arguments) {
  const auto cluster = ops::as_running(check(config::load(arguments.config)));
  Command command{
      "ceiling",
      {{"site", arguments.site}, {"bandwidth", fmt::format("{:.0f}", std::ceil(arguments.bandwidth))}}};
  if (std::ranges::count(cluster.with_role(config::Role::kEdge), arguments.site, &config::NodeConfig::site) ==
      0) {
    const std::string unknown =
        fmt::format(R"(no edge has site = "{}"; `tidewave status` lists the sites)", arguments.site);
    // The viewers of a site that was removed play on elsewhere, under its ceiling.
    if (arguments.bandwidth > 0) give_up({unknown});
    command.arguments["if_none"] = unknown;
  }
  fmt::print("{}\n", check(check(ops::Orders::open(cluster)).order_an_origin(command)));
}

void add_ceiling(CLI::App& app) {
  const auto arguments = std::make_shared<ChannelArguments>();
  CLI::App& command =
      *app.add_subcommand("ceiling", "Limit the renditions that a site's viewers get, playing ones too");
  add_config_option(command, arguments->config);
  command.add_option("site", arguments->site, "The site")->required()->type_name("NAME");
  const std::map<std::string, double> units{{"k", 1000}, {"m", 1'000'000}};
  command
      .add_option("bandwidth", arguments->bandwidth,
                  "The highest BANDWIDTH to serve, in bit/s, like 2.5M or 1600k; 0 lifts the ceiling")
      ->required()
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->check(CLI::Range(0.0, 1e12).description(""))
      ->type_name("RATE");
  command.callback([arguments] { set_ceiling(*arguments); });
}

void add_channel_commands(CLI::App& app) {
  add_channel_command(app, "end", "End a channel's event, also against encoders that are still running");
  add_channel_command(app, "switch", "Put another of a channel's encoders on air");
  add_channel_command(app, "take-down", "Stop serving a channel everywhere, and refuse its uploads");
  add_channel_command(app, "allow", "Take uploads again after take-down or end");
  add_ceiling(app);
}

const Registration kChannelRegistration{Section::kChannels, add_channel_commands};

}  // namespace
}  // namespace tidewave::cli
