// An event keeps the settings with which it began. This names those that have been changed since.
#pragma once

#include "base/node.h"
#include "ingest/ledger/ledger.h"
#include "ingest/settings.h"

namespace tidewave::origin {

void add_waiting_settings(const ingest::Ledger& ledger, const ingest::Settings& settings, NodeStatus& status);

}  // namespace tidewave::origin
