// Lets an edge take entries from a neighbour without trusting it. Each entry holds the checksum of the one
// before, so a shield's signature of one covers all before it.
#pragma once

#include <string>

#include "cache/replication/refresh.h"

namespace tidewave::cache {

std::string sign_entry(const Transport& shield, const Bytes& entry);
// Fails unless a listed shield has vouched for all of the update's entries, at their positions.
Result<> check_signature(const Transport& transport, const Update& update);

}  // namespace tidewave::cache
