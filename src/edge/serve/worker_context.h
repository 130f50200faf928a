// What the handlers of one loop share: the timeline as it has reached them, and the requests that wait.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ports.h"
#include "cache/replication/throttle.h"
#include "edge/auth/session_clock.h"
#include "edge/cdn/overflow_urls.h"
#include "edge/experience.h"
#include "edge/serve/held_requests.h"
#include "edge/serve/lease_clock.h"
#include "edge/serve/meters.h"
#include "edge/serve/range_load.h"
#include "edge/serve/read_barrier.h"
#include "edge/session_log.h"
#include "edge/settings.h"
#include "edge/signals.h"
#include "overload/pacing/loop_control.h"

namespace tidewave::edge {

class WorkerContext {
 public:
  WorkerContext(Scheduler& loop, overload::SessionTable& sessions, overload::FairShare& shares,
                metrics::Registry& registry, std::shared_ptr<const Configuration> configuration,
                HeldRequests::Retry retry, std::function<std::size_t()> count_ready,
                std::function<void()> hurry_proof)
      : loop(loop),
        sessions(sessions),
        control(loop, sessions, shares, std::move(count_ready)),
        meters(registry),
        held(loop, std::move(retry)),
        configuration(std::move(configuration)),
        overflow_urls(this->configuration->keys.session),
        hurry_proof_(loop, 5ms, std::move(hurry_proof)) {}

  // May bring the connection's next request at once, so keep no reference into a container across it.
  void answer(PendingRequest& pending, http::Response response);
  // These take the request, to be tried again at `wake`,
  void hold(PendingRequest& pending, Wait reason, const Wake& wake);
  // when its proof has come,
  void hold_at_barrier(PendingRequest& pending, Wake::Key or_on = nullptr);
  // or at admission's next step.
  void hold_for_admission(PendingRequest& pending);
  void wake_for_admission();
  std::size_t held_for_admission() const { return held_for_admission_; }
  // Takes a request that is beyond its session's share, until there is capacity to spare for `bytes`.
  void await_spare(PendingRequest& pending, double bytes, std::function<void(PendingRequest&)> serve);
  // For a handler that keeps the request itself.
  void note_wait(PendingRequest& pending, std::optional<Wait> reason);

  // The state from which to answer for a master, a playlist or an MPD. Null: the request has been held.
  const timeline::State* pass_barrier(PendingRequest& pending, Instant now);

  // Whether this edge has been stale for too long to serve anything of the channel. The calendar has no say,
  // so that no step of it stops those who are playing.
  bool is_beyond_lease(std::string_view channel, Instant now) const;
  // For a master or playlist that the barrier holds: the state to serve it from if it is finished, or else
  // null.
  const timeline::State* under_lease(const PendingRequest& pending, Instant now) const;

  // Whether some viewers may not have what others get.
  bool is_restricted(const std::string& name) const;

  bool logs_sessions() const {
    return !configuration->settings.session_log.empty() && session_log != nullptr;
  }

  Expiry expiry_after(Duration lifetime) const;
  // Fails if the session is over.
  Result<> check(const Expiry& expiry, Instant now) const;
  bool is_of_another_history(const Expiry& expiry) const;
  // Also true if this edge has been out of touch for too long to tell.
  bool may_have_passed(const Expiry& expiry, Instant now) const;

  // For the count of viewers.
  void note_activity(const PendingRequest& pending, const timeline::Event& event);

  Scheduler& loop;
  overload::SessionTable& sessions;
  overload::LoopControl control;
  Meters meters;
  HeldRequests held;
  ReadBarrier barrier;
  Instant refreshed_at = Instant::min();  // When the newest refresh began.
  LeaseClock lease_clock{loop};
  SessionClock session_clock;
  OverloadActions actions;
  RangeLoad range_load;
  std::vector<ClientTable::Sighting> sightings;  // Both since the last tick.
  std::vector<Experience::Delivery> deliveries;
  std::shared_ptr<const Configuration> configuration;
  OverflowUrls overflow_urls;
  SessionLog* session_log = nullptr;

 private:
  std::uint64_t log_reply(const PendingRequest& pending, const http::Response& response);
  void note_delivery(const PendingRequest& pending, std::size_t bytes);

  std::size_t held_for_admission_ = 0;
  cache::Throttle hurry_proof_;  // So that requests do not each wake the first loop.
};

}  // namespace tidewave::edge
