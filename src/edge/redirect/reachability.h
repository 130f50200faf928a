// Keeps viewers from being sent to an edge that the cluster hears, but whose public name leads nowhere.
//
// That takes two signs, neither of which a client can give: the edge says that no viewer has called it
// lately, and this node fails to reach it under the name that viewers are given. Belongs to one loop.
//
// Each question costs both ends a handshake. Routers are few, and ask about every such edge. An edge asks
// only where it has sent somebody, or the fleet would make a handshake for each pair of edges when a region
// returns. See journal/bugs/edges-call-every-returning-edge.md.
//
// A viewer who is playing has more to lose, so a name in another site must have answered before it gets one.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "edge/redirect/site_watch.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::edge {

class Reachability {
 public:
  enum class Asks : std::uint8_t { kEveryEdge, kWhereViewersWereSent };

  Reachability(Scheduler& loop, PublicNetwork network, const overload::Dispatcher& dispatcher, Asks asks)
      : loop_(loop), network_(network), dispatcher_(dispatcher), asks_(asks) {}

  void reconfigure(std::vector<std::string> keys) { keys_ = std::move(keys); }

  // Call it before filter(), with the URL that a viewer has been sent to.
  void note_sent_to(const std::string& url) { names_[url].is_in_use = true; }
  // The same, with the URL of another site's host, to which a playing viewer is to go or has gone.
  void note_host(const std::string& url) { names_[url].hosted_at = loop_.now(); }
  // Those of them that answered their last question, and when.
  std::map<std::string, Instant> answering_hosts() const;

  // `places` without the room of the unreachable edges, unless no other has any: the fault may be this
  // node's. Also asks those that are due.
  overload::Places filter(overload::Places places);
  // The URLs that were unreachable at the last call.
  const std::vector<std::string>& unreachable() const { return unreachable_; }
  // Whether they are those of all the edges that had room.
  bool reaches_no_room() const { return reaches_no_room_; }

 private:
  struct Name {
    Instant due;
    Instant needed_at;
    Instant hosted_at = Instant::min();
    Instant answered_at = Instant::min();
    bool has_failed = false;
    bool is_in_use = false;  // Somebody was sent there since the last question.
    Handle call;
  };

  bool has_failed(const std::string& site, const overload::EdgePlaces& edge);
  bool is_host(const Name& name) const;
  void withhold_failed_hosts(overload::Places& places) const;
  void ask_those_due();

  Scheduler& loop_;
  PublicNetwork network_;
  const overload::Dispatcher& dispatcher_;
  Asks asks_;
  std::vector<std::string> keys_;
  std::map<std::string, Name> names_;  // By URL. Only of hosts, and of edges that no viewer calls.
  std::vector<std::string> unreachable_;
  bool reaches_no_room_ = false;
  Instant filtered_at_;
  Instant asked_at_;
};

}  // namespace tidewave::edge
