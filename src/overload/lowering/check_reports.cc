#include "overload/lowering/check_reports.h"

#include <algorithm>

namespace tidewave::overload {

void check_reports(std::vector<Report>& reports, const Caller& caller, const SiteDirectory& sites) {
  std::erase_if(reports,
                [&](const Report& report) { return !sites.may_report(caller, report.edge, report.site); });
  for (Report& report : reports) {
    report.site_edges = sites.edges_in(report.site);
    shorten_ladder(report.ladder);
    report.guests_from.resize(std::min(report.guests_from.size(), kMostGuestSites));
  }
}

void add_reports_for_guests(std::vector<Report>& reports, const PlacesTable& places, Instant now) {
  std::vector<Report> copies;
  for (const Report& report : reports) {
    for (const std::string& home : report.guests_from) {
      if (places.is_down(home, now)) copies.emplace_back(report).site = home;
    }
  }
  std::ranges::move(copies, std::back_inserter(reports));
}

void check_places(PlacesQuery& query, const Caller& caller, const SiteDirectory& sites) {
  query.callers.clear();
  if (caller.role == Role::kEdge) query.callers.push_back(caller.site);
  if (caller.role != Role::kRouter && caller.role != Role::kShield) query.cutoffs.reset();
  if (query.cutoffs)
    std::erase_if(*query.cutoffs, [&](const Cutoff& cutoff) {
      return !cutoff.site.empty() && sites.edges_in(cutoff.site) == 0;
    });
  std::erase_if(query.heard, [&](const SitePlaces& places) { return !caller.speaks_for(places.site); });
  if (query.heard.empty() || caller.role != Role::kEdge) return;
  std::vector<EdgeId> neighbours;
  std::ranges::transform(sites.neighbours_of(caller.name), std::back_inserter(neighbours), edge_id);
  for (SitePlaces& places : query.heard)
    std::erase_if(places.edges,
                  [&](const EdgePlaces& edge) { return std::ranges::count(neighbours, edge.id) == 0; });
}

}  // namespace tidewave::overload
