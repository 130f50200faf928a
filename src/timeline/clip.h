// Resolves a range of time to media, once for all of an event's tracks.
//
// Times choose only the two cuts, each in the lead track (earlier_masters.h) that was published there first.
// So later slots change neither. Every track then has the slots that hold the media between the cuts.
// archive.h explains PageSource.
#pragma once

#include "timeline/archive.h"

namespace tidewave::timeline {

struct Clip {
  // A track's numbers [first, next), which may be none.
  struct Numbers {
    Number first = 0;
    Number next = 0;
    // Once the track has listed the numbers below this, no more are to come. kNoEnd: that is not known yet.
    Number settled_by = kNoEnd;
    bool joins_late = false;  // It lacks the clip's first segment.
    // Its first or last slots, if they run on across a discontinuity that the leads have outside the clip.
    // They are put on the clip's side of it, as players align renditions by their discontinuity sequences.
    std::map<Number, MediaPlace> moved;

    bool stays_empty(const Event& event) const {
      return first == next && (settled_by != kNoEnd || event.ended);
    }
  };

  MediaPlace from;
  std::optional<MediaPlace> until;  // None: no lead track has reached the range's end.
  std::vector<Numbers> tracks;
  TimeRange times;  // Of its two cuts, as far as it has come.
};

// None if no lead track has a slot in the range. The event must have a master.
std::optional<Clip> clip_of(const Event& event, const TimeRange& range, const PageSource& pages);
// Of the slots that are in no page. That is enough to tell how far each track has come.
std::optional<Clip> unsealed_clip_of(Event event, const TimeRange& range);

// Gives an excerpt's slots the places that they have in the clip.
void move_slots(Event& excerpt, const Clip& clip);

enum class Progress : std::uint8_t {
  kToCome,
  kOnAir,
  kSettling,  // Its end has been published, but not yet in every rendition.
  kOver
};
Progress progress_of(const Event& event, const TimeRange& range);

// Rises whenever the slots of one track may have changed another's numbers in the range.
Number clip_version(const Event& event, const TimeRange& range);

// From the earliest slot of any lead track to the end of the latest, in a page or not.
TimeRange times_of(const Event& event);
// The time before which some track has lost the range's slots. Zero: none has.
WallTime expired_until(const Event& event, const TimeRange& range);
// For each page, the time from which later slots go on: its own end, unless the dates go back after it.
std::vector<WallTime> ends_of_pages(const Event& event);
// The end of the newest slot.
WallTime live_end_of(const Event& event);

}  // namespace tidewave::timeline
