// An entry of the log that states its result, where others state changes for the timeline's rules to apply.
//
// It stands for an entry that was accepted under another storage version's rules (migration/migrate.h).
#pragma once

#include "ingest/ledger/ledger.h"

namespace tidewave::origin {

struct LedgerPatch {
  Digest previous;    // The timeline's chain before the entry,
  Digest chain;       // and after it.
  std::string delta;  // The next snapshot, compressed with the last one as the dictionary.

  static Result<LedgerPatch> between(const ingest::Ledger& before, const ingest::Ledger& after);
  struct Patched {
    ingest::Ledger ledger;
    Bytes snapshot;
  };
  // Fails unless `before` is the ledger that it was made from, and `base` its snapshot as that release wrote
  // it. Takes as long as to copy a snapshot.
  Result<Patched> apply_to(const ingest::Ledger& before, std::string_view base) const;

  TIDEWAVE_TAGS(LedgerPatch, (1, previous), (2, chain), (3, delta));
};

}  // namespace tidewave::origin
