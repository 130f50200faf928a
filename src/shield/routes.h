// Where a shield gets an object. These rules are what bounds the origins' load, whatever the edges do.
//
//   The object's top shield asks the origins.
//   The second asks the top one, and the origins if that is slow or fails.
//   Any other asks those two. Only if neither can be reached does it go on down the ranking, and to the
//   origins when nobody above it can be reached.
//
// A shield thus waits only on shields that outrank it, so lists that disagree cannot make a loop.
#pragma once

#include <functional>
#include <string>

#include "cache/filler.h"
#include "cache/ranking.h"

namespace tidewave::shield {

class Routes {
 public:
  using Suspect = std::function<bool(std::size_t origin)>;

  Routes(const Fleet& fleet, std::string_view shield_name, Suspect suspect);

  // Whether this shield fetches the object unasked.
  bool keeps(const Digest& digest) const;
  cache::Filler::Plan plan(const cache::Wanted& wanted) const;

 private:
  std::vector<const Member*> shields_above(const Digest& digest) const;
  std::vector<std::size_t> origin_order(const timeline::Object& object, bool reversed) const;

  std::string name_;
  cache::Ranking shields_;
  bool listed_;
  std::vector<Member> origins_;
  Suspect suspect_;
};

}  // namespace tidewave::shield
