// Says where new bytes belong. A wrong answer here costs a discontinuity, a stand-in or a refusal. The reply
// is checked apart from it, in verdict.h.
#pragma once

#include "ingest/arrivals.h"

namespace tidewave::ingest {

enum class Fate : std::uint8_t {
  kContinues,  // They fill a place in the take.
  kBegins,     // They begin the next take.
  kLate,       // Their place is gone.
  kDiverged,   // Another copy goes on with other bytes.
  kContested,  // They are taken if the other copies fall silent.
  kInDoubt,    // A request that is about to come may show where they belong.
  kNotMeant,   // They are left for another listing.
};

// `may_doubt`: there is time to wait for another request.
Fate fate_of(const Claim& claim, const Arrival& arrival, bool may_doubt = true);

StreamClock doubt_ends(const Claim& claim, const Arrival& arrival);

// For bytes that begin a take, the run that other tracks have begun for them.
std::optional<Run> run_of(const Claim& claim, const Arrival& arrival);

}  // namespace tidewave::ingest
