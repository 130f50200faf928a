// Which run is on air. A source's later run replaces its earlier one. Another source takes over when the one
// on air falls silent, when an operator asks for it, or when it comes earlier in the channel's `sources`.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

struct Health {
  StreamClock supplied = kLongAgo;         // When its variants last brought a segment.
  StreamClock variants_silent = kLongAgo;  // When they count as silent, unless they go on.
  StreamClock all_silent = kLongAgo;       // The same with its audio and subtitles.
  Duration target{};                       // The longest of its variants'.
  Duration usual{};                        // Likewise.
  bool has_ended = false;                  // Each playlist has its end marker.
};
Health health_of(const State& state, const Run& run);

// A time in the run on air, with which a standby's segments are compared.
struct Moment {
  StreamClock made{};
  std::optional<SenderTime> sender;

  Moment operator+(Duration span) const;
  // To when the sender had that entry, if that is earlier.
  void move_back_to(const InputPlaylist& feed, const SegmentTimes& mark);
  // An arrival includes the upload, and a sender's word does not. So that word can show that the entry is
  // older only if both sources give it.
  bool is_before(const Pending& pending, StreamClock arrived) const;
};

// When the newest segment of the variants on air came, or was made if it came in a backlog.
Moment shown_until(const Context& context);

// Whether `run` is a later start of the same source.
bool follows(const Run& run, const Run& other);
// Its segments must then wait no longer, or the next run would pass them.
bool has_restarted(const State& state, const Run& run);
// Whether a later run of its source has been on air.
bool is_superseded(const State& state, const Run& run);
// Whether an end keeps it off the air.
bool is_closed(const Program& program, const Run& run);
// Until when it could go on air.
StreamClock alive_until(const State& state, const Run& run);

// Before the run's playlist lists a new segment, which may show that the run was held up.
void note_lateness(const Context& context, Run& run, std::string_view path);
// A run that stands by is not steady while it sends a backlog.
void note_backlog(const Context& context, Run& run);
// Before a standby's first pending entry leaves, so that the rest of a backlog can still be dated by it.
void backdate_oldest(InputPlaylist& feed);

// Whether a source that is preferred to the one on air is about to bring a segment to take over with.
bool is_giving_way(Context& context);

// Begins a period of another run, or an event's first, if one is due. True if it did.
bool change_air(Context& context);

}  // namespace tidewave::ingest::sequencer
