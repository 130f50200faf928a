// tidewave rehearse, and its parts for a fleet of several machines.
#include <algorithm>
#include <csignal>
#include <cstdio>

#include "cli/commands.h"
#include "node/vitals.h"
#include "rehearse/audience_part.h"
#include "rehearse/clock.h"
#include "rehearse/node_runner.h"
#include "rehearse/one_machine.h"
#include "rehearse/packager_part.h"

namespace tidewave::cli {
namespace {

using namespace rehearse;

constexpr const char* kKickOff = "kick-off";
// After the scenario's end, on separate machines: the caches are emptied, the sweep begins, the nodes stop.
constexpr Duration kEmptyCachesAfter = 3s;
constexpr Duration kSweepAfter = 8s;
constexpr Duration kStopNodesAfter = 3min;
constexpr std::uint16_t kClockPort = 8123;
constexpr Duration kPackagerStartsWithin = 1min;

struct RehearseArguments {
  std::string scenario;
  Size size;
  std::string software = kSoftwareNames[0];
  std::filesystem::path results;
  bool list = false;

  std::filesystem::path config;
  std::string host;
  std::string clock;
  std::int64_t start = 0;
  audience::Part part;
};

// Whatever goes wrong with a rehearsal leaves it without a verdict.
template <class T>
T or_no_verdict(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "tidewave rehearse: {}\n", result.error().message);
    throw CLI::RuntimeError(static_cast<int>(Outcome::kVoid));
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void exit_with(Result<Outcome> result) {
  const Outcome outcome = or_no_verdict(std::move(result));
  if (outcome != Outcome::kHeld) throw CLI::RuntimeError(static_cast<int>(outcome));
}

Run prepare(const RehearseArguments& arguments) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, [](int) { abandon_run(); });

  const bool named = !arguments.scenario.empty();
  Scenario scenario = or_no_verdict(load_scenario(named ? arguments.scenario : kKickOff));
  if (arguments.size.small && named) {
    // Where shrinking a built-in scenario would leave nothing to show, it has a small form of its own.
    scenario = load_scenario("small/" + arguments.scenario).value_or(scenario);
  }
  if (!named)
    scenario = resized(scenario, size_for_cores(static_cast<unsigned>(node::Allotment::read().cores)));
  // The other servers have no routers.
  if (arguments.software != kSoftwareNames[0]) scenario.routers = 0;
  const std::filesystem::path results =
      arguments.results.empty() ? "out" / std::filesystem::path(scenario.name) : arguments.results;
  return {.scenario = resized(scenario, arguments.size),
          .software =
              static_cast<Software>(std::ranges::find(kSoftwareNames, arguments.software) - kSoftwareNames),
          .results = std::filesystem::absolute(results)};
}

Run prepare_part(const RehearseArguments& arguments) {
  Run run = prepare(arguments);
  run.cluster = or_no_verdict(config::load(arguments.config));
  run.start = WallTime(std::chrono::seconds(arguments.start));
  if (!arguments.clock.empty()) run.clock = Address{arguments.clock, kClockPort};
  if (!arguments.host.empty() && std::ranges::count(run.hosts(), arguments.host) == 0) {
    or_no_verdict<void>(
        fail("{} has no node whose host is \"{}\"", arguments.config.string(), arguments.host));
  }
  return run;
}

void require_later_start(const Run& run) {
  if (run.now() > 0s)
    or_no_verdict<void>(fail("--start was {} s ago; give all parts a later one", run.now() / 1s));
}

std::optional<ClockOffset> follow_packagers_clock(Run& run) {
  if (!run.clock) return std::nullopt;
  const ClockOffset offset = or_no_verdict(measure_clock_offset(*run.clock, kPackagerStartsWithin));
  run.clock_offset = offset.most;
  return offset;
}

void run_nodes(const RehearseArguments& arguments) {
  Run run = prepare_part(arguments);
  follow_packagers_clock(run);
  require_later_start(run);
  const Duration end = run.scenario.length;
  NodeRunner runner(run, arguments.host);
  or_no_verdict(runner.open(-run.now()));
  fmt::print("The nodes are ready, {} s before the start.\n", -run.now() / 1s);
  or_no_verdict(runner.play());
  runner.supervise_until([&] { return run.now() > end + kEmptyCachesAfter; });
  runner.empty_caches();
  runner.supervise_until([&] { return run.now() > end + kStopNodesAfter; });
}

void run_audience(const RehearseArguments& arguments) {
  Run run = prepare_part(arguments);
  const auto edges = run.cluster.with_role(config::Role::kEdge);
  const std::optional<ClockOffset> offset = follow_packagers_clock(run);
  require_later_start(run);
  or_no_verdict(play_audience(run, arguments.host));
  if (!offset || !run.clock || std::ranges::count(edges, arguments.host, &config::NodeConfig::host) == 0)
    return;
  const ClockOffset at_end = or_no_verdict(measure_clock_offset(*run.clock, kSweepAfter));
  or_no_verdict(save(run, arguments.host, offset->error_until(at_end)));
}

void run_packager(const RehearseArguments& arguments) {
  const Run run = prepare_part(arguments);
  require_later_start(run);
  const auto clock = run.clock ? or_no_verdict(ClockServer::start(*run.clock)) : nullptr;
  const Duration end = run.scenario.length + run.scenario.power_cut_after.value_or(0s);
  or_no_verdict(play_packager(run, [&] { run.sleep_until(end + kSweepAfter); }));
}

void add_scenario_options(CLI::App& command, RehearseArguments& arguments) {
  command.add_option("--viewers", arguments.size.viewers, "Scale the audience to this peak")
      ->check(CLI::Range(1, 100'000'000));
  // Plays a scenario in 40 s on a few cores. Off, as so small a run says nothing about capacity. Give it in
  // tests and for a quick look. See journal/rehearsal.md.
  command.add_flag("--small", arguments.size.small, "Shrink the scenario to 40 s and a few hundred viewers");
  command.add_option("--out", arguments.results, "The folder for results (default: out/NAME)")
      ->type_name("DIR");
}

CLI::App& add_part(CLI::App& parent, const char* name, const char* description,
                   RehearseArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("scenario", arguments.scenario, "The same scenario for every part")
      ->type_name("FILE")
      ->required();
  add_config_option(command, arguments.config);
  command
      .add_option("--start", arguments.start,
                  "When the match begins, in Unix seconds: the same for every part")
      ->required()
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 33));
  command.add_option(
      "--clock", arguments.clock,
      fmt::format("The packager's host. All parts then go by its clock, on UDP port {}", kClockPort));
  add_scenario_options(command, arguments);
  return command;
}

void add_parts(CLI::App& command, RehearseArguments& arguments) {
  const auto add_host = [&](CLI::App& part) -> CLI::App& {
    part.add_option("--host", arguments.host, "A machine, as the configuration names it")->required();
    return part;
  };
  add_host(
      add_part(command, "nodes", "Run one machine's nodes, and do the scenario's steps to them", arguments))
      .callback([&] { run_nodes(arguments); });
  add_host(add_part(command, "audience", "Play the viewers of one machine's edges", arguments)).callback([&] {
    run_audience(arguments);
  });
  add_part(command, "packager", "Publish the stream, and fetch all of it again at the end", arguments)
      .callback([&] { run_packager(arguments); });
  add_part(command, "judge", "Merge the other parts' records into one report", arguments).callback([&] {
    exit_with(give_judgement(prepare_part(arguments)));
  });

  CLI::App& viewers = *command.add_subcommand("viewers", "One process of an audience")->group("");
  viewers.add_option("plan", arguments.config)->required();
  viewers.add_option("index", arguments.part.index)->required();
  viewers.add_option("count", arguments.part.count)->required();
  viewers.callback([&] { or_no_verdict(play_viewers(arguments.config, arguments.part)); });
}

void add_commands(CLI::App& app) {
  const auto arguments = std::make_shared<RehearseArguments>();
  CLI::App& command = *app.add_subcommand(kRehearse.name, kRehearse.description);
  command
      .add_option("scenario", arguments->scenario,
                  "A file, or a built-in scenario's name (default: the kick-off, sized to this machine)")
      ->type_name("FILE");
  // Only lists, so it has no gain to measure, and is off as nothing is then played. Give it to choose a
  // scenario. No journal entry covers it.
  command.add_flag("--list", arguments->list, "Name the built-in scenarios");
  command.add_option("--shields", arguments->size.shields, "Use this many shields")
      ->check(CLI::Range(1, 1000));
  command.add_option("--edges", arguments->size.edges, "Use this many edges")->check(CLI::Range(1, 10'000));
  add_scenario_options(command, *arguments);
  command.add_option("--against", arguments->software, "What the nodes run")
      ->check(CLI::IsMember(std::vector<std::string>(std::begin(kSoftwareNames), std::end(kSoftwareNames))));
  add_parts(command, *arguments);
  command.require_subcommand(0, 1);

  command.callback([arguments, &command] {
    if (!command.get_subcommands().empty()) return;
    if (!arguments->list) return exit_with(rehearse_on_this_machine(prepare(*arguments)));
    for (const std::string& name : built_in_scenarios()) {
      fmt::print("{:27} {}\n", name, or_no_verdict(load_scenario(name)).title);
    }
  });
}

const Registration kRehearseRegistration{Section::kRehearse, add_commands};

}  // namespace
}  // namespace tidewave::cli
