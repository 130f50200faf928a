#include "bench/path_measures.h"

#include <algorithm>

#include "bench/outside_load.h"
#include "bench/pacing.h"
#include "bench/series.h"

namespace tidewave::bench {
namespace {

using Figures = std::vector<Figure>;

constexpr std::size_t kMostConnections = 19'000;  // Fits a limit of 20,000 descriptors.
constexpr std::size_t kSessionsPerCore = 7000;    // More than any edge has carried.

double milliseconds(Duration span) {
  return 1000 * to_seconds(span);
}

class Audience : public Growth {
 public:
  static Result<Audience> start(Rig& rig) {
    const bool is_ahead = rig.method().measure == Measure::kCarried;
    std::size_t connections = rig.method().connections;
    if (connections == 0)
      connections =
          std::min(kMostConnections, is_ahead ? kSessionsPerCore * rig.setup().edge_cores.size() : SIZE_MAX);
    auto load = rig.start_load({.connections = connections,
                                .joining = is_ahead ? Load::Joining::kAhead : Load::Joining::kFirstTick});
    if (!load) return fail(load.error());
    return (is_ahead ? rig.warm_up(**load, connections, &Sample::joins) : Result<>()).map([&] {
      return Audience(rig, std::move(*load), connections);
    });
  }

  Load& load() { return *load_; }

 private:
  Audience(Rig& rig, std::unique_ptr<Load> load, std::size_t connections)
      : Growth(rig.controls(*load), rig.method(), rig.setup().edge_cores.size(), connections),
        load_(std::move(load)) {}

  std::unique_ptr<Load> load_;
};

double segment_mean_ms(const Window& window) {
  return milliseconds(window.sample.segment_time) / static_cast<double>(window.sample.ticks);
}

Figures figures_of(const Window& window) {
  const Sample& sample = window.sample;
  const auto per_tick = [&](auto count) {
    return static_cast<double>(count) / static_cast<double>(sample.ticks);
  };
  const auto percent_of_segments = [&](std::uint64_t count) {
    return 100.0 * static_cast<double>(count) / static_cast<double>(window.packets.segments);
  };
  return {{"viewers_per_core", kSecondsPerTick / per_tick(window.core_seconds)},
          {"viewers", kSecondsPerTick / per_tick(to_seconds(window.length))},
          {"busy_percent", 100 * window.busy},
          {"process_clock_percent", 100 * to_seconds(window.processes.total()) / window.core_seconds},
          {"segment_mean_ms", segment_mean_ms(window)},
          {"segment_p50_ms", milliseconds(sample.segment_times.quantile(0.5))},
          {"segment_p99_ms", milliseconds(sample.segment_times.quantile(0.99))},
          {"playlist_p99_ms", milliseconds(sample.playlist_times.quantile(0.99))},
          {"stalled_percent", 100 * per_tick(sample.slow_ticks + sample.failures)},
          {"packets_per_tick", per_tick(window.packets.packets)},
          {"acks_per_tick", per_tick(window.packets.returned)},
          {"lost_percent", percent_of_segments(window.packets.lost)},
          {"path_late_percent", percent_of_segments(window.packets.late)},
          {"load_busy_percent", 100 * window.load_busy}};
}

// Viewers keep their rendition whatever their link, so on a bad one stalls are counted and not a failure.
Result<> check_unless_links_are_bad(const Rig& rig, const Window& window) {
  const path::LinkMix& links = rig.method().links;
  return (links.loss > 0 || links.shared) && window.sample.ticks > 0 ? Result<>()
                                                                     : rig.check_guards(window.sample);
}

struct Home {
  std::string name;
  std::string address;
  path::LinkSpec link;
};

// The slowest usual link, on which the top rendition needs a third of the rate.
std::vector<Home> homes() {
  constexpr int kPlayersPerLink = 2;
  const std::map<std::string, path::LinkSpec> kinds{{"clean", {.mbit = 25}},
                                                    {"lossy", {.mbit = 25, .loss = 0.01}},
                                                    {"shared", {.mbit = 25, .shared = true}}};
  std::vector<Home> all;
  for (auto [kind, link] : kinds) {
    for (const Duration round_trip : {10ms, 40ms, 100ms}) {
      link.round_trip = round_trip;
      for (int i = 0; i < kPlayersPerLink; ++i) {
        all.push_back({fmt::format("{}_{}ms", kind, round_trip / 1ms),
                       fmt::format("127.1.255.{}", all.size() + 1), link});
      }
    }
  }
  return all;
}

}  // namespace

Result<Figures> measure_viewers_on_path(Rig& rig) {
  Result<Audience> audience = Audience::start(rig);
  if (!audience) return fail(audience.error());
  const Result<Window> window = audience->grow_as_asked(rig.method().length);
  if (!window) return fail(window.error());
  Figures figures = figures_of(*window);
  if (const Result<> held = check_unless_links_are_bad(rig, *window); !held)
    return fail("{} ({})", held.error().message, one_line(figures));
  return figures;
}

Result<Figures> measure_capacity(Rig& rig) {
  constexpr double kStep = 1.05;
  constexpr double kLeastServed = 0.98;  // Less, and the waits are growing towards a stall.
  constexpr double kMostSlowing = 1.1;
  constexpr double kFewViewers = 300;
  Result<Audience> audience = Audience::start(rig);
  if (!audience) return fail(audience.error());
  const auto play = [&](double viewers) {
    return audience->grow_to(viewers).and_then([&] { return audience->play(rig.method().length); });
  };
  const Result<Window> unloaded = audience->grow_to(kFewViewers).and_then([&] { return play(kFewViewers); });
  if (!unloaded) return fail(unloaded.error());
  if (const auto grown = audience->grow_as_asked(); !grown) return fail(grown.error());
  Figures best;
  double most = 0;
  for (double viewers = audience->viewers();; viewers *= kStep) {
    const Result<Window> window = play(viewers);
    if (!window) return fail(window.error());
    const double due = viewers / kSecondsPerTick * to_seconds(window->length);
    Result<> held = rig.check_guards(window->sample);
    if (held && static_cast<double>(window->sample.ticks) < kLeastServed * due) held = fail("it fell behind");
    fmt::print(stderr, "  {:.0f} viewers: the edge {:.0f}% busy, the load {:.0f}%, a segment {:.0f} ms. {}\n",
               viewers, 100 * window->busy, 100 * window->load_busy, segment_mean_ms(*window),
               held ? "" : held.error().message);
    if (!held && best.empty()) return fail(held.error());
    if (!held) break;
    most = viewers;
    if (segment_mean_ms(*window) > kMostSlowing * segment_mean_ms(*unloaded)) continue;
    best = figures_of(*window);
    best.insert(best.begin(), {"most_viewers", viewers});
  }
  best.insert(best.end(), {{"most_viewers_at_any_speed", most},
                           {"unloaded_segment_mean_ms", segment_mean_ms(*unloaded)}});
  return best;
}

Result<Figures> measure_players(Rig& rig) {
  Result<Audience> audience = Audience::start(rig);
  if (!audience) return fail(audience.error());
  std::vector<std::string> players;
  for (const Home& home : homes()) players.push_back(home.name + "=" + home.address);
  Figures figures;
  const Result<Window> window = audience->grow_as_asked().and_then([&](const Window&) {
    return rig.watch_during(audience->load(), [&] {
      return run_players(rig, players).map([&](Figures played) { figures = std::move(played); });
    });
  });
  if (!window) return fail(window.error());
  std::ranges::copy(figures_of(*window), std::back_inserter(figures));
  return figures;
}

std::map<std::string, path::LinkSpec> players_homes() {
  std::map<std::string, path::LinkSpec> links;
  for (const Home& home : homes()) links[home.address] = home.link;
  return links;
}

}  // namespace tidewave::bench
