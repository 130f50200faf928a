// Starts a Tidewave tree through `init` and nodes.json, which every version of the program has.
#include <boost/url/url_view.hpp>
#include <nlohmann/json.hpp>

#include "bench/contender.h"
#include "config/cluster.h"
#include "config/files.h"
#include "config/secrets.h"
#include "ops/setup/free_ports.h"
#include "path/path.h"

namespace tidewave::bench {
namespace {

constexpr int kClusterPorts = 32;

Address address_of(const std::string& url) {
  const boost::urls::url_view view(url);
  return {view.host_address(), view.port_number()};
}

Result<> configure(const std::filesystem::path& file, const Setup& setup) {
  const std::size_t loops = setup.edge_cores.size();
  return config::load(file).and_then([&](config::Cluster cluster) {
    config::Values& edge = cluster.settings[config::Role::kEdge];
    if (loops > 1) edge["loops"] = static_cast<std::int64_t>(loops);
    if (setup.contender.direct) edge["transport"] = std::string("direct");
    // Without a stated capacity, an edge lets its audience grow more slowly than the load does.
    edge["max_viewers"] = std::int64_t{100'000'000};
    if (setup.cell.on_path && (setup.contender.xdp || setup.contender.direct))
      edge["network_cards"] = path::Path::cards(loops);
    return config::save(cluster);
  });
}

// Gives the content of nodes.json.
Result<std::string> init(const Setup& setup, const std::filesystem::path& folder) {
  const auto port = ops::find_free_ports(kClusterPorts);
  if (!port) return fail(port.error());
  std::vector<std::string> command{
      setup.contender.program, "init",        "--dir",     folder,
      "--origins=3",           "--shields=2", "--edges=1", fmt::format("--base-port={}", *port)};
  if (setup.cell.tls) command.emplace_back("--tls");
  auto process = ops::Process::start({.command = command, .log = log_of(setup)});
  if (!process) return fail(process.error());
  if (process->wait() != 0) return fail("init failed: {}", config::read_file(log_of(setup)).value_or(""));
  if (const Result<> set = configure(folder / "cluster.toml", setup); !set) return fail(set.error());
  return config::read_file(folder / "nodes.json");
}

Result<RunningEdge> start_nodes(const Setup& setup, const nlohmann::json& list) {
  RunningEdge edge;
  std::vector<Address> origins;
  for (const nlohmann::json& node : list.at("nodes")) {
    const std::vector<std::string> command = node.at("command");
    if (node.at("role") == "edge") {
      edge.plan.edges = {
          {.name = "edge", .address = address_of(node.at(setup.cell.tls ? "tls_url" : "url"))}};
      if (const Result<> started = edge.start(setup, command); !started) return fail(started.error());
      continue;
    }
    auto process = ops::Process::start({.command = command, .log = log_of(setup)});
    if (!process) return fail(process.error());
    edge.behind.push_back(std::move(*process));
    if (node.at("role") == "origin") origins.push_back(address_of(node.at("url")));
  }
  const std::string token = list.at("ingest_token");
  edge.ingest_url = fmt::format("http://bench:{}@{}:{}/ingest/players@main.1", token, origins.at(0).host,
                                origins.at(0).port);
  edge.source = Source::push_to(std::move(origins), token, {setup.ladder, setup.cell.byte_scale()});
  return edge;
}

}  // namespace

Result<RunningEdge> start_tidewave(const Setup& setup) {
  const std::filesystem::path folder = setup.folder / "cluster";
  const Result<std::string> list = init(setup, folder);
  if (!list) return fail(list.error());
  try {
    Result<RunningEdge> edge = start_nodes(setup, nlohmann::json::parse(*list));
    if (edge && setup.cell.tls) edge->plan.tls_authority = folder / "secrets" / config::secret::kAuthority;
    return edge;
  } catch (const nlohmann::json::exception& error) {
    return fail("{} wrote a nodes.json that cannot be used: {}", setup.contender.program, error.what());
  }
}

}  // namespace tidewave::bench
