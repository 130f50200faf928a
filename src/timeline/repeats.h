// Slots in a row share one Decoding, which can be ten times their own size. These keep it from being repeated
// in a snapshot, or in the memory of the node that reads one.
#pragma once

#include "timeline/state.h"

namespace tidewave::timeline {

// Puts an empty Decoding, which no slot has, in place of each that is the same as the last slot's.
void leave_out_repeats(State::Data& data);
void leave_out_repeats(Track& track);
// Undoes that, and shares those that are written out but equal. The data must be well formed.
void share_repeats(State::Data& data);
void share_repeats(Track& track);

}  // namespace tidewave::timeline
