// Keeps a report's effect within the site of the node that sent it. Every tier that takes reports calls this.
#pragma once

#include <vector>

#include "base/site_directory.h"
#include "overload/lowering/report.h"
#include "overload/routing/places.h"

namespace tidewave::overload {

// Drops the reports that `caller` may not make, and shortens the others' ladders. Takes each site's size from
// the directory.
void check_reports(std::vector<Report>& reports, const Caller& caller, const SiteDirectory& sites);

// Drops the figures of the edges that `caller` does not speak for, and cutoffs that are not a router's.
void check_places(PlacesQuery& query, const Caller& caller, const SiteDirectory& sites);

// At an origin. A session is lowered only by the ceiling of the site where it began. While that site is down
// or cut off, the reports of the edges that host its viewers count as its own. Otherwise no edge can lower
// another site.
void add_reports_for_guests(std::vector<Report>& reports, const PlacesTable& places, Instant now);

}  // namespace tidewave::overload
