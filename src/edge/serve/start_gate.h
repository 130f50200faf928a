// Holds an admitted newcomer's master for a few seconds, while its player could not start at the live end.
#pragma once

#include <functional>
#include <map>

#include "edge/serve/worker_context.h"

namespace tidewave::edge {

class StartGate {
 public:
  // The event is null if it is gone.
  using Start = std::function<void(PendingRequest&, const timeline::Event*)>;

  StartGate(WorkerContext& context, Start start) : context_(context), start_(std::move(start)) {}

  // Starts it now or later.
  void pass(PendingRequest& pending, const timeline::State& state, const timeline::Event& event, Instant now);
  void resume(PendingRequest& pending, const step::PassStartGate& next);
  // Wakes the newcomers for whom things have changed.
  void on_new_state();

 private:
  // How long a newcomer may be held as things stand. Zero: it can start.
  Duration longest_hold(const timeline::State& state, const StartGroup& group) const;
  void start_or_hold(PendingRequest& pending, const timeline::State& state, const StartGroup& group,
                     Instant since, Instant now);

  WorkerContext& context_;
  Start start_;
  std::map<StartGroup, Duration> holds_;  // The longest_hold() of each group that waits.
};

}  // namespace tidewave::edge
