// Sends viewers to other edges: newcomers by a 302 on the master playlist, and playing viewers by a 307 on a
// media playlist. A full edge and a router both use it. An edge redirects a segment only while its site is
// cut off, and never for Chromium's own player, which fails on that.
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
#include "edge/redirect/approach.h"
#include "edge/redirect/balancer.h"
#include "edge/redirect/join.h"
#include "edge/redirect/queue.h"
#include "edge/serve/route.h"
#include "overload/admission/session_table.h"

namespace tidewave::edge {

struct PlayingViewer {
  SessionId session = 0;
  std::string_view channel;
  std::string_view home;  // The site where it began, if its token says.
  Duration round_trip{};  // Needed only while this edge is overloaded.
};

class Redirector {
 public:
  Redirector(Scheduler& loop, Balancer& balancer, metrics::Registry& registry,
             std::shared_ptr<const Configuration> configuration);

  void reconfigure(std::shared_ptr<const Configuration> configuration);

  // Fails if the channel is paid, and the request has neither an access token nor a grant that carries one.
  Result<Join> read_join(const http::Request& request, std::string_view channel) const;
  // The two halves of that. The second depends on the channel's settings.
  Join read_unchecked_join(const http::Request& request, std::string_view channel) const;
  Result<> check_entry(Join& join) const;
  // Whether this edge's site is exclusive, and meant for other viewers.
  bool is_stranger(const Join& join) const;
  // Call when it asks for a place. Counts it once, if a redirect brought it.
  void note_arrival(Join& join);
  // Gives the redirect if another edge has room. If that needs a short wait, sets `join.turn_at`: call again
  // then. Otherwise there is no room, and it clears `join.turn_at`. With `must_wait` it gives no redirect
  // yet.
  std::optional<http::Response> send_elsewhere(Join& join, Instant now, bool must_wait = false);

  // For a media playlist: the redirect, if this session has been moved or must move now. Also tells
  // `sessions` how many could.
  std::optional<http::Response> move(const http::Request& request, const PlayingViewer& viewer,
                                     overload::SessionTable& sessions, Instant now);

  // None for a request that must stay, or has been redirected too often.
  std::optional<Visit> read_visit(const http::Request& request) const;
  // Both give the redirect to another site, if this one is cut off and has somewhere to send its viewers.
  std::optional<http::Response> evacuate(Join& join);
  std::optional<http::Response> evacuate(const Visit& visit, SessionId session);
  // For a router that finds no room: the redirect to any edge, if that can have a CDN send the segments.
  std::optional<http::Response> send_to_overflow(Join& join);
  // For this viewer, who gets no plain URL if it came over HTTPS. A CDN that has yet to answer is missing.
  CdnHealth cdn_health(const Approach& approach) const;
  // For a router: the redirect of any URL of a session to its site, or to another if that is down.
  std::optional<http::Response> send_home(const http::Request& request, std::string_view channel,
                                          const Session& session) const;

  Queue& queue() { return queue_; }
  const Configuration& configuration() const { return *configuration_; }
  Approach approach_of(const http::Request& request) const;
  std::string base_url(const overload::Destination& to, const Approach& approach) const;
  // The base URL by which the viewer has reached this edge. Empty if a proxy hides it.
  std::string own_url(const Approach& approach) const;
  // The views refer to the arguments.
  overload::Guest guest(SessionId session, std::string_view channel, const Approach& approach) const;

  // As in web_origins.h. But after one of the cluster's redirects a browser hides the page's origin, and then
  // the origin "null" is allowed too.
  std::string cors_headers_for(const http::Request& request, const Route& route) const;

 private:
  overload::Constraints constraints_of_move(const Approach& approach, const Hops& hops) const;
  bool can_move(const http::Request& request) const;
  http::Response send_newcomer(Join& join, const overload::Destination& to);
  http::Response send_viewer(Visit visit, const overload::Destination& to) const;

  Scheduler& loop_;
  Balancer& balancer_;
  metrics::Counter& newcomers_;
  metrics::Counter& moved_;
  metrics::Counter& evacuated_;
  std::shared_ptr<const Configuration> configuration_;
  Grants grants_;
  AccessTokens access_tokens_;
  Queue queue_;
  overload::EdgeId id_ = 0;
  Instant next_sample_at_ = Instant::min();
};

// Sums over all loops.
double redirected_newcomers(metrics::Registry& registry);
double moved_viewers(metrics::Registry& registry);

}  // namespace tidewave::edge
