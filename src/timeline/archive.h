// Reads an event's pages (page.h).
//
// An excerpt is the event as it would be had some of its pages never been sealed, so whatever reads an event
// reads an excerpt too, and gives the same answer before and after a seal.
#pragma once

#include <functional>
#include <optional>

#include "timeline/names.h"
#include "timeline/page.h"
#include "timeline/time_range.h"

namespace tidewave::timeline {

// Gives null for a page that is not at hand. The result of a function that met such a page means nothing:
// call it again once the page has been fetched. Pages must stay valid until it returns.
using PageSource = std::function<const Page*(const PageRef&)>;

inline constexpr Number kNoEnd = std::numeric_limits<Number>::max();

// Has all that a playlist of the track's numbers [first, next) depends on, as far as that has not expired.
Event excerpt(const Event& event, TrackId track, Number first, Number next, const PageSource& pages);

// Whether only the pages can tell if the event has an object, or a gap, of that name.
bool may_be_archived(const Event& event, const ObjectName& name);

struct Archived {
  Event excerpt;  // Around the name's number, if it has one.
  std::optional<Located> located;
};
// For a name that locate() does not find. It may be a page's.
Archived find_archived(const Event& event, const ObjectName& name, const PageSource& pages);

ObjectName name_of(const PageRef& page);
Located location_of(const PageRef& page);

// The track's numbers in a range of time. They begin with the first slot that overlaps the range, and end
// with the first after it that reaches its end. So later slots never change them, wherever their dates jump.
struct Numbers {
  Number first = 0;
  Number next = kNoEnd;       // kNoEnd: no slot has reached the end yet.
  Number closed_by = kNoEnd;  // The slot that has: the last, or the one after it.
};
// None if no slot overlaps it.
std::optional<Numbers> numbers_in(const Event& event, TrackId track, const TimeRange& range,
                                  const PageSource& pages);

// From the track's earliest slot to the end of its latest, in a page or not. None if no slot has a time.
std::optional<TimeRange> times_of(const Event& event, TrackId track);

}  // namespace tidewave::timeline
