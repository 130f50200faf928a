// Where a shield gets an object. These rules are what bounds the origins' load, whatever the edges do.
//
//   The object's top shield asks two origins. If the object is not new, it first peeks at the second shield.
//   The second asks the top one, and the origins if that is slow or fails.
//   Any other asks those two. Only if neither can be reached does it go on down the ranking, and to the
//   origins when nobody above it can be reached. The third also asks one when both their links are congested,
//   if one of them says that it has the object and has left a fetch unspent.
//   A keeper's share is two requests to the origins, and any other shield's is one. It goes beyond that only
//   as often as its OriginTally allows, and only if no other keeper can give it even one byte.
//
// With regions, a shield that is not its region's best asks the two best of its region before the keepers. So
// an object enters each region once. A keeper prefers the origin of its region.
//
// A peek is answered at once. So a shield waits only on those that outrank it, and lists that disagree cannot
// make a loop.
#pragma once

#include <string>

#include "cache/fetch/filler.h"
#include "cache/topology/ranking.h"
#include "shield/refresher.h"

namespace tidewave::shield {

class Routes {
 public:
  Routes(const Fleet& fleet, std::string_view shield_name, const Refresher& refresher);

  const std::string& region() const { return region_; }
  // None while this shield is drained.
  std::optional<std::size_t> rank(const Digest& digest) const;
  // Whether an announced object has got so far that asking for it costs no more than it will once it is
  // listed.
  bool is_within_reach(const timeline::Object& object) const;
  cache::Filler::Plan plan(const cache::ObjectRef& ref, const cache::OriginTally& tally) const;

 private:
  const Member* second_keeper(const Digest& digest) const;
  std::vector<const Member*> shields_above(const Digest& digest) const;
  void put_nearest_first(std::vector<const Member*>& above) const;
  cache::Source source_at(const Member& shield, bool begins_with_a_byte) const;
  std::vector<std::size_t> origins_to_ask(const timeline::Object& object, bool reversed) const;

  std::string name_;
  cache::Ranking shields_;
  std::string region_;
  bool listed_;
  std::vector<Member> origins_;
  const Refresher* refresher_;
};

}  // namespace tidewave::shield
