// tidewave bench-fleet
#include <cmath>

#include "cli/commands.h"
#include "fleet/measure.h"

namespace tidewave::cli {
namespace {

struct FleetArguments {
  fleet::Size size;
  int seconds = 20;
};

void add_bench_fleet(CLI::App& app) {
  const auto arguments = std::make_shared<FleetArguments>();
  CLI::App& command = *app.add_subcommand(kBenchFleet.name, kBenchFleet.description);
  const auto add = [&](const std::string& name, int& value, const std::string& help, int least, int most) {
    command.add_option(name, value, help)
        ->check(CLI::Range(least, most).description(""))
        ->type_name("N")
        ->capture_default_str();
  };
  fleet::Size& size = arguments->size;
  add("--sites", size.sites, "Far sites, which stand-ins play", 1, 3000);
  add("--edges-per-site", size.edges_per_site, "Each reports its free capacity", 2, 30);
  add("--shields", size.shields, "Two run, and stand-ins play the others", 3, 100);
  add("--channels", size.channels, "Each has six renditions", 1, 1000);
  add("--bytes", size.bytes_percent, "Percent of a full channel's 19 Mbit/s. With 0, segments are tiny", 0,
      100);
  add("--distance", size.distance_ms, "Milliseconds between origins, there and back", 0, 300);
  command.add_flag("--low-latency", size.low_latency, "Every channel comes in parts");
  command.add_flag("--one-copy", size.one_copy, "Send each channel to one origin, and not to all three");
  command.add_flag("--plain", size.plain, "No mutual TLS between nodes");
  add("--least-lag", size.least_lag_ms, "Milliseconds that the nearest far site needs to fetch a segment", 10,
      2000);
  add("--most-lag", size.most_lag_ms, "The same for the farthest", 10, 2000);
  add("--seconds", arguments->seconds, "How long to measure", 2, 500);
  command.callback([arguments] {
    for (const auto& [name, value] : check(fleet::measure(arguments->size, 1s * arguments->seconds)))
      fmt::print("fleet.{} {:g}\n", name, std::round(value * 1000) / 1000);
  });
}

const Registration kFleetRegistration{Section::kRehearse, add_bench_fleet};

}  // namespace
}  // namespace tidewave::cli
