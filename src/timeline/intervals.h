// Reads an event across its tracks, as DASH needs it: a segment's worth of time at once, on one time axis.
//
// Whether a track is in an interval is decided at a position of the log, and never changes. So all nodes
// agree, whenever they look.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// Why DASH cannot list a segment, to end the sentence "Its segments ...". Empty if it can.
std::string_view dash_obstacle(const Slot& slot);

// The furthest that the timestamps of the segments [first, last] reach. One may lie within the one before it.
Duration furthest_media_time(const Track& track, Number first, Number last);

// For a slot that is about to become its track's next. Bit i: variant i is over a segment behind, but keeps
// coming, and is due to have this slot's media while its interval may wait. That is noted with the slot, as
// those that show it can leave the state first.
std::uint64_t followers_of(const Event& event, const Slot& slot);

// Whether most of the slot does.
bool lies_before(const Slot& slot, const Placement& place);

// The time that one video segment covers, or one audio segment in an event without video. Where variants are
// cut at different times, it is only what lies beyond the interval before. A segment of a few frames belongs
// to the interval of the next.
struct Interval {
  // A track's numbers [first, last], which overlap the interval.
  struct Member {
    TrackId track = 0;
    Number first = 0;
    Number last = 0;
  };

  const Slot* lead = nullptr;   // That segment: the first that was published for this time.
  std::vector<Member> members;  // None: audio or video is missing, so the interval is left out.
  WallTime start{};             // In presentation time.
  std::uint64_t continued = 0;  // Bit i: track i goes on unchanged from the interval before.
  IntervalEnd end;
  // So much of the lead's beginning belongs to earlier intervals. Negative: short segments come before it.
  Duration covered{};
  // The slots of the lead's track between the last interval that was not left out and the lead, in order.
  std::vector<const Slot*> passed;
  std::vector<const Slot*> trailing;  // The short ones after the lead, at a clip's end.

  Duration media_time() const { return lead->timing.start_time() + covered; }
  WallTime end_time() const { return start + (end.media_time - media_time()); }
};

// Of a clip, whose tracks may have nothing beyond them. None: the event is not cut there.
struct Cuts {
  std::optional<MediaPlace> from;
  std::optional<MediaPlace> until;
  Duration expired{};  // From its range's start to `from`, if the segments between are gone.
};

class IntervalReader {
 public:
  // From the event's checkpoint, or else from its first slots.
  explicit IntervalReader(const Event& event, Cuts cuts = {});

  // None until later entries decide it.
  std::optional<Interval> next();
  // Whether the next interval depends on a slot that `trimmed`, a later form of the event, lacks.
  bool needs_more_than(const Event& trimmed) const;

 private:
  struct Cursor {
    TrackId id = 0;
    const Track* track = nullptr;
    Number reached = 0;    // Its first slot that lasts until end_.
    Number candidate = 0;  // No earlier slot can lead an interval.
  };

  void note_kinds();
  const Cursor* find_lead();
  Duration start_of(const Cursor& leader) const;
  std::vector<const Slot*> passed_by(const Cursor& leader) const;
  Number oldest_needed(const Cursor& cursor) const;
  Position first_added_since(StreamClock time, Position before) const;
  Position completed_at(const Slot& lead, const IntervalEnd& end, Position opened) const;
  std::optional<Interval::Member> member_of(const Cursor& cursor, const Interval& interval) const;
  std::vector<Interval::Member> members_of(const Interval& interval) const;
  std::optional<Interval> within_cuts(Interval interval) const;
  void add_short_end(Interval& interval, const Cursor& leader) const;
  void place(Interval& interval) const;

  const Event& event_;
  Cuts cuts_;
  std::vector<Cursor> cursors_;
  IntervalEnd end_;
  std::optional<Placement> listed_until_;  // The end of the last interval that was not left out.
};

}  // namespace tidewave::timeline
