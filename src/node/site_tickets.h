// Gives the edges of a site the same TLS ticket keys, so that a viewer who fails over resumes its session.
//
// Each shield makes a random secret every hour, and gives a listed edge keys derived from it for that edge's
// site alone. No file holds them, so a stolen disk has none, and a revoked edge gets no more. An edge follows
// its site's two top-ranked shields. Both classes belong to one loop.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/ports.h"
#include "net/ticket_keys.h"

namespace tidewave::node {

// Stands before a shield's handler, and passes on all other requests.
class TicketKeySource final : public http::Handler {
 public:
  TicketKeySource(Scheduler& scheduler, http::Handler& shield) : scheduler_(scheduler), shield_(shield) {}

  std::optional<http::Response> screen(const http::Request& head) override { return shield_.screen(head); }
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  Scheduler& scheduler_;
  http::Handler& shield_;
  net::RotatingSecrets secrets_;
};

class TicketKeyFollower {
 public:
  // Starts at once.
  TicketKeyFollower(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::string site,
                    net::TicketKeys& keys);

  void reconfigure(const Fleet& fleet);

 private:
  struct Source {
    Address address;
    std::vector<Digest> keys;  // From its last reply, newest first. None while it fails.
    Duration retry_after{};
    Handle next;  // The call, or the wait before it.
  };
  struct Known {
    Instant since;
    Instant until;
  };

  void ask(Source& source);
  void hear(Source& source, const Result<http::Response>& response);
  std::optional<Digest> choose() const;

  Scheduler& scheduler_;
  Transport& transport_;
  std::string site_;
  net::TicketKeys& keys_;
  std::list<Source> sources_;  // By rank.
  std::map<Digest, Known> known_;
};

}  // namespace tidewave::node
