#include "rehearse/origin_watch.h"

#include <algorithm>

namespace tidewave::rehearse {
namespace {

// Late in each second, to be just before steps, which mostly begin on a whole one.
constexpr Duration kPhase = 800ms;
constexpr std::size_t kSecondsBetweenCounts = 5;

}  // namespace

OriginWatch::OriginWatch(const Run& run, const Servers& servers, const ManagedNode& origin)
    : run_(run),
      servers_(servers),
      origin_(origin),
      record_{.name = origin.config().name},
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void OriginWatch::read_counts() {
  const std::lock_guard lock(mutex_);
  const Result<OriginState> state = servers_.state(origin_.entry());
  if (!state) return;
  follow(*state);
  for (const auto& [segment, count] : servers_.fetch_counts(origin_.entry()).value_or(FetchCounts{}))
    current_[segment] = count;
}

void OriginWatch::note_restart() {
  const std::lock_guard lock(mutex_);
  start_counting_anew();
  whole_ = false;
}

void OriginWatch::follow(const OriginState& state) {
  if (std::exchange(incarnation_, state.incarnation) != state.incarnation) start_counting_anew();
}

void OriginWatch::start_counting_anew() {
  record_.fetches = all_counts();
  current_.clear();
  last_total_ = 0;
}

OriginRecord OriginWatch::finish() {
  thread_ = {};
  read_counts();
  note_restart();
  return record_;
}

void OriginWatch::watch(const std::stop_token& stop) {
  const auto& steps = run_.scenario.steps;
  const auto first_fault = std::ranges::find_if(steps, &Step::is_staged);
  const Duration healthy_until = first_fault == steps.end() ? run_.scenario.length : first_fault->period.from;

  for (std::size_t second = 0; !stop.stop_requested(); ++second) {
    const Duration time = std::chrono::seconds(second) + kPhase;
    if (!run_.sleep_until(time)) return;
    const bool last_healthy = time < healthy_until && healthy_until <= time + 1s;
    if (last_healthy || second % kSecondsBetweenCounts == 0) read_counts();
    if (last_healthy) {
      const std::lock_guard lock(mutex_);
      record_.fetches_while_healthy = all_counts();
    }
    if (run_.now() < time + 1s) read_state(second);
  }
}

void OriginWatch::read_state(std::size_t second) {
  const Result<OriginState> state = servers_.state(origin_.entry());
  whole_ = state && state->whole;
  if (!state) return;
  const std::lock_guard lock(mutex_);
  follow(*state);
  if (state->whole) record_.seen_whole.push_back(run_.now());
  record_.fetches_by_second.resize(second + 1);
  record_.fetches_by_second[second] = std::max(0.0, state->fetches - last_total_);
  last_total_ = std::max(last_total_, state->fetches);
}

FetchCounts OriginWatch::all_counts() const {
  FetchCounts all = record_.fetches;
  for (const auto& [segment, count] : current_) all[segment] += count;
  return all;
}

}  // namespace tidewave::rehearse
