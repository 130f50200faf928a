// tidewave revoke and tidewave blackout: who may not watch a channel.
#include <fmt/format.h>

#include "cli/commands.h"
#include "config/settings.h"
#include "edge/settings.h"
#include "ingest/access/restriction_orders.h"
#include "ops/control/confirmation.h"
#include "ops/control/orders.h"
#include "ops/control/stored.h"
#include "ops/progress.h"

namespace tidewave::cli {
namespace {

struct RestrictionArguments {
  std::filesystem::path config;
  std::string channel;
  std::string subject;
  std::string session;
  std::int64_t seconds = 0;
  std::vector<std::string> countries;
  bool lift = false;
};

void give_order(const config::Cluster& cluster, const Command& command) {
  check(ingest::restriction_fact(command));
  ops::Orders orders = check(ops::Orders::open(cluster));
  orders.warn_if_unknown(command.arguments.at("channel"));
  ops::say("{}", check(orders.order_an_origin(command)));
  ops::confirm_at_edges(orders, cluster, command.arguments.at("channel"));
}

void revoke(const RestrictionArguments& arguments) {
  const auto cluster = ops::as_running(check(config::load(arguments.config)));
  const auto settings = config::settings_of_channel<edge::ChannelSettings>(cluster, arguments.channel);
  if (!arguments.subject.empty() && !arguments.lift && !settings.require_entry)
    give_up({fmt::format("{} has no `require_entry`, so its sessions have no subjects", arguments.channel)});
  const std::int64_t seconds = arguments.seconds != 0
                                   ? arguments.seconds
                                   : (settings.session_lifetime + ingest::kRevocationMargin) / 1s;
  give_order(cluster, {"revoke",
                       {{"channel", arguments.channel},
                        {"subject", arguments.subject},
                        {"session", arguments.session},
                        {"outlast", fmt::to_string(arguments.seconds == 0)},
                        {"seconds", std::to_string(arguments.lift ? 0 : seconds)}}});
  if (!arguments.session.empty() && !arguments.lift)
    ops::say(
        "Its viewer can start another session, unless its access token has a `sid`. To keep an account out, "
        "give --subject.");
}

void black_out(const RestrictionArguments& arguments) {
  const auto cluster = ops::as_running(check(config::load(arguments.config)));
  config::NodeList blind = cluster.with_role(config::Role::kEdge);
  std::erase_if(blind, [&](const config::NodeConfig* node) {
    return arguments.lift || !config::settings_of<edge::Settings>(cluster, *node).country_database.empty();
  });
  if (!blind.empty())
    give_up(
        {fmt::format("nothing was changed, as there is no `country_database` at {}", ops::names_of(blind))});
  check(timeline::check_countries(arguments.countries));
  give_order(cluster, {"blackout",
                       {{"channel", arguments.channel},
                        {"countries", fmt::format("{}", fmt::join(arguments.countries, ","))}}});
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& help,
                      RestrictionArguments& arguments) {
  CLI::App& command = *app.add_subcommand(name, help);
  add_config_option(command, arguments.config);
  command.add_option("channel", arguments.channel, "The channel")->required()->type_name("NAME");
  return command;
}

void add_revoke(CLI::App& app) {
  const auto arguments = std::make_shared<RestrictionArguments>();
  CLI::App& command =
      add_command(app, "revoke", "End a session, or all of an account's, on every edge", *arguments);
  CLI::App& who = *command.add_option_group("Who")->require_option(1);
  who.add_option("--subject", arguments->subject, "The account: the `sub` of its access tokens");
  who.add_option("--session", arguments->session,
                 "A `sid`, or the 16 hex digits that `status` and the access log show");
  CLI::Option* lift = command.add_flag("--lift", arguments->lift, "Undo the revocation");
  command
      .add_option("--seconds", arguments->seconds,
                  "For how long. By default, the channel's `session_lifetime`")
      ->check(CLI::Range(1, 366 * 24 * 3600))
      ->excludes(lift);
  command.callback([arguments] { revoke(*arguments); });
}

void add_blackout(CLI::App& app) {
  const auto arguments = std::make_shared<RestrictionArguments>();
  CLI::App& command = add_command(
      app, "blackout", "Keep a channel from some countries, also from playing viewers", *arguments);
  CLI::App& where = *command.add_option_group("Where")->require_option(1);
  where
      .add_option("--countries", arguments->countries,
                  "Codes like ES,FR. They replace the channel's last ones")
      ->delimiter(',');
  where.add_flag("--lift", arguments->lift, "End the blackout");
  command.callback([arguments] { black_out(*arguments); });
}

void add_restrictions(CLI::App& app) {
  add_revoke(app);
  add_blackout(app);
}

const Registration kRestrictionRegistration{Section::kChannels, add_restrictions};

}  // namespace
}  // namespace tidewave::cli
