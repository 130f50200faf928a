// Turns the uploads of numbered starts into those of an encoder with a fixed URL.
#pragma once

#include "support/ingest_rig.h"

namespace tidewave::ingest {

enum class Dating : std::uint8_t { kAdded, kByTheTest };

// A start's number moves from its URL into the names of its files, as a time. Its added dates run on evenly
// from the segment that ends its first playlist, and begin no earlier than the last start's ended.
void send_as_appliance(Rig& rig, Dating dating = Dating::kAdded);

}  // namespace tidewave::ingest
