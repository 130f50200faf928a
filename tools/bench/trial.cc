#include "bench/trial.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>

#include "bench/outside_load.h"
#include "bench/pacing.h"
#include "bench/path_measures.h"

namespace tidewave::bench {
namespace {

using Figures = std::vector<Figure>;

std::size_t connections_for(const Setup& setup, const Method& method) {
  constexpr std::size_t kMost = 16'000;  // Fits a limit of 20,000 descriptors.
  if (method.connections > 0) return method.connections;
  // With fewer, each session would ask for small segments faster than an edge lets one.
  if (method.measure == Measure::kViewers && !setup.cell.full_size)
    return std::min(8000 * setup.edge_cores.size(), kMost);
  // A loop's cost depends on how many it has, so each gets as many as one alone would.
  if (method.measure == Measure::kViewers) return std::min(2000 * setup.edge_cores.size(), kMost);
  if (method.measure == Measure::kCadence) return kMost;
  if (method.measure == Measure::kHandshakes) return 500;
  return method.measure == Measure::kMemory ? 4000 : 2000;
}

class Trial {
 public:
  explicit Trial(Rig& rig)
      : rig_(rig),
        setup_(rig.setup()),
        method_(rig.method()),
        connections_(connections_for(setup_, method_)) {}

  Result<Figures> run() {
    switch (method_.measure) {
      case Measure::kHttp2:
        return collect_urls().and_then(
            [&](const auto& urls) { return measure_http2(setup_, method_, rig_.family(), urls); });
      case Measure::kMemoryHttp2:
      case Measure::kMemoryTls12:
        return collect_urls().and_then([&](const auto& urls) { return measure_outsiders_memory(urls); });
      case Measure::kHandshakes:
        return measure_handshakes();
      case Measure::kCapacity:
      case Measure::kCarried:
        return measure_capacity(rig_);
      case Measure::kPlayers:
        return measure_players(rig_);
      case Measure::kViewers:
      case Measure::kCadence:
        if (setup_.cell.on_path) return measure_viewers_on_path(rig_);
        break;
      default:
        break;
    }
    const auto load =
        rig_.start_load({.connections = connections_,
                         .joining = method_.measure == Measure::kJoins ? Load::Joining::kEveryTick
                                                                       : Load::Joining::kFirstTickAlone});
    if (!load) return fail(load.error());
    if (method_.measure != Measure::kMemory) return measure_cost(**load);
    return measure_memory([&] {
      return rig_.warm_up(**load, connections_, &Sample::joins).and_then([&] {
        return rig_.warm_up(**load, connections_, &Sample::ticks);
      });
    });
  }

 private:
  Result<> calibrate(Load& load, double busy) {
    return find_pace(rig_.controls(load), setup_.cell, method_.measure, connections_, busy);
  }

  Result<Figures> measure_cost(Load& load) {
    const bool joins = method_.measure == Measure::kJoins;
    const Result<Window> window = (joins ? Result<>() : rig_.warm_up(load, connections_, &Sample::joins))
                                      .and_then([&] { return calibrate(load, method_.busy); })
                                      .and_then([&] { return rig_.watch(load, method_.length); });
    if (!window) return fail(window.error());
    const Sample& sample = window->sample;
    if (const Result<> held = rig_.check_guards(sample); !held) return fail(held.error());

    const auto ticks = static_cast<double>(sample.ticks);
    const double cpu_seconds = window->core_seconds;
    const audience::Figures seen = sample.tally.total();
    const auto per_second = [&](std::uint64_t count) {
      return static_cast<double>(count) / to_seconds(window->length);
    };
    return Figures{joins ? Figure{"joins_per_core_second", ticks / cpu_seconds}
                         : Figure{"viewers_per_core", kSecondsPerTick * ticks / cpu_seconds},
                   {"requests_per_second", per_second(seen.requests)},
                   {"gbit_per_second", per_second(seen.bytes) * 8e-9},
                   {"busy_percent", 100 * window->busy},
                   {"kernel_percent", 100 * to_seconds(window->processes.kernel) / cpu_seconds},
                   {"load_busy_percent", 100 * window->load_busy},
                   {"wait_p999_ms", 1000 * to_seconds(sample.waits.quantile(0.999))}};
  }

  // The URLs of one tick of each of some viewers. One thread keeps them in the order that spreads the mix.
  Result<std::vector<std::string>> collect_urls() {
    constexpr std::size_t kViewers = 60;
    const auto load = rig_.start_load(
        {.connections = kViewers, .cores = {method_.load_cores.front()}, .record_targets = true});
    if (!load) return fail(load.error());
    if (const Result<> joined = rig_.warm_up(**load, kViewers, &Sample::ticks); !joined)
      return fail(joined.error());
    (*load)->pace(2 * kViewers, kViewers);
    const Result<Window> window = rig_.watch(**load, 2s);
    if (!window) return fail(window.error());
    std::vector<std::string> urls = window->sample.targets;
    if (urls.size() < 2 * kViewers) return fail("it served too few ticks: {}", window->sample.last_failure);
    urls.erase(urls.begin(), urls.end() - 2 * kViewers);
    for (std::string& url : urls) url = url_of(url);
    return urls;
  }

  std::string url_of(std::string_view target) const {
    const Address& address = rig_.plan().edges.front().address;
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
    const auto playing = rig_.start_load(
        {.connections = connections_, .cores = {cores.begin(), std::max(middle, cores.begin() + 1)}});
    if (!playing) return fail(playing.error());
    Load& load = **playing;
    const Result<Window> alone =
        rig_.warm_up(load, connections_, &Sample::joins).and_then([&] { return rest(1s); }).and_then([&] {
          return rig_.watch_during(load, join);
        });
    if (!alone) return fail(alone.error());
    const double joins_per_core_second = (burst.admitted + burst.refused) / alone->core_seconds;
    const Result<Window> beside =
        calibrate(load, method_.busy / 2).and_then([&] { return rig_.watch_during(load, join); });
    if (!beside) return fail(beside.error());
    if (const Result<> held = rig_.check_guards(beside->sample); !held) return fail(held.error());
    return Figures{{"joins_per_core_second", joins_per_core_second},
                   {"burst_ms", 1000 * to_seconds(burst.length)},
                   {"refused", static_cast<double>(burst.refused)},
                   {"unanswered", static_cast<double>(kNewcomers - burst.admitted - burst.refused)},
                   {"wait_p999_ms", 1000 * to_seconds(beside->sample.waits.quantile(0.999))}};
  }

  Result<Figures> measure_outsiders_memory(const std::vector<std::string>& urls) {
    std::optional<ops::Process> viewers;
    return measure_memory([&] {
      return start_idle_viewers(setup_, method_, connections_, urls, rig_.plan().tls_authority)
          .map([&](ops::Process started) { viewers = std::move(started); });
    });
  }

  // `play` has every connection play, and leaves it open.
  Result<Figures> measure_memory(const std::function<Result<>()>& play) {
    const auto before = static_cast<double>(rig_.family().memory_bytes());
    if (const Result<> idle = play().and_then([] { return rest(2s); }); !idle) return fail(idle.error());
    const auto after = static_cast<double>(rig_.family().memory_bytes());
    return Figures{{"bytes_per_idle_viewer", (after - before) / static_cast<double>(connections_)},
                   {"megabytes_before", before / 1e6}};
  }

  Rig& rig_;
  const Setup& setup_;
  const Method& method_;
  std::size_t connections_;
};

}  // namespace

Result<Figures> run_trial(const Setup& setup, const Method& method) {
  constexpr std::array kOnlyWithTls{Measure::kHttp2, Measure::kMemoryHttp2, Measure::kMemoryTls12,
                                    Measure::kHandshakes, Measure::kPlayers};
  if (!setup.cell.tls && std::ranges::count(kOnlyWithTls, method.measure) > 0) {
    return fail("this measure needs --protocols tls");
  }
  if (!setup.cell.tls && method.http2) return fail("--http2 needs --protocols tls");
  constexpr std::array kOnlyOnPath{Measure::kCapacity, Measure::kCarried, Measure::kPlayers};
  if (!setup.cell.on_path && std::ranges::count(kOnlyOnPath, method.measure) > 0) {
    return fail("this measure needs --networks path");
  }
  Rig rig(setup, method);
  return rig.start().and_then([&] { return Trial(rig).run(); });
}

}  // namespace tidewave::bench
