// What a router goes by while it hears of no free places: it asks the edges themselves whether they are
// alive.
//
// A refusal would be final, and a guess is not. So it takes the edges that answer best to have some room.
// Belongs to one loop.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ports.h"
#include "overload/routing/places.h"

namespace tidewave::router {

class EdgeProbe {
 public:
  // `transport` must present no token, as it calls the viewers' ports.
  EdgeProbe(Scheduler& loop, Transport& transport) : loop_(loop), transport_(transport) {}

  void reconfigure(const Fleet& fleet, std::vector<std::string> keys);
  // Asks the next few edges.
  void ask_some();
  void forget();
  // Those of the edges last `heard` of that are still alive, with their figures. Once these have expired, all
  // that are. Where no edge shows any life, `heard` decides among those that do not refuse connections.
  overload::Places guess(const overload::PlacesTable& heard) const;

 private:
  enum class Health : std::uint8_t {
    kRefusing,
    kSilent,
    kUnknown,
    kUnsteady,
    kSteady
  };  // From worst to best.
  struct Edge {
    Member member;
    overload::EdgeId id = 0;
    Health health = Health::kUnknown;
    Instant ask_at;
    Instant answered_at = Instant::min();
    Handle call;
  };

  Health health_of(const Edge& edge, Instant measured_at, Duration lifetime) const;

  Scheduler& loop_;
  Transport& transport_;
  std::vector<std::string> keys_;
  std::vector<Edge> edges_;  // By site, and then by id.
  std::size_t next_ = 0;
};

}  // namespace tidewave::router
