// What the desks of one loop share: the timeline as it has reached them, and the requests that wait.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ports.h"
#include "edge/census.h"
#include "edge/gate.h"
#include "edge/meters.h"
#include "edge/settings.h"
#include "edge/signals.h"
#include "edge/wishes.h"

namespace tidewave::edge {

// A viewer's request that has passed its checks. It owns all that is needed to answer it later.
struct Visit {
  http::Responder responder;
  Instant arrived;
  Resource resource = Resource::kUnknown;
  PlaylistId where;  // For an object, the channel and event. For a master, the channel and kind.
  timeline::ObjectName object;
  SessionId session = 0;
  Wishes wishes;

  bool entered = false;         // A newcomer that showed a signed entry.
  bool keeps_its_init = false;  // A newcomer whose player cannot follow a change of init segment.
  Duration queued{};            // A newcomer's, before it arrived.
  std::optional<Instant> put_off_until;
  std::optional<Wait> waiting_for;
};

inline bool is_abandoned(const Visit& visit) {
  return visit.responder.client_gone();
}

// Remembers on the visit's connection whose session it carries.
void note_tenant(const Visit& visit);

class Hall {
 public:
  Hall(Scheduler& loop, Census& census, metrics::Registry& registry,
       std::shared_ptr<const Configuration> configuration)
      : loop(loop), census(census), meters(registry), configuration(std::move(configuration)) {}

  // May bring the connection's next request at once, so keep no reference into a container across it.
  void answer(Visit& visit, http::Response response);
  // Takes the visit, to be tried again when the timeline has moved or time has passed.
  void hold(Visit& visit, Wait reason);
  // For a desk that keeps the visit itself.
  void note_wait(Visit& visit, std::optional<Wait> reason);
  std::vector<Visit> take_held() { return std::exchange(held_, {}); }
  std::size_t held() const { return held_.size(); }

  // The staleness bound. For an unknown channel it is zero, which is safe whatever the real one is.
  Duration delta(std::string_view channel) const;

  Sighting sighting(const Visit& visit, const timeline::Event& event) const;
  void sight(const Visit& visit, const timeline::Event& event) {
    sightings_.push_back(sighting(visit, event));
  }
  void flush_sightings(Instant now);
  // Frees the place of a player that has closed a connection of its own, or begins another session on it. If
  // it plays on after all, its next segment takes the place again.
  void vacate(const http::Tenant& tenant);

  Scheduler& loop;
  Census& census;
  Meters meters;
  Gate gate;
  Stance stance;
  std::shared_ptr<const Configuration> configuration;

 private:
  std::vector<Visit> held_;
  std::vector<Sighting> sightings_;
};

}  // namespace tidewave::edge
