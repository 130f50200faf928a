// What the clients of one process share: the plan, the tally, what has been seen, and the dice.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "audience/catalog.h"
#include "audience/plan.h"
#include "audience/tally.h"

namespace tidewave::audience {

class SharedState {
 public:
  // The plan must outlive the shared state.
  SharedState(const Plan& plan, std::uint64_t seed);

  Catalog& catalog(std::size_t channel, std::size_t rendition);

  // Any other edge of the same site, or `edge` itself if it is alone.
  std::size_t another_edge(std::size_t edge);
  // Where a viewer of this edge asks for the master playlist: any router, or else the edge itself.
  std::size_t entrance(std::size_t edge);
  // The edge that an absolute URL names.
  std::optional<std::size_t> edge_at(std::string_view url) const;
  // Whether the plan has the edge out at some time in `period`.
  bool is_out(std::size_t edge, const Period& period) const;
  // The loss that the edge's site is under, or null.
  const SiteLoss* loss_at(std::size_t edge, Duration now) const;
  bool has_lost_a_site(const Period& period) const;
  // Whether a surge of this kind is on for the viewer who drew `lot`, between 0 and 1.
  bool in_surge(Surge::Kind kind, double lot, Duration now) const;

  const Plan& plan;
  Tally tally;
  std::mt19937_64 random;

 private:
  std::vector<Catalog> catalogs_;
  std::map<std::string, std::vector<std::size_t>, std::less<>> edges_by_site_;
  std::map<std::string, std::size_t, std::less<>> edges_by_authority_;
};

}  // namespace tidewave::audience
