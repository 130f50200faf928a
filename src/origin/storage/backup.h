// Turns a backup's journal into the beginning of a new history.
#pragma once

#include "origin/storage/journal_format.h"
#include "timeline/state.h"

namespace tidewave::origin {

struct RestoredJournal {
  std::string bytes;
  timeline::State state;
};

// The journal of the origin that `header` names, with one more entry. That renames the timeline's history, so
// that edges refuse older sessions, and origins tell older folders from this one. `author` must be random.
// Fails if the backup is damaged, or is another cluster's.
Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author);

}  // namespace tidewave::origin
