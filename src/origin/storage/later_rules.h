// What a restore keeps of the history that it gives up: the rules on who may watch, upload and join.
#pragma once

#include <vector>

#include "ingest/fact.h"
#include "ingest/ledger/ledger.h"

namespace tidewave::origin {

// The facts that give `backup` the revocations, blackouts, take-downs, stored settings and join tokens of
// `later`. They lift none of the backup's revocations, blackouts or take-downs. `boot` must be random.
// The two have the same entries up to `shared`. What `later` has from those is the backup's own past.
std::vector<ingest::Fact> later_rules(const ingest::Ledger& backup, const ingest::Ledger& later,
                                      timeline::Position shared, std::uint64_t boot);

}  // namespace tidewave::origin
