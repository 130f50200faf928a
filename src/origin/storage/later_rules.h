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

// For a history that neither descends from the backup, nor has the rules of one that does.
struct OtherHistory {
  WallTime backup_date;
  bool counts_lifts = true;  // Not those of a mere vote, which would open what the cluster had kept closed.
};

// What gives `restored` the revocations, blackouts, take-downs, stored settings, join tokens and members of
// `given_up`. All its rules hold, and what it lacks is lifted. But of an `other` history, just those hold
// that are later than the backup, and than what `restored` says of the same thing. `boot` must be random, and
// new for each call.
LaterRules later_rules(const ingest::Ledger& restored, const ingest::Ledger& given_up,
                       std::optional<OtherHistory> other, std::uint64_t boot);

}  // namespace tidewave::origin
