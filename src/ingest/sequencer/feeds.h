// A feed's queue: entries come in from listings, and leave in order, listed or passed.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Takes the entries and date ranges that are new, and the end marker.
void take_listing(const Context& context, InputPlaylist& feed, const Listing& stated);

std::optional<Sequence> newest_sequence(const InputPlaylist& feed);
// The entry must have its start.
SegmentTimes mark_of(Sequence sequence, const Pending& pending);
// Of the newest entry whose run time is known, pending or not.
std::optional<SegmentTimes> newest_mark(const InputPlaylist& feed);
// Of the first entry that could be listed now, if it is not before `from`.
std::optional<SegmentTimes> first_ready(const InputPlaylist& feed, Duration from = Duration::min());

// When the feed's next entry is due.
inline StreamClock next_due(const InputPlaylist& feed) {
  return feed.fed + feed.promised;
}

// Whether its next entry can still be expected.
inline bool is_sending(const Context& context, const InputPlaylist& feed) {
  return !feed.ended && !context.reached(next_due(feed) + kSilence);
}

// Uploads can outlive their encoder. They are awaited for as long as its restart's first segment can wait.
inline StreamClock in_flight_until(const Run& restart) {
  return restart.heard + kDoubt;
}

// Whether its sender had an entry for longer than it takes on an uplink that keeps up, however full that is.
inline bool was_in_backlog(const InputPlaylist& feed, StreamClock spooled, StreamClock came) {
  return spooled + feed.usual + kSilence < came;
}

// Whether an entry that its sender did not hold is further behind that time than a rendition may lag.
inline bool is_out_of_reach(const InputPlaylist& feed, const SegmentTimes& mark, Duration time) {
  return mark.timestamp && mark.end() + kMostLag < time && !was_in_backlog(feed, mark.spooled, mark.made);
}

// Whether it may give and get stand-ins, and be lowered. `feed` may be null.
inline bool may_splice(const InputPlaylist* feed) {
  return feed == nullptr || (!feed->doubted && !feed->is_shifted);
}

// Removes the first pending entry. The feed carries its date ranges on, and its other markers if
// `keeps_markers`.
void pop_entry(InputPlaylist& feed, Fate fate, bool keeps_markers);

}  // namespace tidewave::ingest::sequencer
