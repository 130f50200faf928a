#include "bench/outside_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/assets.h"
#include "config/files.h"
#include "rehearse/assets.h"

namespace tidewave::bench {
namespace {

// They all ask at the same moment, so more would only make longer bursts.
constexpr int kConnections = 40;
constexpr Duration kWarmUp = 1s;
constexpr int kCalibrationRuns = 2;

struct Run {
  double requests_per_second = 0;
  double cores_used = 0;
};

Result<double> read_request_rate(const std::string& report) {
  const std::regex good(
      R"(protocol: h2[^]*finished in \S+ ([0-9.]+) req/s[^]* 0 failed, 0 errored[^]* 0 3xx, 0 4xx, 0 5xx)");
  std::smatch match;
  if (!std::regex_search(report, match, good)) return fail("h2load saw failures, or no HTTP/2:\n{}", report);
  return std::stod(match[1]);
}

std::filesystem::path report_of(const Setup& setup) {
  return setup.folder / "report.txt";
}

Result<std::string> write_urls(const Setup& setup, const std::vector<std::string>& urls) {
  std::string file = setup.folder / "urls.txt";
  return config::write_file(file, fmt::format("{}\n", fmt::join(urls, "\n"))).map([&] { return file; });
}

// On the load's cores, with its output in report_of().
Result<ops::Process> start_client(const Setup& setup, const Method& method,
                                  std::vector<std::string> command) {
  std::filesystem::remove(report_of(setup));
  const Cores ours = allowed_cores();
  pin_this_thread(method.load_cores);
  auto client = ops::Process::start({.command = std::move(command), .log = report_of(setup)});
  pin_this_thread(ours);
  return client;
}

Result<ops::Process> start_h2load(const Setup& setup, const Method& method,
                                  std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"h2load", fmt::format("--threads={}", method.load_cores.size()),
                                       "--groups=" + method.group});
  auto h2load = start_client(setup, method, std::move(arguments));
  if (!h2load) return fail("{}; install nghttp2-client", h2load.error().message);
  return h2load;
}

// Small pictures, padded to the ladder's rates: they cost a browser little, and the network as much as any.
Result<ops::Process> start_encoder(const Rig& rig) {
  std::vector<std::string> command{"ffmpeg", "-v",    "error", "-re",
                                   "-f",     "lavfi", "-i",    "testsrc2=size=160x90:rate=25"};
  std::string streams;
  for (std::size_t i = 0; i < rig.setup().ladder.size(); ++i) {
    command.insert(command.end(), {"-map", "0"});
    for (const char* option : {"-b", "-maxrate", "-bufsize"}) {
      command.push_back(fmt::format("{}:v:{}", option, i));
      command.push_back(std::to_string(rig.setup().ladder[i].bits_per_second));
    }
    streams += fmt::format("v:{} ", i);
  }
  command.insert(command.end(), {"-c:v",
                                 "libx264",
                                 "-preset",
                                 "ultrafast",
                                 "-tune",
                                 "zerolatency",
                                 "-threads",
                                 "1",
                                 "-nal-hrd",
                                 "cbr",
                                 "-g",
                                 "50",
                                 "-sc_threshold",
                                 "0",
                                 "-f",
                                 "hls",
                                 "-hls_time",
                                 "2",
                                 "-hls_list_size",
                                 "15",
                                 "-master_pl_name",
                                 "master.m3u8",
                                 "-var_stream_map",
                                 streams,
                                 "-method",
                                 "PUT",
                                 "-http_persistent",
                                 "1",
                                 rig.edge().ingest_url + "/v%v_.m3u8"});
  const path::Namespace::Entered among_servers(rig.path().servers());
  return ops::Process::start({.command = std::move(command), .log = log_of(rig.setup())});
}

Result<Run> run_h2load(const Setup& setup, const Method& method, const ProcessFamily& edge,
                       const std::string& url_file, double rate, Duration length) {
  auto h2load = start_h2load(
      setup, method,
      {"--input-file", url_file, fmt::format("--clients={}", kConnections),
       fmt::format("--rps={}", rate / kConnections), fmt::format("--warm-up-time={}ms", kWarmUp / 1ms),
       fmt::format("--duration={}ms", length / 1ms)});
  if (!h2load) return fail(h2load.error());

  if (const Result<> rested = rest(kWarmUp); !rested) return fail(rested.error());
  const auto began = std::chrono::steady_clock::now();
  const Duration before = edge.cpu_time().total();
  if (const Result<> rested = rest(length); !rested) return fail(rested.error());
  const double cores_used = std::chrono::duration<double>(edge.cpu_time().total() - before) /
                            (std::chrono::steady_clock::now() - began);
  h2load->wait();
  return config::read_file(report_of(setup)).and_then(read_request_rate).map([&](double served) {
    return Run{served, std::max(cores_used, 0.01)};
  });
}

}  // namespace

Result<std::vector<Figure>> measure_http2(const Setup& setup, const Method& method, const ProcessFamily& edge,
                                          const std::vector<std::string>& urls) {
  const Result<std::string> url_file = write_urls(setup, urls);
  if (!url_file) return fail(url_file.error());
  const auto cores = static_cast<double>(setup.edge_cores.size());
  double rate = setup.cell.full_size ? 800 : 8000;
  for (int runs = 0;; ++runs) {
    const Result<Run> run =
        run_h2load(setup, method, edge, *url_file, rate, runs < kCalibrationRuns ? 2s : method.length);
    if (!run) return fail(run.error());
    // A viewer makes one request a second.
    const double viewers_per_core = run->requests_per_second / run->cores_used;
    rate = viewers_per_core * cores * method.busy;
    if (runs < kCalibrationRuns) continue;
    return std::vector<Figure>{{"viewers_per_core", viewers_per_core},
                               {"requests_per_second", run->requests_per_second},
                               {"busy_percent", 100 * run->cores_used / cores}};
  }
}

Result<Burst> run_burst(const Setup& setup, const Method& method, const std::string& url, int newcomers) {
  const auto began = std::chrono::steady_clock::now();
  auto h2load =
      start_h2load(setup, method,
                   {"--h1", fmt::format("--clients={}", newcomers), fmt::format("--requests={}", newcomers),
                    fmt::format("--rate={}", newcomers / 20), "--rate-period=50ms",
                    "--connection-active-timeout=30s", url});
  if (!h2load) return fail(h2load.error());
  h2load->wait();
  const auto length = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  const std::string report = config::read_file(report_of(setup)).value_or("");
  std::smatch match;
  if (!std::regex_search(report, match, std::regex(R"((\d+) 2xx, 0 3xx, 0 4xx, (\d+) 5xx)"))) {
    return fail("h2load saw wrong replies, or none:\n{}", report);
  }
  return Burst{length, std::stoi(match[1]), std::stoi(match[2])};
}

Result<ops::Process> start_idle_viewers(const Setup& setup, const Method& method, std::size_t connections,
                                        const std::vector<std::string>& urls, const std::string& authority) {
  const std::string script = setup.folder / "idle-viewers.mjs";
  const char* mode = method.measure == Measure::kMemoryHttp2 ? "http2" : "tls12";
  auto viewers =
      config::write_file(script, rehearse::asset("bench/idle-viewers.mjs"))
          .and_then([&] { return write_urls(setup, urls); })
          .and_then([&](const std::string& url_file) {
            return start_client(setup, method,
                                {"node", script, mode, std::to_string(connections), url_file, authority});
          });
  while (viewers) {
    const bool ended = viewers->exit_status().has_value();
    const std::string report = config::read_file(report_of(setup)).value_or("");
    if (ended) return fail("the viewers failed:\n{}", report);
    if (report.ends_with("idle\n")) break;
    if (const Result<> rested = rest(100ms); !rested) return fail(rested.error());
  }
  return viewers;
}

// The browser runs on the tree's cores, as the load's threads never leave theirs.
Result<std::vector<Figure>> run_players(const Rig& rig, const std::vector<std::string>& homes) {
  const std::filesystem::path& folder = rig.setup().folder;
  const Result<ops::Process> encoder = start_encoder(rig);
  if (!encoder) return fail("{}; install ffmpeg", encoder.error().message);
  std::vector<std::string> command{"node", folder / "players.mjs", folder / "hls.min.js",
                                   std::to_string(rig.plan().edges.front().address.port),
                                   std::to_string(rig.method().length / 1s)};
  command.insert(command.end(), homes.begin(), homes.end());
  auto players =
      config::write_file(command[1], rehearse::asset("bench/players.mjs"))
          .and_then([&] { return config::write_file(command[2], asset("hls.min.js")); })
          .and_then([&] { return ops::Process::start({.command = command, .log = report_of(rig.setup())}); });
  if (!players) return fail(players.error());
  while (!players->exit_status()) {
    if (const Result<> rested = rest(100ms); !rested) return fail(rested.error());
  }
  const std::string report = config::read_file(report_of(rig.setup())).value_or("");
  if (players->wait() != 0) return fail("the players failed:\n{}", report);
  std::vector<Figure> figures;
  std::istringstream lines(report);
  for (Figure figure; lines >> figure.name >> figure.value;) figures.push_back(figure);
  return figures;
}

}  // namespace tidewave::bench
