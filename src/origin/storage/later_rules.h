// What a restore keeps of the history that it gives up: the rules on who may watch, upload and join.
#pragma once

#include <vector>

#include "ingest/fact.h"
#include "ingest/ledger/ledger.h"

namespace tidewave::origin {

// The facts that give `backup` the revocations, blackouts, take-downs, stored settings and join tokens of
// `later`. They lift none of the backup's revocations, blackouts or take-downs. `boot` must be random.
// Only a history that `descends` from the backup has deleted the settings that it lacks.
std::vector<ingest::Fact> later_rules(const ingest::Ledger& backup, const ingest::Ledger& later,
                                      bool descends, std::uint64_t boot);

}  // namespace tidewave::origin
