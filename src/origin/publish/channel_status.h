// What an operator is shown of each channel.
#pragma once

#include "base/node.h"
#include "ingest/ledger/ledger.h"

namespace tidewave::origin {

void add_channels(const ingest::Ledger& ledger, WallTime now, NodeStatus& status);

}  // namespace tidewave::origin
