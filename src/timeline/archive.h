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
// Has those numbers of each track.
Event excerpt(const Event& event, std::span<const Extent> tracks, const PageSource& pages);

// Whether only the pages can tell if the event has an object, or a gap, of that name.
bool may_be_archived(const Event& event, const ObjectName& name);

struct Archived {
  Event excerpt;  // Around the name's number, if it has one. It may lack date ranges.
  std::optional<Located> located;
};
// For a name that locate() does not find. It may be a page's.
Archived find_archived(const Event& event, const ObjectName& name, const PageSource& pages);

ObjectName name_of(const PageRef& page);
Located location_of(const PageRef& page);

// Finds single slots, in a page or not. It asks for no more pages once one was not at hand.
class SlotFinder {
 public:
  SlotFinder(const Event& event, const PageSource& pages);
  SlotFinder(const SlotFinder&) = delete;
  SlotFinder& operator=(const SlotFinder&) = delete;

  // The number must have been published, and not have expired.
  const Slot& at(TrackId track, Number number);
  // The first number from `from` on whose time overlaps the range.
  std::optional<Number> first_overlapping(TrackId track, Number from, const TimeRange& range);
  // A number of `other` that was published at about the same time as that slot, or else its next.
  Number number_beside(TrackId track, Number number, TrackId other);
  bool has_missed() const { return has_missed_; }

 private:
  // Null if the slot is not sealed, or its page is not at hand.
  const Page* leaf_with(TrackId track, Number number);

  const Event& event_;
  bool has_missed_ = false;
  const PageSource pages_;
  const Page* last_leaf_ = nullptr;
};

}  // namespace tidewave::timeline
