// An origin's HTTP handler for packagers (/ingest/<channel>/<path>) and for operators' orders about channels.
//
// Belongs to one event loop. Whatever it has acknowledged is in the ledger, so it has no state to lose.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "base/http.h"
#include "base/metrics.h"
#include "base/node.h"
#include "base/ports.h"
#include "ingest/gateway/publisher.h"
#include "ingest/ledger/decide.h"
#include "ingest/paths.h"
#include "ingest/settings.h"

namespace tidewave::ingest {

class Gateway : public http::Handler {
 public:
  // Does not call `publisher` before the first request.
  Gateway(OriginIndex origin, Settings settings, Scheduler& scheduler, Publisher& publisher,
          metrics::Registry& metrics);
  ~Gateway() override;

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;

  // "end", "take-down" and "allow" take `channel`, and "switch" `source` too. "ceiling" takes `site`, and
  // `bandwidth` in bit/s, where 0 lifts it, and perhaps `if_none`, its error if the site has no ceiling. See
  // also ingest/access/restriction_orders.h. Any other name fails.
  void command(const Command& command, Node::CommandDone done);
  // Adds what is wrong with the packagers' streams.
  void add_problems(NodeStatus& status) const;
  // As in Outbox.
  const Delays& measure_delays();
  bool is_overloaded() const;
  // Whether any waits for its turn just now.
  bool has_backlog() const;
  // Logs and counts.
  void report(std::span<const Notice> notices);
  void reconfigure(Settings settings);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewave::ingest
