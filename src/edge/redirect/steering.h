// A session's other pathways: the backups and the CDN that its master lists, and Content Steering between
// them.
//
// Nothing is kept for a session. Its steering URL says where each pathway leads, so any edge can answer, and
// each answer sends the next question to a site that the player is not playing from. Belongs to one loop.
#pragma once

#include "edge/cdn/overflow_urls.h"
#include "edge/redirect/redirector.h"
#include "manifest/mpd_pathways.h"
#include "manifest/playlist.h"

namespace tidewave::edge {

// How often players that follow Content Steering ask where to go. The news of a silent edge takes over 2 s
// more, and a player may have only two segments left. See journal/steering-from-silence.md.
inline constexpr std::chrono::seconds kSteeringPeriod = 3s;
// For how long they are told to leave before an edge with a `backup_url` drains.
inline constexpr std::chrono::seconds kSteeringNotice = 10s;

class Steering {
 public:
  // What the edge that answers knows of itself.
  struct Self {
    bool is_draining = false;
    bool knows_the_fleet = false;  // If not, the sites that it misses may well be alive.
  };

  Steering(Scheduler& loop, Balancer& balancer, const Redirector& redirector,
           const OverflowUrls& overflow_urls)
      : loop_(loop), balancer_(balancer), redirector_(redirector), overflow_urls_(overflow_urls) {}

  // Both give the name of a CDN that works, or nothing. The first goes by the CDNs' `share`.
  std::string cdn_by_share(SessionId id, const Approach& approach) const;
  std::string any_cdn(SessionId id, const Approach& approach) const;

  // `follows_backups`: the player uses a redundant variant only once the first has failed.
  // `buffers_little`: it would run dry within one usual period of steering.
  manifest::Offer offer(const Route& session, SessionId id, const Join& join, bool follows_backups,
                        bool buffers_little) const;
  // The same for DASH, as the query of the session's MPD. Empty if it has no backup.
  std::string mpd_query(SessionId id, const Join& join) const;
  // What that query stands for. It does not depend on which sites are up.
  std::optional<manifest::MpdPathways> mpd_pathways(const http::Request& request, const Route& session) const;
  http::Response manifest(const http::Request& request, std::string_view channel, SessionId id,
                          Self self) const;
  // The line that tells the client library where else the session's URLs work. Empty if there is nowhere.
  std::string backups_header(SessionId id, std::string_view channel, const Approach& approach) const;

 private:
  struct Way {
    std::string_view pathway;
    std::string_view target;  // The site or CDN, as the steering URL names it. Empty for `backup_url`.
    std::string_view site;    // That serves its playlists.
    bool is_down = false;
    bool is_wanted = false;     // The player should go there even if its own works.
    overload::EdgeId edge = 0;  // The one that the player reaches there, if that is known.
    bool is_silent = false;     // That edge is. The player may have found another under the site's name.
    bool is_gone = false;       // That edge has left the cluster, so nothing is known of it.
    bool is_full = false;
  };

  std::vector<Way> site_ways(const http::Request& request, std::string_view channel, Self self) const;
  void add_cdn_way(std::vector<Way>& ways, const http::Request& request, SessionId id) const;
  std::string next_server(const http::Request& request, const std::vector<Way>& ways,
                          std::string_view current, SessionId id, Self self) const;

  Scheduler& loop_;
  Balancer& balancer_;
  const Redirector& redirector_;
  const OverflowUrls& overflow_urls_;
};

}  // namespace tidewave::edge
