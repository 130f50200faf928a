// Decides when an edge whose site or region is cut off sends its viewers to other sites, and to which.
//
// A stale edge cannot tell its own trouble from the origins'. So it asks a few backups, as a viewer would,
// and sends viewers to those that are fresh. If they answer but are stale too, nowhere is better and it holds
// its requests. If none answers, it is isolated, and its viewers may well reach what it cannot. Belongs to
// one loop.
#pragma once

#include <optional>
#include <vector>

#include "edge/redirect/site_watch.h"
#include "edge/settings.h"
#include "overload/routing/dispatcher.h"

namespace tidewave::edge {

class Evacuation {
 public:
  Evacuation(Scheduler& loop, PublicNetwork network, const overload::Dispatcher& dispatcher)
      : loop_(loop), network_(network), dispatcher_(dispatcher) {}

  void reconfigure(const Fleet& fleet, const Configuration& configuration);

  // Call every tick. Gives where viewers are to be sent, or nothing while they stay.
  std::vector<overload::Destination> update(const Freshness& freshness);
  // Whether any backup answered when it was last asked.
  bool has_answers() const;

 private:
  struct Asked {
    std::string url;
    std::optional<overload::Destination> backup;  // None for an edge of this site.
    std::optional<bool> is_steady;
    Handle call;
  };

  void draw();
  void ask(Asked& asked);
  std::vector<overload::Destination> verdict(Duration waited) const;

  Scheduler& loop_;
  PublicNetwork network_;
  const overload::Dispatcher& dispatcher_;
  std::vector<std::string> keys_;
  std::vector<Address> neighbours_;
  bool serves_https_ = false;

  std::vector<Asked> asked_;  // Drawn while this edge was fresh, as it hears of no other site afterwards.
  Instant drawn_at_ = Instant::min();
  std::optional<Instant> asking_since_;
  Instant asked_at_ = Instant::min();
};

}  // namespace tidewave::edge
