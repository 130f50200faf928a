// Decides the time of day by which a slot is played. The sequencer writes it in the log.
//
// That is its date, unless the other clocks refute it. Without dates, media is counted on from the slots
// beside it, so all tracks agree and a backlog keeps its times. See journal/air-time.md.
#pragma once

#include "timeline/clock_jumps.h"
#include "timeline/event.h"

namespace tidewave::timeline {

// What a live event remembers of its clocks. It changes only when they disagree.
struct AirClock {
  std::optional<WallTime> zero;  // The time of day at which the upload clock read zero.
  Duration believed_since{};     // On the upload clock.
  Duration step{};               // The last of the origins' time, whether or not that is believed.
  Duration stepped{};            // When it was first seen, on the upload clock.
  bool doubts_step = false;
  // How long after its time the newest media was made. Negative: before it. Zero: on time.
  Duration lateness{};
  StreamClock late_since{};
  bool is_steady = false;  // The lateness has stopped falling, so it is no backlog.
  Duration usual_delay{};  // The steady lateness of the last dates that were believed.
  Duration date_error{};   // How much later than its date the newest dated media is played.

  bool operator==(const AirClock&) const = default;

  TIDEWAVE_TAGS(AirClock, (1, zero), (2, believed_since), (3, step), (4, stepped), (5, doubts_step),
                (6, lateness), (7, late_since), (8, is_steady), (9, usual_delay), (10, date_error));
};

// The leader's clocks as it lists a slot.
struct ClockReadings {
  StreamClock stream{};
  Duration upload{};
  WallTime wall{};  // As the origins agree on it.
};

// Each is for the next slot of one of the event's tracks. `made` is when the segment was complete, on the
// upload clock, and may be too late. If that times a new period, the period begins no later than `latest`.
WallTime air_time(const Event& event, const AddSegment& change, Duration made, const ClockReadings& now,
                  AirClock& clock, WallTime latest = WallTime::max());
WallTime air_time(const Event& event, const AddStandIn& change, const ClockReadings& now);

}  // namespace tidewave::timeline
