#include "bench/pacing.h"

#include <algorithm>
#include <cmath>

#include "overload/tuning.h"

namespace tidewave::bench {
namespace {

constexpr Duration kCalibrationStep = 400ms;
constexpr int kCalibrationSteps = 12;
constexpr double kFirstTickRate = 4000;  // With small segments.
constexpr Duration kBacklog = 100ms;

constexpr double kFirstViewersPerCore = 300;
// In one tick's time. A rush that fills the core would make an edge cautious for the whole measurement.
constexpr double kMostJoinsPerCore = 150;
// A path that cannot keep up is a full link, on which an edge refuses viewers and lowers renditions.
constexpr double kMostViewersPerPathCore = 250;

// Those who join and leave at once keep their places for some seconds, so an edge is full before it is
// busy.
Result<> avoid_refusals(const Controls& load, std::size_t connections, double rate) {
  constexpr int kMostHalvings = 4;
  constexpr Duration kUntilPlacesAreFree = overload::kLinger + 1s;
  for (int halvings = 0; halvings < kMostHalvings; ++halvings) {
    const Result<Window> window = load.watch(kUntilPlacesAreFree);
    if (!window) return fail(window.error());
    if (!window->sample.was_refused()) break;
    load.pace(rate /= 2, connections);
    if (const auto settled = load.watch(kUntilPlacesAreFree); !settled) return fail(settled.error());
  }
  return {};
}

}  // namespace

Result<> find_pace(const Controls& load, const Cell& cell, Measure measure, std::size_t connections,
                   double busy) {
  const bool cadence = measure == Measure::kCadence;
  double rate = measure == Measure::kJoins ? kFirstRate : kFirstTickRate / (cell.full_size ? 10 : 1);
  for (int step = 0;; ++step) {
    if (cadence) rate = std::min(rate, static_cast<double>(connections) / kSecondsPerTick);
    load.pace(rate, cadence ? static_cast<std::size_t>(rate * kSecondsPerTick) : connections);
    const Result<Window> window = load.watch(kCalibrationStep);
    if (!window) return fail(window.error());
    if (step == kCalibrationSteps)
      return measure == Measure::kJoins ? avoid_refusals(load, connections, rate) : Result<>();
    const double room =
        std::min(busy / std::max(window->busy, 0.01), kBusiestLoadThread / std::max(window->load_busy, 0.01));
    // An edge that shares its core falls behind before it is ever that busy.
    const double change = window->sample.waits.quantile(0.5) > kBacklog ? 0.5 : std::clamp(room, 0.5, 2.0);
    // Damped near the goal: a new segment's arrival shows in one step of five, and an edge that is pushed
    // too far lowers its viewers.
    rate *= room > 3 && change > 1 ? change : std::pow(change, 0.6);
  }
}

Result<> Growth::grow_to(double wanted) {
  for (int tries_left = 3; tries_left > 0;) {
    viewers_ = std::min(wanted, viewers_ + kMostJoinsPerCore * cores_);
    load_.pace(viewers_ / kSecondsPerTick, std::min(connections_, static_cast<std::size_t>(viewers_)));
    const Result<Window> joined = play(kTick + kTick / 8);
    if (!joined) return fail(joined.error());
    if (viewers_ == wanted) tries_left = joined->sample.failures == 0 ? 0 : tries_left - 1;
  }
  return {};
}

Result<Window> Growth::grow_as_asked(Duration length) {
  constexpr int kMostSteps = 10;
  constexpr double kCloseEnough = 0.1;
  if (method_.viewers > 0) {
    return grow_to(static_cast<double>(method_.viewers))
        .and_then([&] { return play(kTick); })
        .and_then([&](auto) { return play(length); });
  }
  double most = kMostViewersPerPathCore * static_cast<double>(method_.path_cores.size());
  const auto room_in = [&](const Window& window) {
    return std::min({method_.busy / window.busy, kBusiestLoadThread / window.load_busy, most / viewers_});
  };
  const auto is_close = [&](const Result<Window>& window) {
    return window && std::abs(room_in(*window) - 1) < kCloseEnough;
  };
  double wanted = std::min(most, kFirstViewersPerCore * cores_);
  for (int step = 1;; ++step) {
    Result<Window> window = grow_to(wanted).and_then([&] { return play(kTick); });
    // An edge keeps a reserve, and may refuse viewers before it is as busy as asked.
    if (window && window->sample.was_refused() && step < kMostSteps) {
      wanted = most = (1 - 2 * kCloseEnough) * viewers_;
      continue;
    }
    // An edge that fails viewers looks less busy than it would be.
    const bool is_last = step == kMostSteps || (window && window->sample.failures > 0);
    if (is_close(window) || (window && is_last)) window = play(length);
    if (!window || is_close(window) || is_last) return window;
    wanted *= room_in(*window);
  }
}

}  // namespace tidewave::bench
