// Frozen: the rules for date ranges, variants and releases that edit.cc needs.
#pragma once

#include "migration/v2/timeline.h"

namespace tidewave::migration::v2 {

void note_date_ranges(const Policy& policy, Track& track, std::vector<Marker>& markers);
void add_renewals(const Track& track, Number number, std::vector<Marker>& markers);
void trim_date_ranges(const Event& event, Track& track);
// Before format 3, all tracks share one list.
void note_shared_date_range(Event& event, Number number, const Marker& marker);
void trim_shared_date_ranges(Event& event, Number first);

std::uint32_t signature_of(const Slot& slot);
bool lags_behind(const Event& event, TrackId source, TrackId track);
const Variant& lowered_variant(const Event& event, const Variant& variant, std::uint64_t ceiling);

void note_earlier_variants(Event& event, const Master& next);
void trim_earlier_variants(Event& event);

std::optional<std::uint32_t> raised_target(const Event& event, TrackId track, const Slot& next);

Position released_through(const Event& event, std::string_view site);
bool releases_any(const Event& event, const Release& change);
void release(Event& event, const Release& change);

}  // namespace tidewave::migration::v2
