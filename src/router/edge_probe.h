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
#include "overload/places.h"

namespace tidewave::router {

class EdgeProbe {
 public:
  // `transport` must present no token, as it calls the viewers' ports.
  EdgeProbe(Scheduler& loop, Transport& transport) : loop_(loop), transport_(transport) {}

  void reconfigure(const Fleet& fleet, std::vector<std::string> keys);
  // Asks the next few edges.
  void ask_some();
  void forget();
  // `known` is what was last heard. It decides where no edge answers.
  overload::Places guess(const overload::Places& known) const;

 private:
  enum class Health : std::uint8_t { kSilent, kUnknown, kUnsteady, kSteady };  // From worst to best.
  struct Edge {
    Member member;
    overload::EdgeId id = 0;
    Health health = Health::kUnknown;
    Instant ask_at;
    Handle call;
  };

  Scheduler& loop_;
  Transport& transport_;
  std::vector<std::string> keys_;
  std::vector<Edge> edges_;  // By site, and then by id.
  std::size_t next_ = 0;
};

}  // namespace tidewave::router
