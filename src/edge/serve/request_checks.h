// Reads a request's credentials, and says whether it may be served. Belongs to one loop.
#pragma once

#include "edge/serve/access_control.h"
#include "edge/serve/route.h"

namespace tidewave::edge {

class RequestChecks {
 public:
  RequestChecks(WorkerContext& context, AccessControl& access, const Redirector& redirector)
      : context_(context), access_(access), redirector_(redirector) {}

  // One of these two comes first. They note in `pending` who asks.
  Result<> check_viewer(const http::Request& request, const Route& route, PendingRequest& pending);
  Result<> check_pull(const http::Request& request, const Route& route, PendingRequest& pending) const;
  // For a request that has waited, as the rules may have changed meanwhile.
  Result<> check_again(PendingRequest& pending);

 private:
  Result<> check_newcomer(const http::Request& request, PendingRequest& pending);
  Result<> check_session(const Route& route, PendingRequest& pending);
  Result<> check_ticket(const http::Request& request, PendingRequest& pending) const;
  Result<> check_overflow_key(const PendingRequest& pull) const;

  WorkerContext& context_;
  AccessControl& access_;
  const Redirector& redirector_;
};

}  // namespace tidewave::edge
