// Tells a restart on the same input from requests that are merely sent again.
#pragma once

#include "ingest/claim.h"

namespace tidewave::ingest {

// Whether the listing's segments have all come once more, and count again. `suspicion` is the copy's, and
// lasts from one listing to the next for as long as that is undecided.
bool is_replay(const Claim& claim, std::optional<Copy::Replay>& suspicion);

}  // namespace tidewave::ingest
