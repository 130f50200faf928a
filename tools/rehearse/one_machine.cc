#include "rehearse/one_machine.h"

#include <algorithm>
#include <future>

#include "net/io/host_tuning.h"
#include "ops/setup/init.h"
#include "ops/temporary_folder.h"
#include "path/path.h"
#include "rehearse/audience_part.h"
#include "rehearse/node_runner.h"
#include "rehearse/packager_part.h"

namespace tidewave::rehearse {
namespace {

constexpr Duration kReadyWithin = 90s;
// For the packager's first segments to reach the edges, and for the audience's processes to start.
constexpr Duration kLeadTime = 4s;

// Runs a part on a thread of its own. If it fails, the others end too.
template <class Part>
std::future<Result<>> launch(Part part) {
  return std::async(std::launch::async,
                    [part] { return part().or_else([](const Error&) { abandon_run(); }); });
}

bool finished(const std::future<Result<>>& part) {
  return part.wait_for(0s) == std::future_status::ready;
}

bool has_cap(const Scenario& scenario) {
  return std::ranges::count(scenario.steps, Action::kCap, &Step::action) > 0;
}

// The direct transport needs XDP, and a card takes only one edge's program.
Result<> give_each_edge_a_card(config::Cluster& cluster, path::Path::Options& options) {
  for (config::NodeConfig& node : cluster.nodes) {
    if (node.role != config::Role::kEdge) continue;
    const std::size_t queue = options.interrupt_cores.size();
    options.interrupt_cores.push_back(sched_getcpu());
    options.queue_of_port[node.port] = options.queue_of_port[node.tls_port] = queue;
    node.settings["network_cards"] = path::ReceiveQueue::card(queue);
  }
  return config::save(cluster);
}

bool is_direct(const config::Values& edge) {
  const auto transport = edge.find("transport");
  return transport != edge.end() && std::get<std::string>(transport->second) == "direct";
}

// Null if the scenario has none.
Result<std::unique_ptr<path::Path>> make_path(const Scenario& scenario, config::Cluster& cluster) {
  constexpr double kFullSizeViewersPerThread = 100;  // It also runs much of the edges' TCP.
  if (!scenario.path) return nullptr;
  if (scenario.isps > 0)
    return fail("ISPs are addresses on loopback, so a scenario cannot have both `isps` and a [path]");
  if (has_cap(scenario))
    return fail("a cap limits loopback, so a scenario cannot have both a cap and a [path]");
  const double load = static_cast<double>(scenario.peak_viewers()) * std::max(scenario.byte_scale, 0.05);
  path::Path::Options options{.mix = *scenario.path,
                              .threads = 1 + static_cast<std::size_t>(load / kFullSizeViewersPerThread)};
  if (!is_direct(cluster.settings[config::Role::kEdge])) return path::Path::make(options);
  return give_each_edge_a_card(cluster, options).and_then([&] { return path::Path::make(options); });
}

std::optional<std::string> doubt_about(path::Path* path) {
  const path::Counts counts = path != nullptr ? path->take_counts() : path::Counts();
  if (counts.late * 10 <= counts.segments) return std::nullopt;
  return fmt::format("the audience ran late: its path delayed {}% of the packets",
                     100 * counts.late / counts.segments);
}

Result<> play(Run& run, const std::optional<Shaper>& shaper, const path::Path* path) {
  const std::string host = run.hosts().front();
  NodeRunner runner(run, host, shaper);
  if (Result<> opened = runner.open(kReadyWithin); !opened) return opened;
  run.start = wall_time() + kLeadTime;

  std::promise<void> caches_cold;
  const std::future<void> cold = caches_cold.get_future();
  auto packager = launch([&] { return play_packager(run, [&] { cold.wait(); }); });
  auto audience = launch([&] {
    std::optional<path::Namespace::Entered> among_viewers;
    if (path != nullptr) among_viewers.emplace(path->viewers());
    return play_audience(run, host);
  });
  const Result<> played = runner.play().or_else([](const Error&) { abandon_run(); });
  runner.supervise_until([&] { return finished(audience); });
  if (!run_abandoned()) {
    fmt::print("Emptying the caches, to fetch every published segment once more.\n");
    runner.empty_caches();
  }
  caches_cold.set_value();
  runner.supervise_until([&] { return finished(packager); });

  for (const Result<>& part : {played, audience.get(), packager.get()}) {
    if (!part && part.error().message != interrupted().value().message) return part;
  }
  return run_abandoned() ? Result<>(interrupted()) : Result<>();
}

}  // namespace

Result<Outcome> rehearse_on_this_machine(Run run) {
  const Scenario& scenario = run.scenario;
  forget_judgement(run);
  std::optional<Shaper> shaper;
  if (scenario.path || has_cap(scenario)) {
    const Result<Shaper> made = Shaper::in_private_network();
    if (!made) return fail(made.error());
    shaper = *made;
  }

  std::map<std::string, overload::SiteSettings> sites;
  for (int isp = 1; isp <= scenario.isps; ++isp)
    sites[fmt::format("site-{}", isp - 1)] = {.networks = {network_of_isp(isp)}, .exclusive = true};

  const ops::TemporaryFolder scratch;
  auto cluster = ops::init({.dir = scratch.path(),
                            .shields = scenario.shields,
                            .edges = scenario.edges,
                            .routers = scenario.routers,
                            .sites = scenario.sites,
                            .regions = scenario.regions,
                            .tls = scenario.tls,
                            .settings = scenario.settings,
                            .channel_defaults = scenario.channel_settings,
                            .channels = {{"match", scenario.match_settings}},
                            .site_settings = sites});
  if (!cluster) return fail(cluster.error());
  run.cluster = std::move(*cluster);

  const Result<std::unique_ptr<path::Path>> path = make_path(scenario, run.cluster);
  if (!path) return fail(path.error());
  if (const Result<> tuned = *path ? (*path)->set_sysctls(net::wanted_sysctls()) : Result<>(); !tuned)
    return fail(tuned.error());
  std::optional<path::Namespace::Entered> among_servers;
  if (*path) among_servers.emplace((*path)->servers());

  fmt::print("{}: starting 3 origins, {} shields and {} edges for {} viewers and {:.0f} s.\n", scenario.title,
             scenario.shields, scenario.edges, scenario.peak_viewers(), to_seconds(scenario.length));
  return play(run, shaper, path->get()).and_then([&] {
    return give_judgement(run, doubt_about(path->get()));
  });
}

}  // namespace tidewave::rehearse
