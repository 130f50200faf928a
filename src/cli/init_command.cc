#include "cli/commands.h"
#include "ops/init.h"
#include "ops/placement.h"
#include "ops/provision.h"

namespace tidewave::cli {
namespace {

struct Arguments {
  ops::InitOptions cluster{.base_port = ops::kDefaultBasePort};
  std::filesystem::path hosts_file;
  int origins = 3;
  std::int64_t edge_max_viewers = 0;
};

void init_one_machine(const Arguments& arguments) {
  if (arguments.origins != 3) give_up({"--origins must be 3: any two of them publish, so one may fail"});
  ops::InitOptions options = arguments.cluster;
  if (arguments.edge_max_viewers > 0)
    options.settings[config::Role::kEdge]["max_viewers"] = arguments.edge_max_viewers;
  const auto cluster = check(ops::init(options));
  fmt::print("Wrote a cluster of {0} nodes. Start it with:\n  tidewave up --config {1}\n",
             cluster.nodes.size(), cluster.file.string());
}

void init_many_machines(const Arguments& arguments) {
  const auto cluster = check(ops::init_from_hosts(arguments.cluster.dir, arguments.hosts_file));
  fmt::print(
      "Wrote a cluster of {} nodes. Keep {} safe: it holds every secret.\n"
      "Copy {}/<host>/ to each host, and there run:\n  tidewave up --config <folder>/cluster.toml\n",
      cluster.nodes.size(), cluster.file.parent_path().string(), ops::host_folders(cluster).string());
}

void add_init(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  ops::InitOptions& cluster = arguments->cluster;
  CLI::App& init = *app.add_subcommand("init", "Write a new cluster's configuration and secrets");
  init.add_option("--dir", cluster.dir, "Where to write them; may exist, empty")
      ->required()
      ->type_name("DIR");
  CLI::Option* hosts = init.add_option("--hosts", arguments->hosts_file,
                                       "Lay the cluster out on the machines in this file, not on this one")
                           ->type_name("FILE");
  const auto add_number = [&](const std::string& name, auto& value, const std::string& help, int least,
                              int most) {
    return init.add_option(name, value, help)
        ->check(CLI::Range(least, most).description(""))
        ->type_name("N")
        ->excludes(hosts);
  };
  add_number("--origins", arguments->origins, "Origins; always 3", 0, 1000)->capture_default_str();
  add_number("--shields", cluster.shields, "Shields", 1, 1000)->capture_default_str();
  add_number("--edges", cluster.edges, "Edges", 1, 20'000)->capture_default_str();
  add_number("--sites", cluster.sites, "Sites to split the edges into", 1, 20'000)->capture_default_str();
  add_number("--base-port", cluster.base_port, "The first port; 0 picks free ones", 0, 65535)
      ->capture_default_str();
  add_number("--edge-max-viewers", arguments->edge_max_viewers,
             "Each edge's capacity, failover reserve included; without it an edge goes by measured pressure",
             1, 10'000'000);
  init.add_flag("--tls", cluster.tls, "Also serve HTTPS, with a certificate made for the purpose")
      ->excludes(hosts);
  init.callback(
      [arguments, hosts] { *hosts ? init_many_machines(*arguments) : init_one_machine(*arguments); });
}

const Registration kRegistration{Section::kSetUp, add_init};

}  // namespace
}  // namespace tidewave::cli
