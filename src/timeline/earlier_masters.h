// Which renditions an event offered at each time, for playing its past.
#pragma once

#include "timeline/event.h"

namespace tidewave::timeline {

// Beyond so many changes of renditions, the oldest time is offered with the renditions that followed it.
inline constexpr std::size_t kMostEarlierMasters = 256;

// Before `next` replaces the event's master, in the entry of that position and time.
void note_earlier_master(Event& event, const Master& next, Position position, StreamClock now);
// Forgets those whose segments are gone.
void trim_earlier_masters(Event& event);

struct MasterOnAir {
  const Master* master = nullptr;
  WallTime ended = WallTime::max();
};
// The masters of the media from `from` up to `until`, oldest first. Never empty. The event must have a
// master.
std::vector<MasterOnAir> masters_between(const Event& event, MediaPlace from,
                                         std::optional<MediaPlace> until);
// Where the master that was on air then began.
MediaPlace start_of_master_at(const Event& event, WallTime time);
// The one that newcomers got after the entry of that position.
const Master& master_at(const Event& event, Position position);

// A track whose times count for the whole event: a variant that is more than the sound of another.
struct LeadTrack {
  TrackId track = 0;
  Position since = 0;  // Of the first master that made it one.
};
// All tracks, while there is no master.
std::vector<LeadTrack> lead_tracks(const Event& event);

}  // namespace tidewave::timeline
