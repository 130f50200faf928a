// What a restore keeps of a history that it gives up: the rules on who may watch, upload and join.
#pragma once

#include <vector>

#include "ingest/ledger/ledger.h"
#include "ingest/request.h"

namespace tidewave::origin {

struct LaterRules {
  std::vector<ingest::IngestRequest> facts;
  ingest::NoteEdits dates;  // To apply after the facts, so that each rule keeps the date that it had.
};

// `after` must be a copy of `before` to which entries have been applied.
bool changed_no_rule(const ingest::Ledger& before, const ingest::Ledger& after);

// What gives `restored` the revocations, blackouts, take-downs, stored settings and join tokens of
// `given_up`. If that descends from the backup, or has the rules of one that does, all its rules hold, and
// what it lacks is lifted. Otherwise pass the backup's date as `only_after`: then just the rules that were
// given later hold. `boot` must be random, and new for each call.
LaterRules later_rules(const ingest::Ledger& restored, const ingest::Ledger& given_up,
                       std::optional<WallTime> only_after, std::uint64_t boot);

}  // namespace tidewave::origin
