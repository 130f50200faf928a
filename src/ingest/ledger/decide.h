// Turns facts into the next record of the origins' log. A pure function, run by the proposer.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ingest/ledger/delays.h"
#include "ingest/ledger/ledger.h"
#include "ingest/ledger/notice.h"
#include "ingest/ledger/windows.h"
#include "ingest/request.h"

namespace tidewave::ingest {

struct Decision {
  // None if nothing changes. The verdicts then hold only if `ledger` was the newest committed one: commit an
  // empty record to be sure of that.
  std::optional<Record> record;
  std::vector<IngestResult> verdicts;  // One for each fact.
  std::vector<Notice> notices;         // For Gateway::report(), once the record is committed.
  NoteEdits edits;                     // Those of the record, for Uncommitted.
};

// Gives the release with which an entry is to end, if any.
using ReleaseWith = std::function<std::optional<timeline::Release>(
    std::span<const IngestRequest> facts, const timeline::State& before, const timeline::State& draft)>;

// What the records that are still under way will make of a ledger.
struct Uncommitted {
  timeline::State state;
  NoteEdits edits;
};

// `clock` must not be below the ledger's. Gives a record whenever the ledger's deadline has come. With
// `uncommitted`, the record follows those records, and always exists.
Decision decide(const Ledger& ledger, std::span<const IngestRequest> facts, timeline::StreamClock clock,
                WallTime wall_time, const ClockNote& clocks, const Delays& delays = {},
                const WantedWindows& wanted = nullptr, const Uncommitted* uncommitted = nullptr,
                const ReleaseWith& release_with = nullptr);

// A record that only moves the clock on.
Record empty_record(const Ledger& ledger, timeline::StreamClock clock, WallTime wall_time);

}  // namespace tidewave::ingest
