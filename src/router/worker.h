// The part of a router that faces viewers on one loop.
#pragma once

#include <deque>
#include <map>

#include "base/parked.h"
#include "edge/redirect/redirector.h"
#include "edge/serve/watch_page.h"

namespace tidewave::router {

// Belongs to its loop, but may be made before that runs.
class Worker final : public http::Handler {
 public:
  Worker(Scheduler& loop, edge::Balancer& balancer, metrics::Registry& registry,
         std::shared_ptr<const edge::Configuration> configuration);

  void handle(const http::Request& request, http::Responder responder) override;
  void reconfigure(std::shared_ptr<const edge::Configuration> configuration);
  Scheduler& loop() const { return loop_; }

  // Over all loops.
  static double refused(metrics::Registry& registry);
  // Its settings were the newest at that time.
  void settle_denials(Instant current_at);

 private:
  struct Exchange {
    http::Responder responder;
    std::string cors_headers;  // In place of the usual ones, if any.
    edge::Join join;
    bool via_proxy = false;
    Instant arrived;
  };

  // It stands, unless the settings turn out to have been old.
  struct Denial {
    Instant arrived;
    std::shared_ptr<const edge::Configuration> judged_by;
    std::string reason;
    http::Parked<Exchange> exchange;
  };

  http::Response fixed_reply(const http::Request& request, const edge::Route& route);
  http::Response session_reply(const http::Request& request, const edge::Route& route) const;
  void place(Exchange exchange);
  void wait(Instant until, Exchange exchange);
  void refuse(const Exchange& exchange);
  void place_those_due();
  void answer(const Exchange& exchange, http::Response response) const;

  Scheduler& loop_;
  metrics::Counter& refused_;
  std::shared_ptr<const edge::Configuration> configuration_;
  edge::Redirector redirector_;
  edge::SessionTokens tokens_;
  edge::WatchPage watch_page_;
  std::multimap<Instant, http::Parked<Exchange>> waiting_;  // By their turn.
  std::deque<Denial> denials_;
  Handle timer_;
};

}  // namespace tidewave::router
