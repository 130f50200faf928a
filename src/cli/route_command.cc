// Says where a viewer would be sent, and why.
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "config/ip_database.h"
#include "config/network_files.h"
#include "config/settings.h"
#include "ops/control/admin_client.h"
#include "ops/control/orders.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::cli {
namespace {

struct RouteArguments {
  std::filesystem::path config;
  std::string address;
  bool json = false;
};

// What a router would say with this folder's files, if every edge had the same room.
std::string route_by_files(const config::Cluster& loaded, const IpAddress& address) {
  const config::Cluster cluster = check(config::with_networks(loaded, Role::kRouter));
  config::NodeList nodes = cluster.with_role(Role::kRouter);
  if (nodes.empty()) nodes = cluster.with_role(Role::kEdge);
  edge::Configuration router{.name = nodes.front()->name,
                             .settings = config::settings_of<edge::Settings>(cluster, *nodes.front())};
  check(config::read_routing_data(cluster, router));

  const auto directory = std::make_shared<const overload::Directory>(cluster.directory());
  overload::Places places;
  for (const auto& [name, site] : *directory) {
    overload::SitePlaces& room =
        places.emplace_back(overload::SitePlaces{.site = name, .free = site.edges.size()});
    for (const overload::EdgeListing& edge : site.edges)
      room.edges.push_back({.id = overload::edge_id(edge.name), .free = 1, .spare = 1});
  }
  overload::Dispatcher dispatcher;
  dispatcher.reconfigure(directory, {router.name, "", 1, router.addresses});
  dispatcher.update(std::move(places), 1, Instant());
  return to_json(dispatcher.explain(address), address);
}

nlohmann::ordered_json find_route(const config::Cluster& cluster, const IpAddress& address) {
  const config::NodeList routers =
      check(ops::Orders::open(cluster)).running(cluster.with_role(Role::kRouter));
  const auto replies =
      check(ops::AdminClient::open(cluster))->order(routers, {"route", {{"address", address.text()}}}, 3s);
  const auto reply = std::ranges::find_if(replies, [](const auto& one) { return one.has_value(); });
  const bool is_live = reply != replies.end();
  auto route = nlohmann::ordered_json::parse(is_live ? **reply : route_by_files(cluster, address));
  route["router"] = nullptr;
  if (is_live) route["router"] = routers[reply - replies.begin()]->name;
  return route;
}

void print_route(const RouteArguments& arguments) {
  const auto address = IpAddress::parse(arguments.address);
  if (!address) give_up({fmt::format("\"{}\" is not an IP address like 192.0.2.1", arguments.address)});
  const auto route = find_route(check(config::load(arguments.config)), *address);
  if (arguments.json) return fmt::print("{}\n", route.dump(2));

  const auto text = [](const auto& value) { return value.template get<std::string>(); };
  const auto names = [&](const char* key) {
    const auto all = route[key].template get<std::vector<std::string>>();
    return all.empty() ? "none" : fmt::format("{}", fmt::join(all, ", "));
  };
  const bool is_placed = !route["site"].is_null();
  const std::string unplaced = route.value("cdn", false)
                                   ? "gets an overflow CDN for live HLS, and no place for anything else"
                                   : "is refused";
  fmt::print("{} {}: {}.\n", address->text(), is_placed ? "goes to " + text(route["site"]) : unplaced,
             text(route["reason"]));
  if (!route["shared_with"].empty())
    fmt::print("It shares such viewers, by free places, with {}.\n", names("shared_with"));
  for (const auto& match : route["matches"]) {
    if (match["site"] == route["site"]) continue;
    fmt::print("{} lists {}, and {}{}.\n", text(match["site"]), text(match["by"]),
               match["state"] == "has room" ? "" : "is ", text(match["state"]));
  }
  if (is_placed) fmt::print("Backups, which are drawn for each session: {}.\n", names("backups"));
  fmt::print("{}\n", route["router"].is_null()
                         ? "No router answers, so this goes by the files here, as if every site had room."
                         : fmt::format("This is what {} would do now.", text(route["router"])));
}

void add_route(CLI::App& app) {
  const auto arguments = std::make_shared<RouteArguments>();
  CLI::App& command = *app.add_subcommand("route", "Show the site that a viewer's address gets, and why");
  add_config_option(command, arguments->config);
  command.add_option("address", arguments->address, "The viewer's IP address")
      ->required()
      ->type_name("ADDRESS");
  // Gives the answer in a form for programs. There is no figure to measure. Off, as a person wants sentences.
  // Give it in scripts. See journal/routing-by-isp.md.
  command.add_flag("--json", arguments->json, "Print it as JSON");
  command.callback([arguments] { print_route(*arguments); });
}

const Registration kRouteRegistration{Section::kOperate, add_route};

}  // namespace
}  // namespace tidewave::cli
