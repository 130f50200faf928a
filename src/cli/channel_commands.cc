// The commands that an origin writes into the timeline.
#include <cmath>

#include "base/text.h"
#include "cli/commands.h"
#include "config/settings.h"
#include "config/units.h"
#include "edge/settings.h"
#include "ingest/settings.h"
#include "ops/control/confirmation.h"
#include "ops/control/orders.h"
#include "ops/control/stored.h"
#include "ops/progress.h"
#include "timeline/site.h"

namespace tidewave::cli {
namespace {

struct ChannelArguments {
  std::filesystem::path config;
  std::string channel;
  std::string source;
  std::vector<std::string> words;  // The site, unless there is an ISP, and the rate.
  std::string isp;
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

// In bit/s, rounded up.
std::string read_rate(std::string text) {
  const std::map<std::string, double> units{{"k", 1000}, {"m", 1'000'000}};
  const CLI::Validator to_bits = CLI::AsNumberWithUnit(units);
  const double rate = to_bits(text).empty() ? parse_number<double>(text).value_or(-1) : -1;
  if (rate >= 0 && rate <= 1e12) return fmt::format("{:.0f}", std::ceil(std::abs(rate)));
  throw CLI::ValidationError("RATE", "give bit/s, like 2.5M or 1600k, or 0 to lift the ceiling");
}

Command site_ceiling(const config::Cluster& cluster, const std::string& site, const std::string& rate) {
  Command command{"ceiling", {{"site", site}, {"bandwidth", rate}}};
  if (std::ranges::count(cluster.with_role(config::Role::kEdge), site, &config::NodeConfig::site) == 0) {
    const std::string unknown =
        fmt::format(R"(no edge has site = "{}"; `tidewave status` lists the sites)", site);
    // The viewers of a site that was removed play on elsewhere, under its ceiling.
    if (rate != "0") give_up({unknown});
    command.arguments["if_none"] = unknown;
  }
  return command;
}

Command isp_ceiling(const config::Cluster& cluster, std::string_view isp, const std::string& rate) {
  if (equal_ignoring_case(isp.substr(0, 2), "AS")) isp.remove_prefix(2);
  const std::uint32_t asn = parse_number<std::uint32_t>(trim(isp)).value_or(0);
  if (asn == 0) throw CLI::ValidationError("--isp", "give an AS number from 1 to 4294967295, like 64500");
  const config::NodeList edges = cluster.with_role(config::Role::kEdge);
  config::NodeList blind = edges;
  std::erase_if(blind, [&](const config::NodeConfig* edge) {
    return !config::settings_of<edge::Settings>(cluster, *edge).asn_database.empty();
  });
  if (rate != "0" && blind == edges)
    give_up({"edges cannot tell a viewer's ISP; set `asn_database` under [edge], and run `tidewave apply`"});
  if (rate != "0" && !blind.empty())
    ops::say("Sessions that began at {} are not lowered: no `asn_database` is set there.",
             ops::names_of(blind));
  return {"ceiling", {{"site", timeline::isp_key(asn)}, {"bandwidth", rate}}};
}

void set_ceiling(const ChannelArguments& arguments, bool is_for_isp) {
  if (arguments.words.size() != (is_for_isp ? 1 : 2))
    throw CLI::ValidationError("ceiling", "give SITE RATE, or --isp ASN RATE");
  const std::string rate = read_rate(arguments.words.back());
  const auto cluster = ops::as_running(check(config::load(arguments.config)));
  const Command command = is_for_isp ? isp_ceiling(cluster, arguments.isp, rate)
                                     : site_ceiling(cluster, arguments.words.front(), rate);
  fmt::print("{}\n", check(check(ops::Orders::open(cluster)).order_an_origin(command)));
}

void add_ceiling(CLI::App& app) {
  const auto arguments = std::make_shared<ChannelArguments>();
  CLI::App& command = *app.add_subcommand(
      "ceiling", "Limit the renditions that a site's or an ISP's viewers get, playing ones too");
  add_config_option(command, arguments->config);
  const CLI::Option* isp =
      command.add_option("--isp", arguments->isp, "In place of a site: this ISP's viewers, at every site")
          ->type_name("ASN");
  command
      .add_option(
          "limit", arguments->words,
          "The site, and the highest BANDWIDTH to serve, in bit/s, like 2.5M or 1600k; 0 lifts the ceiling")
      ->required()
      ->type_name("[SITE] RATE");
  command.callback([arguments, isp] { set_ceiling(*arguments, isp->count() > 0); });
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
