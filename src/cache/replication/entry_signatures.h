// Lets an edge take entries from a neighbour without trusting it. Each entry holds the checksum of the one
// before, so a shield's signature of one covers all before it.
#pragma once

#include <string>

#include "cache/replication/refresh.h"

namespace tidewave::cache {

std::string sign_entry(const Transport& shield, const Bytes& entry);
// Fails unless a listed shield has vouched for all of the update's entries, at their positions.
Result<> check_signature(const Transport& transport, const Update& update);

// The same for the checksum of an encoded snapshot.
std::string sign_snapshot(const Transport& shield, const Digest& snapshot);
bool is_signed_snapshot(const Transport& transport, const Digest& snapshot, std::string_view signature);

}  // namespace tidewave::cache
