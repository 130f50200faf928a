// A site's edges pool their caches: each old segment has an owner, by rendezvous hashing, which alone fetches
// it from the shields and keeps it. So it enters the site about once. Reads no clock. See
// journal/site-pool.md.
#pragma once

#include <map>

#include "cache/fetch/fetch_context.h"
#include "cache/topology/ranking.h"

namespace tidewave::cache {

class SitePool {
 public:
  // An edge with no peer address, or one that is not listed, owns everything itself.
  SitePool(const Fleet& fleet, std::string_view edge_name);

  // The edges to ask before `shields`, followed by those. An edge asks only those that rank above it, so no
  // two wait for each other.
  Route route(const Digest& digest, Route shields, const ParentLinks& links, Instant now);
  // Whether it is this edge's own, or those that rank above it do not answer.
  bool should_keep(const Digest& digest, const ParentLinks& links) const;

 private:
  std::vector<const Member*> above(const Digest& digest) const;
  // None if it has answered since it was last asked.
  std::optional<Instant> unanswered_since(const Address& edge, const ParentLinks& links) const;

  std::string name_;
  Ranking edges_;
  std::map<Address, Instant> asked_since_;
};

}  // namespace tidewave::cache
