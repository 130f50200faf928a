// Gives viewers' sequence numbers (rows) to the segments of the encoder on air. notes.h defines the terms.
//
// A row is one position of one run, so the tracks of a family cannot slip against each other. Families share
// only the periods: each fills every period to about the same media time, and has at least one row in it.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// The earliest segment that some track of a family has complete, with its init segment and keys.
struct Ready {
  Position position = 0;
  const Cell* cell = nullptr;
  const Feed* feed = nullptr;
};
std::optional<Ready> next_whole(const ChannelDraft& channel, const Run& run, FamilyId family, Position from);

// Whether a run may go on air with this cell. It waits a while for one that is listed before it.
bool may_begin(ChannelDraft& channel, const Run& run, FamilyId family, Position from, const Ready& ready);
// Puts a discontinuity before this cell.
void begin_period(ChannelDraft& channel, Run& run, FamilyId family, const Ready& ready);

// Takes each family one step on. With `at_once` it waits for nothing. True if any moved.
bool add_rows(ChannelDraft& channel, bool at_once);

// Forgets the rows and periods that every track has passed.
void forget_rows(ChannelDraft& channel);

}  // namespace tidewave::ingest
