// What the handlers of one loop share: the timeline as it has reached them, and the requests that wait.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/parked.h"
#include "base/ports.h"
#include "edge/auth/client_table.h"
#include "edge/auth/session.h"
#include "edge/auth/session_clock.h"
#include "edge/cdn/overflow_urls.h"
#include "edge/experience.h"
#include "edge/redirect/approach.h"
#include "edge/serve/meters.h"
#include "edge/serve/player.h"
#include "edge/serve/read_barrier.h"
#include "edge/serve/request_options.h"
#include "edge/settings.h"
#include "edge/signals.h"
#include "overload/pacing/loop_control.h"
#include "timeline/archive.h"

namespace tidewave::edge {

struct Join;

// A viewer's request that has passed its checks. It owns all that is needed to answer it later.
struct PendingRequest {
  http::Responder responder;
  Instant arrived;
  Resource resource = Resource::kUnknown;
  PlaylistId where;  // For an object, the channel and event. For a master, the channel and kind.
  timeline::ObjectName object;
  SessionId session = 0;
  std::optional<Expiry> expiry;  // None for a newcomer.
  RequestOptions options;
  std::string subject;       // The "sub" of the viewer's access token.
  std::string cors_headers;  // In place of the usual ones, on a channel with web_origins.

  Player player = Player::kOther;        // A newcomer's.
  std::shared_ptr<Join> join;            // A newcomer's.
  Duration queued{};                     // A newcomer's, before it arrived.
  bool has_token = false;                // A newcomer's redirect leads into its session.
  std::optional<overload::Grant> grant;  // An object's, once it has been charged to its session.
  std::optional<Visit> visit;            // A playlist's, if it may be sent to another site.
  std::shared_ptr<const timeline::Archived> archived;  // An old object's, once its pages have been read.
  bool is_pull = false;                                // It comes from another CDN, and has no session.
  std::optional<Instant> put_off_until;
  std::optional<Wait> waiting_for;

  IpAddress client;
  std::optional<timeline::RevocationKey> account;  // These two are as in CheckedSession.
  WallTime latest_end = WallTime::max();

  ClientTable::ClientId client_id() const;
  ClientTable::Sighting sighting(Duration linger) const;
};

using ParkedRequest = http::Parked<PendingRequest>;

class WorkerContext {
 public:
  WorkerContext(Scheduler& loop, overload::SessionTable& sessions, metrics::Registry& registry,
                std::shared_ptr<const Configuration> configuration)
      : loop(loop),
        sessions(sessions),
        control(loop, sessions),
        meters(registry),
        configuration(std::move(configuration)),
        overflow_urls(this->configuration->keys.session) {}

  // May bring the connection's next request at once, so keep no reference into a container across it.
  void answer(PendingRequest& pending, http::Response response);
  // Takes the request, to be tried again when the timeline has moved or time has passed.
  void hold(PendingRequest& pending, Wait reason);
  // The same, for one that is already parked and has its reason noted.
  void hold(ParkedRequest parked) { held_.push_back(std::move(parked)); }
  // Takes a request that is beyond its session's share, until there is capacity to spare for `bytes`.
  void await_spare(PendingRequest& pending, double bytes, std::function<void(PendingRequest&)> serve);
  // For a handler that keeps the request itself.
  void note_wait(PendingRequest& pending, std::optional<Wait> reason);
  std::vector<ParkedRequest> take_held() { return std::exchange(held_, {}); }
  std::size_t held() const { return held_.size(); }

  // The staleness bound. For an unknown channel it is zero, which is safe whatever the real one is.
  Duration delta(std::string_view channel) const;

  // Whether this edge has been stale for too long to serve anything of the channel.
  bool is_beyond_lease(std::string_view channel, Instant now) const;
  // For a master or playlist that the barrier holds: the state to serve it from if it is finished, or else
  // null.
  const timeline::State* under_lease(const PendingRequest& pending, Instant now) const;

  Expiry expiry_after(Duration lifetime) const;
  // Fails if the session is over.
  Result<> check(const Expiry& expiry, Instant now) const;
  // Also true if this edge has been out of touch for too long to tell.
  bool may_have_passed(const Expiry& expiry, Instant now) const;

  // For the count of viewers.
  void note_activity(const PendingRequest& pending, const timeline::Event& event);

  Scheduler& loop;
  overload::SessionTable& sessions;
  overload::LoopControl control;
  Meters meters;
  ReadBarrier barrier;
  Instant refreshed_at = Instant::min();  // When the newest refresh began.
  SessionClock session_clock;
  OverloadActions actions;
  std::vector<ClientTable::Sighting> sightings;  // Both since the last tick.
  std::vector<Experience::Delivery> deliveries;
  std::shared_ptr<const Configuration> configuration;
  OverflowUrls overflow_urls;

 private:
  void note_delivery(const PendingRequest& pending, std::size_t bytes);

  std::vector<ParkedRequest> held_;
};

}  // namespace tidewave::edge
