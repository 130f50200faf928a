// tidewave bench
#include <map>
#include <set>

#include "bench/bench.h"
#include "cli/commands.h"

namespace tidewave::cli {
namespace {

const std::map<std::string, bench::Measure> kMeasures{{"viewers", bench::Measure::kViewers},
                                                      {"cadence", bench::Measure::kCadence},
                                                      {"joins", bench::Measure::kJoins},
                                                      {"http2", bench::Measure::kHttp2},
                                                      {"memory", bench::Measure::kMemory},
                                                      {"memory-http2", bench::Measure::kMemoryHttp2},
                                                      {"memory-tls12", bench::Measure::kMemoryTls12},
                                                      {"handshakes", bench::Measure::kHandshakes},
                                                      {"capacity", bench::Measure::kCapacity},
                                                      {"carried", bench::Measure::kCarried},
                                                      {"players", bench::Measure::kPlayers}};

struct BenchArguments {
  bench::Options options;
  std::string edge = "tidewave";
  std::string transport = "kernel";
  std::vector<std::string> beside;
  std::string peer_libraries;
  std::string measure = "viewers";
  std::vector<std::string> networks;
  std::vector<std::string> sizes;
  std::vector<std::string> protocols;
  std::vector<std::string> sysctls;
  std::vector<double> ladder;
  int seconds = 6;
  std::string edge_cores;
  std::string load_cores;
  std::string tree_cores;
  std::string path_cores;
};

using Words = std::vector<std::string>;

// What is not named is what the headline figures use.
std::vector<bench::Cell> cells_of(const BenchArguments& arguments) {
  const auto either = [](const Words& given, const Words& otherwise) {
    return given.empty() ? otherwise : given;
  };
  Words networks{"loopback"};
  if (arguments.measure == "viewers") networks = {"path", "loopback"};
  if (arguments.measure == "capacity" || arguments.measure == "carried" || arguments.measure == "players")
    networks = {"path"};
  std::vector<bench::Cell> cells;
  for (const std::string& network : either(arguments.networks, networks)) {
    const bool on_path = network == "path";
    for (const std::string& protocol : either(arguments.protocols, {on_path ? "tls" : "http"})) {
      for (const std::string& size :
           either(arguments.sizes, on_path ? Words{"full"} : Words{"small", "full"}))
        cells.push_back({size == "full", protocol == "tls", on_path});
    }
  }
  return cells;
}

void run_bench(const BenchArguments& arguments) {
  bench::Options options = arguments.options;
  options.contenders = {
      check(bench::parse_contender(arguments.edge + (arguments.transport == "direct" ? "@direct" : "")))};
  for (const std::string& text : arguments.beside)
    options.contenders.push_back(check(bench::parse_contender(text)));
  for (bench::Contender& contender : options.contenders) {
    // Debian's nginx keeps Debian's OpenSSL, as a current nginx brings its own.
    using Kind = bench::Contender::Kind;
    if (!arguments.peer_libraries.empty() && contender.kind != Kind::kTidewave &&
        contender.kind != Kind::kNginx) {
      contender.environment = {"LD_LIBRARY_PATH=" + arguments.peer_libraries};
    }
  }
  options.cells = cells_of(arguments);
  if (!arguments.ladder.empty()) options.ladder.clear();
  for (const double mbit : std::set(arguments.ladder.begin(), arguments.ladder.end()))
    options.ladder.push_back(
        {static_cast<std::uint64_t>(mbit * 1e6), 1.0 / static_cast<double>(arguments.ladder.size())});
  for (const std::string& setting : arguments.sysctls) options.method.sysctls += setting + "\n";
  options.method.path_cores = check(bench::parse_cores(arguments.path_cores));
  options.method.measure = kMeasures.at(arguments.measure);
  options.method.length = std::chrono::seconds(arguments.seconds);
  options.edge_cores = check(bench::parse_cores(arguments.edge_cores));
  options.method.load_cores = check(bench::parse_cores(arguments.load_cores));
  options.tree_cores = check(bench::parse_cores(arguments.tree_cores));
  check(bench::run(std::move(options)));
}

auto option_adder(CLI::App& command) {
  return [&command](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type);
  };
}

void add_link_options(CLI::App& command, path::LinkMix& links) {
  const auto add = option_adder(command);
  add("--round-trips", links.round_trip_ms, "MS,...", "Of the path's links, in equal shares")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  add("--link-rates", links.mbit, "MBIT,...", "Of the path's links, in equal shares")
      ->delimiter(',')
      ->check(CLI::Range(0.1, 10'000.0))
      ->capture_default_str();
  add("--queue", links.queue_ms, "MS", "How long a link needs to empty its full queue")
      ->check(CLI::Range(1.0, 1000.0))
      ->capture_default_str();
  add("--loss", links.loss, "SHARE", "Of the packets to each viewer, at random")->check(CLI::Range(0.0, 0.5));
  // Shows how an edge's sending fares beside another download in the home. It changes the load, and has no
  // gain to measure. Off, as the manual's figures are for links with one viewer. Give it to compare
  // congestion controls. See journal/realistic-path.md.
  command.add_flag("--shared", links.shared, "Each link also carries a download that never ends");
}

void add_bench(CLI::App& app) {
  const auto arguments = std::make_shared<BenchArguments>();
  bench::Options& options = arguments->options;
  CLI::App& command = *app.add_subcommand(kBench.name, kBench.description);
  const auto add = option_adder(command);
  add("--edge", arguments->edge, "EDGE",
      "What to measure: tidewave, nginx, ats, haproxy or varnish, or KIND:NAME=PROGRAM for another build. On "
      "the path, @reno after it names its congestion control, and @xdp gives it Tidewave's XDP program")
      ->capture_default_str();
  add("--transport", arguments->transport, "",
      "Who sends the TCP of Tidewave's edge. In --beside, write tidewave@direct")
      ->check(CLI::IsMember({"kernel", "direct"}))
      ->capture_default_str();
  add("--beside", arguments->beside, "EDGE,...", "Others to measure in turn with it, such as nginx")
      ->delimiter(',');
  add("--peer-libraries", arguments->peer_libraries, "DIR",
      "A folder with a newer OpenSSL for ats, haproxy and varnish")
      ->check(CLI::ExistingDirectory);
  add("--measure", arguments->measure, "",
      "capacity: the most viewers admitted with no stall; carried: the same with none refused; players: "
      "hls.js on good and bad links; viewers: per core; cadence: "
      "the same with a connection for each; http2: the same over HTTP/2; joins: "
      "per core second; handshakes: a burst of 2,000 joins; memory, memory-http2, memory-tls12: per idle "
      "viewer")
      ->check(CLI::IsMember(kMeasures))
      ->capture_default_str();
  add("--networks", arguments->networks, "",
      "path has round trips and home links, and needs root. Unless told: both for viewers, path for "
      "capacity, carried "
      "and players, otherwise loopback")
      ->delimiter(',')
      ->check(CLI::IsMember({"path", "loopback"}));
  add("--sizes", arguments->sizes, "",
      "Of the segments; small is 1/100. Unless told: full on the path, both on loopback")
      ->delimiter(',')
      ->check(CLI::IsMember({"small", "full"}));
  add("--protocols", arguments->protocols, "", "Unless told: tls on the path, http on loopback")
      ->delimiter(',')
      ->check(CLI::IsMember({"http", "tls"}));
  // It changes the load, and has no gain to measure. Off, as the project's number is for HTTP/1.1. Give it to
  // time what browsers do. See journal/edge-roofline.md.
  command.add_flag("--http2", options.method.http2, "The viewers speak HTTP/2, as browsers do. Needs TLS");
  add("--ladder", arguments->ladder, "MBIT,...",
      "Other renditions than the usual six, with equal shares of the viewers")
      ->delimiter(',')
      ->check(CLI::Range(0.05, 50.0));
  add_link_options(command, options.method.links);
  add("--sysctl", arguments->sysctls, "NAME=VALUE", "For every edge on the path, on top of the package's");
  add("--interrupt-us", options.method.interrupt_us, "N",
      "On the path: the time between two interrupts of a receive queue")
      ->check(CLI::Range(50, 10'000))
      ->capture_default_str();
  add("--viewers", options.method.viewers, "N", "On the path: so many, instead of as many as --busy allows")
      ->check(CLI::Range(10, 1'000'000));
  add("--rounds", options.rounds, "N", "Each starts every edge afresh")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  add("--seconds", arguments->seconds, "N", "Measured in each round")
      ->check(CLI::Range(1, 600))
      ->capture_default_str();
  add("--connections", options.method.connections, "N",
      "2,000 unless told (viewers: for each edge core, or 8,000 with small segments, up to 16,000); 16,000 "
      "for cadence, 4,000 for memory "
      "and 500 for handshakes")
      ->check(CLI::Range(100, 1'000'000));
  add("--group", options.method.group, "NAME",
      "The key exchange that the clients of handshakes and http2 offer")
      ->capture_default_str();
  add("--busy", options.method.busy, "SHARE",
      "How much of the edge's cores the load aims to use; two thirds unless told")
      ->check(CLI::Range(0.05, 0.95));
  add("--edge-cores", arguments->edge_cores, "LIST", "Such as 0-7, for a loop on each; one core unless told");
  add("--load-cores", arguments->load_cores, "LIST",
      "For the viewers; up to eight for each of the edge's unless told");
  add("--path-cores", arguments->path_cores, "LIST",
      "For the path; up to sixteen for each of the edge's unless told");
  add("--tree-cores", arguments->tree_cores, "LIST", "For the packager, origins and shields");
  command.callback([arguments] { run_bench(*arguments); });
}

const Registration kBenchRegistration{Section::kRehearse, add_bench};

}  // namespace
}  // namespace tidewave::cli
