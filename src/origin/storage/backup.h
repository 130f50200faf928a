// Turns a backup's journal into the beginning of a new history.
#pragma once

#include "origin/consensus/committed_log.h"
#include "origin/storage/journal_format.h"

namespace tidewave::origin {

struct RestoredJournal {
  std::string bytes;
  ingest::Ledger ledger;
  WallTime backup_date;  // Of its last entry.
  // The last date of a history that went on from the backup, and whose rules were all kept.
  std::optional<WallTime> rules_until;
  bool met_other_history = false;  // Of which only rules that were given after `backup_date` were kept.
};

// What an origin's journal holds. Its last vote may be for an entry that was acknowledged, or for one that
// was never chosen.
struct VotedLog {
  CommittedLog committed;
  std::optional<CommittedLog> with_vote;
};

// Of any origin. Fails if it is damaged, or is another cluster's.
Result<VotedLog> log_in(std::string_view journal, const JournalHeader& header);

// The journal of the origin that `header` names, with one more entry. That renames the timeline's history, so
// that edges refuse older sessions, and origins tell older folders from this one. `author` must be random.
// The later rules of the logs that are `given_up` stay in force (later_rules.h). Fails as log_in() does.
Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author, std::vector<VotedLog> given_up = {});

}  // namespace tidewave::origin
