// Gives the edges of a site the same TLS ticket keys, so that a viewer who fails over resumes its session.
//
// Each shield makes a random secret every hour, and gives a listed edge keys derived from it for that edge's
// site alone. No file holds them, so a stolen disk has none, and a revoked edge gets no more. An edge follows
// its site's two top-ranked shields, through the edges ahead of it in its cell where it can. Both classes
// belong to one loop.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/ports.h"
#include "base/tags.h"
#include "net/tls/ticket_keys.h"

namespace tidewave::node {

// Sent as it is: add fields only at the end.
struct TicketKeyOffer {
  struct Key {
    Digest value;
    Duration age{};

    TIDEWAVE_TAGS(Key, (1, value), (2, age));
  };
  std::vector<Key> keys;  // Newest first.

  TIDEWAVE_TAGS(TicketKeyOffer, (1, keys));
};

// Wraps a shield's handler, and passes on all other requests.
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

// Wraps an edge's handler for its neighbours, and passes on all other requests.
class TicketKeyFollower final : public http::Handler {
 public:
  // Starts at once.
  TicketKeyFollower(Scheduler& scheduler, Transport& transport, http::Handler& edge, const Fleet& fleet,
                    std::string name, std::string site, net::TicketKeys& keys);

  void reconfigure(const Fleet& fleet);

  std::optional<http::Response> screen(const http::Request& head) override { return edge_.screen(head); }
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  struct Source {
    Member shield;
    std::vector<Digest> keys;  // From the last reply, newest first. None while it fails.
    Duration retry_after{};
    Handle next;  // The call, or the wait before it.
  };
  struct Known {
    Instant since;
    Instant until;
    Instant heard_at;
  };

  // Tries the neighbours from `rank` on, and then the shield. `lacking` have said that they have no keys.
  void ask(Source& source, std::size_t rank = 0, std::size_t lacking = 0);
  void adopt(Source& source, const TicketKeyOffer& offer, Duration period);
  std::optional<Digest> choose() const;

  Scheduler& scheduler_;
  Transport& transport_;
  http::Handler& edge_;
  std::string name_;
  std::string site_;
  net::TicketKeys& keys_;
  std::vector<Member> ahead_;  // In its cell.
  std::list<Source> sources_;  // By rank.
  std::map<Digest, Known> known_;
};

}  // namespace tidewave::node
