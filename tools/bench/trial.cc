#include "bench/trial.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <functional>

#include "bench/load.h"
#include "bench/outside_load.h"

namespace tidewave::bench {
namespace {

using Figures = std::vector<Figure>;

constexpr double kSecondsPerTick = 2;
// A player has 4 s in its buffer when it asks. Half of that is already counted as a stall.
constexpr Duration kStall = 2s;
constexpr double kLeastBitrate = 0.95;

constexpr Duration kPoll = 100ms;
constexpr Duration kLongestStart = 30s;
// Any longer, and the first connections would be closed as idle.
constexpr Duration kLongestWarmUp = 70s;
constexpr Duration kCalibrationStep = 400ms;
constexpr int kCalibrationSteps = 12;
constexpr double kFirstRate = 50;        // Ticks a second.
constexpr double kFirstTickRate = 4000;  // With small segments.
constexpr double kFastestWarmUp = 4000;
constexpr double kWarmUpBusy = 0.45;
constexpr Duration kBacklog = 100ms;
constexpr double kBusiestLoadThread = 0.85;

std::size_t connections_for(const Setup& setup, const Method& method) {
  constexpr std::size_t kMost = 16'000;  // Fits a limit of 20,000 descriptors.
  if (method.connections > 0) return method.connections;
  // A loop's cost depends on how many it has, so each gets as many as one alone would.
  if (method.measure == Measure::kViewers) return std::min(2000 * setup.edge_cores.size(), kMost);
  if (method.measure == Measure::kCadence) return kMost;
  if (method.measure == Measure::kHandshakes) return 500;
  return method.measure == Measure::kMemory ? 4000 : 2000;
}

// A stretch of time under load.
struct Window {
  Sample sample;
  Duration length{};
  CpuTime edge;
};

class Trial {
 public:
  Trial(const Setup& setup, const Method& method, RunningEdge& edge)
      : setup_(setup), method_(method), edge_(edge), connections_(connections_for(setup, method)) {}

  Result<Figures> run() {
    if (const Result<> ready = await_edge(); !ready) return fail(ready.error());
    family_ = edge_.family();
    family_.pin(setup_.edge_cores);

    switch (method_.measure) {
      case Measure::kHttp2:
        return collect_urls().and_then(
            [&](const auto& urls) { return measure_http2(setup_, method_, family_, urls); });
      case Measure::kMemoryHttp2:
      case Measure::kMemoryTls12:
        return collect_urls().and_then([&](const auto& urls) { return measure_outsiders_memory(urls); });
      case Measure::kHandshakes:
        return measure_handshakes();
      default:
        break;
    }
    const auto load = start_load(connections_, method_.measure == Measure::kJoins);
    if (!load) return fail(load.error());
    if (method_.measure != Measure::kMemory) return measure_cost(**load);
    return measure_memory([&] {
      return warm_up(**load, connections_, &Sample::joins).and_then([&] {
        return warm_up(**load, connections_, &Sample::ticks);
      });
    });
  }

 private:
  // The first viewers show that the edge is ready, and bring every rendition into its cache.
  Result<> await_edge() {
    constexpr std::size_t kFirstViewers = 40;
    const auto first = start_load(kFirstViewers, false);
    if (!first) return fail(first.error());
    return warm_up(**first, kFirstViewers, &Sample::ticks);
  }

  Result<std::unique_ptr<Load>> start_load(std::size_t connections, bool rejoin) const {
    return Load::start({plan(), connections, method_.load_cores, rejoin});
  }

  audience::Plan plan() const {
    audience::Plan plan = edge_.plan;
    plan.channels = {{.name = kChannel}};
    return plan;
  }

  // Plays until `count` has reached the number of connections. The pace is kept low enough to put
  // no edge under pressure: one that falls behind with its handshakes never recovers from the clients'
  // retries.
  Result<> warm_up(Load& load, std::size_t connections, std::uint64_t Sample::*count) {
    Sample seen;
    double rate = kFirstRate;
    const auto deadline = std::chrono::steady_clock::now() + kLongestWarmUp;
    for (Duration idle{}; seen.*count < connections;) {
      if (std::chrono::steady_clock::now() > deadline) {
        return fail("only {} of {} connections were ready after {} s: use fewer", seen.*count, connections,
                    kLongestWarmUp / 1s);
      }
      if (idle > kLongestStart) return fail("it served nothing for {} s: {}", idle / 1s, seen.last_failure);
      load.pace(std::min(rate, 5.0 * static_cast<double>(connections)), connections);
      const Result<Window> window = watch(load, kPoll);
      if (!window) return fail(window.error());
      seen.merge(window->sample);
      idle = window->sample.*count > 0 ? 0s : idle + kPoll;
      rate = std::clamp(rate * (busy_share(*window) < kWarmUpBusy ? 1.6 : 0.7), kFirstRate, kFastestWarmUp);
    }
    load.pace(0, connections);
    return {};
  }

  // Fails on what no edge may do at any time.
  Result<Window> watch(Load& load, Duration length) {
    return watch_during(load, [&] { return rest(length); });
  }

  Result<Window> watch_during(Load& load, const std::function<Result<>()>& event) {
    const auto began = std::chrono::steady_clock::now();
    const CpuTime before = family_.cpu_time();
    if (const Result<> over = event(); !over) return fail(over.error());
    const CpuTime after = family_.cpu_time();
    Window window{load.take_sample(),
                  std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began),
                  {after.user - before.user, after.kernel - before.kernel}};
    if (const Result<> running = edge_.check_running(setup_); !running) return fail(running.error());
    for (const audience::Violation& violation : window.sample.tally.violations) {
      // The peers do not promise that playlists never go backwards.
      if (violation.kind == "bad_playlists" && setup_.contender.kind != Contender::Kind::kTidewave) continue;
      return fail("a wrong reply: {}", violation.detail);
    }
    return window;
  }

  double busy_share(const Window& window) const {
    return to_seconds(window.edge.total()) / to_seconds(window.length * setup_.edge_cores.size());
  }

  // Moves the pace towards the one at which the edge is as busy as asked, or the load as busy as it can be.
  Result<> calibrate(Load& load, double busy) {
    const bool cadence = method_.measure == Measure::kCadence;
    double rate =
        method_.measure == Measure::kJoins ? kFirstRate : kFirstTickRate / (setup_.cell.full_size ? 10 : 1);
    for (int step = 0;; ++step) {
      if (cadence) rate = std::min(rate, static_cast<double>(connections_) / kSecondsPerTick);
      load.pace(rate, cadence ? static_cast<std::size_t>(rate * kSecondsPerTick) : connections_);
      const Result<Window> window = watch(load, kCalibrationStep);
      if (!window) return fail(window.error());
      if (step == kCalibrationSteps) return {};
      const double load_busy = to_seconds(window->sample.busiest_thread) / to_seconds(window->length);
      const double room = std::min(busy / std::max(busy_share(*window), 0.01),
                                   kBusiestLoadThread / std::max(load_busy, 0.01));
      // An edge that shares its core falls behind before it is ever that busy.
      const double change = window->sample.waits.quantile(0.5) > kBacklog ? 0.5 : std::clamp(room, 0.5, 2.0);
      // Damped near the goal: a new segment's arrival shows in one step of five, and an edge that is pushed
      // too far lowers its viewers.
      rate *= room > 3 && change > 1 ? change : std::pow(change, 0.6);
    }
  }

  Result<Figures> measure_cost(Load& load) {
    const bool joins = method_.measure == Measure::kJoins;
    const Result<Window> window = (joins ? Result<>() : warm_up(load, connections_, &Sample::joins))
                                      .and_then([&] { return calibrate(load, method_.busy); })
                                      .and_then([&] { return watch(load, method_.length); });
    if (!window) return fail(window.error());
    const Sample& sample = window->sample;
    if (const Result<> held = check_guards(sample); !held) return fail(held.error());

    const auto ticks = static_cast<double>(sample.ticks);
    const double cpu_seconds = to_seconds(window->edge.total());
    const audience::Figures seen = sample.tally.total();
    const auto per_second = [&](std::uint64_t count) {
      return static_cast<double>(count) / to_seconds(window->length);
    };
    return Figures{
        joins ? Figure{"joins_per_core_second", ticks / cpu_seconds}
              : Figure{"viewers_per_core", kSecondsPerTick * ticks / cpu_seconds},
        {"requests_per_second", per_second(seen.requests)},
        {"gbit_per_second", per_second(seen.bytes) * 8e-9},
        {"busy_percent", 100 * busy_share(*window)},
        {"kernel_percent", 100 * to_seconds(window->edge.kernel) / cpu_seconds},
        {"load_busy_percent", 100 * to_seconds(sample.busiest_thread) / to_seconds(window->length)},
        {"wait_p999_ms", 1000 * to_seconds(sample.waits.quantile(0.999))}};
  }

  Result<> check_guards(const Sample& sample) const {
    if (sample.failures > 0 || sample.ticks == 0) {
      return fail("{} ticks failed and {} were served: {}", sample.failures, sample.ticks,
                  sample.last_failure);
    }
    if (const Duration wait = std::max(sample.waits.max(), sample.longest_open); wait > kStall) {
      return fail("a viewer stalled: it waited {} ms", wait / 1ms);
    }
    // This also catches a window in which the large segments were held up, and so the cheap ticks counted.
    double mix = 0;
    for (const audience::Rung& rung : edge_.plan.ladder)
      mix += static_cast<double>(rung.bits_per_second) * rung.share;
    const double bitrate =
        1000 * static_cast<double>(sample.received_kbit) / static_cast<double>(sample.ticks) / mix;
    if (bitrate < kLeastBitrate) return fail("it delivered only {:.0f}% of the mix's bitrate", 100 * bitrate);
    return {};
  }

  // The URLs of one tick of each of some viewers. One thread keeps them in the order that spreads the mix.
  Result<std::vector<std::string>> collect_urls() {
    constexpr std::size_t kViewers = 60;
    const auto load = Load::start({plan(), kViewers, {method_.load_cores.front()}, false, true});
    if (!load) return fail(load.error());
    if (const Result<> joined = warm_up(**load, kViewers, &Sample::ticks); !joined)
      return fail(joined.error());
    (*load)->pace(2 * kViewers, kViewers);
    const Result<Window> window = watch(**load, 2s);
    if (!window) return fail(window.error());
    std::vector<std::string> urls = window->sample.targets;
    if (urls.size() < 2 * kViewers) return fail("it served too few ticks: {}", window->sample.last_failure);
    urls.erase(urls.begin(), urls.end() - 2 * kViewers);
    for (std::string& url : urls) url = url_of(url);
    return urls;
  }

  std::string url_of(std::string_view target) const {
    const Address& address = edge_.plan.edges.front().address;
    return fmt::format("https://{}:{}{}", address.host, address.port, target);
  }

  // Half of the load's cores play, and the others bring the newcomers.
  Result<Figures> measure_handshakes() {
    constexpr int kNewcomers = 2000;
    const Cores& cores = method_.load_cores;
    const auto middle = cores.begin() + std::ssize(cores) / 2;
    Method joining = method_;
    joining.load_cores = {middle, cores.end()};
    Burst burst;
    const auto join = [&] {
      return run_burst(setup_, joining, url_of(fmt::format("/live/{}/master.m3u8", kChannel)), kNewcomers)
          .map([&](const Burst& done) { burst = done; });
    };
    const auto playing =
        Load::start({plan(), connections_, {cores.begin(), std::max(middle, cores.begin() + 1)}});
    if (!playing) return fail(playing.error());
    Load& load = **playing;
    const Result<Window> alone =
        warm_up(load, connections_, &Sample::joins).and_then([&] { return rest(1s); }).and_then([&] {
          return watch_during(load, join);
        });
    if (!alone) return fail(alone.error());
    const double joins_per_core_second = (burst.admitted + burst.refused) / to_seconds(alone->edge.total());
    const Result<Window> beside =
        calibrate(load, method_.busy / 2).and_then([&] { return watch_during(load, join); });
    if (!beside) return fail(beside.error());
    if (const Result<> held = check_guards(beside->sample); !held) return fail(held.error());
    return Figures{{"joins_per_core_second", joins_per_core_second},
                   {"burst_ms", 1000 * to_seconds(burst.length)},
                   {"refused", static_cast<double>(burst.refused)},
                   {"unanswered", static_cast<double>(kNewcomers - burst.admitted - burst.refused)},
                   {"wait_p999_ms", 1000 * to_seconds(beside->sample.waits.quantile(0.999))}};
  }

  Result<Figures> measure_outsiders_memory(const std::vector<std::string>& urls) {
    std::optional<ops::Process> viewers;
    return measure_memory([&] {
      return start_idle_viewers(setup_, method_, connections_, urls, edge_.plan.tls_authority)
          .map([&](ops::Process started) { viewers = std::move(started); });
    });
  }

  // `play` has every connection play, and leaves it open.
  Result<Figures> measure_memory(const std::function<Result<>()>& play) {
    const auto before = static_cast<double>(family_.memory_bytes());
    if (const Result<> idle = play().and_then([] { return rest(2s); }); !idle) return fail(idle.error());
    const auto after = static_cast<double>(family_.memory_bytes());
    return Figures{{"bytes_per_idle_viewer", (after - before) / static_cast<double>(connections_)},
                   {"megabytes_before", before / 1e6}};
  }

  const Setup& setup_;
  const Method& method_;
  RunningEdge& edge_;
  std::size_t connections_;
  ProcessFamily family_{{}};
};

}  // namespace

Result<Figures> run_trial(const Setup& setup, const Method& method) {
  constexpr std::array kOnlyWithTls{Measure::kHttp2, Measure::kMemoryHttp2, Measure::kMemoryTls12,
                                    Measure::kHandshakes};
  if (!setup.cell.tls && std::ranges::count(kOnlyWithTls, method.measure) > 0) {
    return fail("this measure needs --protocols tls");
  }
  Result<RunningEdge> edge =
      setup.contender.kind == Contender::Kind::kTidewave ? start_tidewave(setup) : start_peer(setup);
  if (!edge) return fail(edge.error());
  Result<Figures> figures = Trial(setup, method, *edge).run();
  // A server that is asked to stop also stops its children, which may have left its process group.
  for (ops::Process& process : edge->processes) process.stop(2s);
  return figures;
}

}  // namespace tidewave::bench
