// Does all that a channel's notes and the time allow, and notes when to come back.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

// It may stop between any two steps, when it has done as much as one record may hold.
void settle(ChannelDraft& channel);

}  // namespace tidewave::ingest
