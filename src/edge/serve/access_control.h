// Decides who may watch: by access token or session, network, revocations and country. Belongs to one loop.
#pragma once

#include "edge/auth/client_table.h"
#include "edge/auth/session_checker.h"
#include "edge/redirect/redirector.h"
#include "edge/serve/worker_context.h"

namespace tidewave::edge {

class AccessControl {
 public:
  AccessControl(WorkerContext& context, ClientTable& clients, metrics::Registry& registry);

  // One of these two comes first. They note in `pending` who asks.
  Result<> check_newcomer(const Join& join, PendingRequest& pending);
  Result<Session> check_session(std::string_view token, PendingRequest& pending);
  // What the timeline decides. Call again for a request that has waited, as on an edge that has just started.
  Result<> check_timeline(const PendingRequest& pending);

  // False while the newcomer's client has its share of new sessions.
  bool may_start(const PendingRequest& newcomer, Instant now);
  void note_admitted(const PendingRequest& newcomer, Instant now);
  // For a newcomer who names the session that it leaves. Without `may_keep`, that place is only freed.
  void take_over_place(PendingRequest& newcomer, bool may_keep, Instant now);
  // Gives it the ids of its session and its place, by its access token's `sid` or its ticket, or at random.
  void name_session(PendingRequest& newcomer) const;
  // Adds who the viewer is to `session`, and gives its token.
  std::string issue(const PendingRequest& newcomer, Session session) const;

  void tick(Instant now);
  // After the context has the new configuration.
  void reconfigure() { checker_.reconfigure(context_.configuration); }

 private:
  Result<> check_country(const PendingRequest& pending);

  WorkerContext& context_;
  ClientTable& clients_;
  SessionChecker checker_;
  metrics::Counter& revoked_;
  metrics::Counter& other_network_;
  metrics::Counter& other_country_;
  metrics::Counter& blacked_out_;
  metrics::Counter& too_many_starts_;
};

}  // namespace tidewave::edge
