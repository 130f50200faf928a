// Shields and relays that are listed but do not run, as their parents see them. Each keeps the product's own
// streams, and sends the probes that its sites would cause. None applies the timeline or fetches a segment.
// All belong to one loop.
#pragma once

#include <deque>
#include <list>
#include <vector>

#include "cache/replication/ready_news.h"
#include "cache/replication/subscription.h"
#include "net/client/transport.h"
#include "node/credentials.h"

namespace tidewave::fleet {

// Calls in a listed node's name.
class NodeTransport final : public Transport {
 public:
  // `tls` is null, or outlives this.
  NodeTransport(net::Loop& loop, node::Credentials credentials, const net::TlsClient* tls)
      : credentials_(std::move(credentials)), transport_(loop, "", {.tls = tls}) {}

  Handle send(const Address& to, Call call, Done done) override;

 private:
  node::Credentials credentials_;
  net::PooledTransport transport_;
};

struct FarSite {
  std::string name;
  Duration lag{};                       // From an entry's commit until the site vouches for it.
  std::vector<overload::EdgeId> edges;  // Rising.
};

// When each position was first heard of.
class Commits {
 public:
  void hear(timeline::Position position, Instant now);
  timeline::Position at(Instant time) const;

 private:
  std::deque<std::pair<Instant, timeline::Position>> heard_;
};

class StandIn {
 public:
  struct Part {
    std::string name;
    Role role = Role::kShield;  // Or an edge, which is a relay.
    std::vector<Member> parents;
    std::vector<const FarSite*> sites;
  };

  // `fleet`, `tls`, `commits` and the sites must outlive it. Starts at once.
  StandIn(net::Loop& loop, const Fleet& fleet, node::Credentials credentials, const net::TlsClient* tls,
          Commits& commits, Part part);

  // Probes that were refused, and streams that broke.
  std::size_t failures() const { return failures_; }
  // Of the timeline's entries, from all parents.
  std::size_t bytes() const { return bytes_; }

 private:
  void probe();
  overload::PlacesQuery places(Instant now);
  cache::ReadySites ready(Instant now);
  void hear(std::size_t parent, const Result<cache::Frame>& frame);

  Scheduler& scheduler_;
  const Fleet& fleet_;
  NodeTransport transport_;
  Commits& commits_;
  Part part_;
  std::list<cache::Subscription> parents_;
  timeline::Position known_ = 0;
  Digest chain_;
  std::vector<timeline::Position> positions_;  // Of the parents.
  cache::ReadyNews news_;
  std::size_t probes_ = 0;
  std::size_t failures_ = 0;
  std::size_t bytes_ = 0;
  std::size_t figures_sent_;
  Instant began_;
  Instant figures_due_;
  Handle timer_;
};

}  // namespace tidewave::fleet
