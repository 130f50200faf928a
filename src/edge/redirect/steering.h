// A session's ways to other sites: the backups that its master lists, and Content Steering between them.
//
// Nothing is kept for a session. Its steering URL names the site of each pathway, so any edge can answer, and
// each answer sends the next question to a site that the player is not playing from. Belongs to one loop.
#pragma once

#include "edge/redirect/redirector.h"
#include "manifest/playlist.h"

namespace tidewave::edge {

// How often players that follow Content Steering ask where to go.
inline constexpr std::chrono::seconds kSteeringPeriod = 5s;

class Steering {
 public:
  // What the edge that answers knows of itself.
  struct Self {
    bool is_draining = false;
    bool knows_the_fleet = false;  // If not, the sites that it misses may well be alive.
  };

  Steering(Scheduler& loop, const overload::Dispatcher& dispatcher, const Redirector& redirector)
      : loop_(loop), dispatcher_(dispatcher), redirector_(redirector) {}

  // `follows_backups`: the player uses a redundant variant only once the first has failed.
  manifest::Offer offer(const Route& session, SessionId id, const Join& join, bool follows_backups) const;
  http::Response manifest(const http::Request& request, SessionId id, Self self) const;

 private:
  struct Way {
    std::string_view pathway;
    std::string_view site;
    overload::SiteHealth health = overload::SiteHealth::kFull;
  };

  std::vector<Way> by_priority(const http::Request& request, std::string_view current, Self self) const;
  std::string next_server(const http::Request& request, const std::vector<Way>& ways,
                          std::string_view current, SessionId id, Self self) const;

  Scheduler& loop_;
  const overload::Dispatcher& dispatcher_;
  const Redirector& redirector_;
};

}  // namespace tidewave::edge
