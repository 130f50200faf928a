// Takes each track through its family's rows, and writes the timeline.
//
// No track waits for another. One that lacks a row's segment gets another variant's in its place, or a gap.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Takes each track one row on, if it can. With `at_once` it waits for nothing. True if any moved.
bool publish(ChannelDraft& channel, bool at_once);

}  // namespace tidewave::ingest
