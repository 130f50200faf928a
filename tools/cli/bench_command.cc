// tidewave bench
#include <map>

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
                                                      {"handshakes", bench::Measure::kHandshakes}};

struct Arguments {
  bench::Options options;
  std::string edge = "tidewave";
  std::vector<std::string> beside;
  std::string peer_libraries;
  std::string measure = "viewers";
  std::vector<std::string> sizes{"small", "full"};
  std::vector<std::string> protocols{"http"};
  int seconds = 6;
  std::string edge_cores;
  std::string load_cores;
  std::string tree_cores;
};

void run_bench(const Arguments& arguments) {
  bench::Options options = arguments.options;
  options.contenders = {check(bench::parse_contender(arguments.edge))};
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
  for (const std::string& protocol : arguments.protocols) {
    for (const std::string& size : arguments.sizes)
      options.cells.push_back({size == "full", protocol == "tls"});
  }
  options.method.measure = kMeasures.at(arguments.measure);
  options.method.length = std::chrono::seconds(arguments.seconds);
  options.edge_cores = check(bench::parse_cores(arguments.edge_cores));
  options.method.load_cores = check(bench::parse_cores(arguments.load_cores));
  options.tree_cores = check(bench::parse_cores(arguments.tree_cores));
  check(bench::run(std::move(options)));
}

void add_bench(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  bench::Options& options = arguments->options;
  CLI::App& command = *app.add_subcommand(kBench.name, kBench.description);
  const auto add = [&](const char* name, auto& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->type_name(type);
  };
  add("--edge", arguments->edge, "EDGE",
      "What to measure: tidewave, nginx, ats, haproxy or varnish, or KIND:NAME=PROGRAM for another build")
      ->capture_default_str();
  add("--beside", arguments->beside, "EDGE,...", "Others to measure in turn with it, such as nginx")
      ->delimiter(',');
  add("--peer-libraries", arguments->peer_libraries, "DIR",
      "A folder with a newer OpenSSL for ats, haproxy and varnish")
      ->check(CLI::ExistingDirectory);
  add("--measure", arguments->measure, "",
      "viewers: per core; cadence: the same with a connection for each; http2: the same over HTTP/2; joins: "
      "per core second; handshakes: a burst of 2,000 joins; memory, memory-http2, memory-tls12: per idle "
      "viewer")
      ->check(CLI::IsMember(kMeasures))
      ->capture_default_str();
  add("--sizes", arguments->sizes, "", "Of the segments; small is 1/100")
      ->delimiter(',')
      ->check(CLI::IsMember({"small", "full"}))
      ->capture_default_str();
  add("--protocols", arguments->protocols, "", "Plain HTTP, TLS or both")
      ->delimiter(',')
      ->check(CLI::IsMember({"http", "tls"}))
      ->capture_default_str();
  add("--rounds", options.rounds, "N", "Each starts every edge afresh")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  add("--seconds", arguments->seconds, "N", "Measured in each round")
      ->check(CLI::Range(1, 600))
      ->capture_default_str();
  add("--connections", options.method.connections, "N",
      "2,000 unless told (viewers: for each edge core, up to 16,000); 16,000 for cadence, 4,000 for memory "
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
      "For the viewers; up to four for each of the edge's unless told");
  add("--tree-cores", arguments->tree_cores, "LIST", "For the packager, origins and shields");
  command.callback([arguments] { run_bench(*arguments); });
}

const Registration kRegistration{Section::kRehearse, add_bench};

}  // namespace
}  // namespace tidewave::cli
