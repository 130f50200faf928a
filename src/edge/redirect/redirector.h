// Sends viewers to other edges: newcomers by a 302 on the master playlist, and playing viewers by a 307 on a
// media playlist. A full edge and a router both use it. Segments are never redirected, as Chromium's own
// player fails on that.
//
// A request with `?stay` is never redirected by an edge, so that a monitor can watch one edge.
// Belongs to one loop.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/ports.h"
#include "edge/auth/access_token.h"
#include "edge/auth/grant.h"
#include "edge/redirect/balancer.h"
#include "edge/serve/route.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

// The scheme and host by which a viewer reached this node, from which a redirect's URL is built.
struct Approach {
  bool secure = false;
  std::string host;     // As in its Host header, without the port. Empty if that is no plain name.
  bool direct = false;  // Nothing shows that a proxy or NAT stands between.
};

// A request for a master playlist, as far as a redirect needs it.
struct Join {
  std::string target;  // Path and query, without the grant, and ready for one.
  std::string channel;
  IpAddress client;
  Approach approach;
  Grant grant;  // What it brought, and what this node has checked.
  bool stays = false;
  Instant read_at;
  std::optional<Instant> turn_at;  // Once it has been told to wait.
  bool has_turn = false;           // At that time, and not only another try.
  bool has_arrived = false;
};

class Redirector {
 public:
  Redirector(Scheduler& loop, Balancer& balancer, metrics::Registry& registry,
             std::shared_ptr<const Configuration> configuration);

  void reconfigure(std::shared_ptr<const Configuration> configuration);

  // Fails if the channel is paid, and the request has neither an access token nor a grant that stands for
  // one.
  Result<Join> read_join(const http::Request& request, std::string_view channel) const;
  // Call when it asks for a place. Counts it once, if a redirect brought it.
  void note_arrival(Join& join);
  // Gives the redirect if another edge has room. If that needs a short wait, sets `join.turn_at`: call again
  // then. Otherwise there is no room, and it clears `join.turn_at`.
  std::optional<http::Response> send_elsewhere(Join& join, Instant now);

  // For a media playlist: the redirect, if this session has been moved or must move now. Also tells
  // `sessions` how many could.
  std::optional<http::Response> move(const http::Request& request, SessionId session,
                                     overload::SessionTable& sessions, Instant now);

  // As in web_origins.h. But after one of the cluster's redirects a browser hides the page's origin, and then
  // the origin "null" is allowed too.
  std::string cors_headers_for(const http::Request& request, const Route& route) const;

 private:
  Approach approach_of(const http::Request& request) const;
  overload::Constraints constraints_of_move(const Approach& approach, const Hops& hops) const;
  bool can_move(const http::Request& request) const;
  std::string base_url(const overload::Destination& to, const Approach& approach) const;

  Scheduler& loop_;
  Balancer& balancer_;
  metrics::Counter& newcomers_;
  metrics::Counter& moved_;
  std::shared_ptr<const Configuration> configuration_;
  Grants grants_;
  AccessTokens access_tokens_;
  overload::EdgeId id_ = 0;
  Instant next_sample_at_ = Instant::min();
};

// Sums over all loops.
double redirected_newcomers(metrics::Registry& registry);
double moved_viewers(metrics::Registry& registry);

}  // namespace tidewave::edge
