#include "bench/http2_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "config/files.h"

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

Result<Run> run_h2load(const Setup& setup, const Method& method, const ProcessFamily& edge, double rate,
                       Duration length) {
  const std::filesystem::path report = setup.folder / "h2load.txt";
  std::filesystem::remove(report);
  const Cores ours = allowed_cores();
  pin_this_thread(method.load_cores);
  auto h2load = ops::Process::start({.command = {"h2load", "--input-file", setup.folder / "urls.txt",
                                                 fmt::format("--clients={}", kConnections),
                                                 fmt::format("--threads={}", method.load_cores.size()),
                                                 fmt::format("--rps={}", rate / kConnections),
                                                 fmt::format("--warm-up-time={}ms", kWarmUp / 1ms),
                                                 fmt::format("--duration={}ms", length / 1ms)},
                                     .log = report});
  pin_this_thread(ours);
  if (!h2load) return fail("{}; install nghttp2-client", h2load.error().message);

  if (const Result<> rested = rest(kWarmUp); !rested) return fail(rested.error());
  const auto began = std::chrono::steady_clock::now();
  const Duration before = edge.cpu_time().total();
  if (const Result<> rested = rest(length); !rested) return fail(rested.error());
  const double cores_used = std::chrono::duration<double>(edge.cpu_time().total() - before) /
                            (std::chrono::steady_clock::now() - began);
  h2load->wait();
  return config::read_file(report).and_then(read_request_rate).map([&](double served) {
    return Run{served, std::max(cores_used, 0.01)};
  });
}

}  // namespace

Result<std::vector<Figure>> measure_http2(const Setup& setup, const Method& method, const ProcessFamily& edge,
                                          const std::vector<std::string>& urls) {
  const Result<> written =
      config::write_file(setup.folder / "urls.txt", fmt::format("{}\n", fmt::join(urls, "\n")));
  if (!written) return fail(written.error());
  const auto cores = static_cast<double>(setup.edge_cores.size());
  double rate = setup.cell.full_size ? 800 : 8000;
  for (int runs = 0;; ++runs) {
    const Result<Run> run =
        run_h2load(setup, method, edge, rate, runs < kCalibrationRuns ? 2s : method.length);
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

}  // namespace tidewave::bench
