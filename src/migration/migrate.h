// Brings the data folder of any earlier release to today's storage version. See journal/stored-format.md.
//
// Only the journal changes. Its position, chain, terms and ballots stay, so that three folders that were
// converted one by one are a state that the cluster could have stopped in.
#pragma once

#include "base/ports.h"
#include "origin/storage/journal_format.h"

namespace tidewave::migration {

// Where the journal stays as the earlier release left it. Nothing reads it.
inline constexpr const char* kOriginalPath = "journal.original";

// The journal in today's version, or none if it has no header of an earlier one. Fails if it is another
// cluster's, if something undamaged cannot be read, or if the result does not open with the same content.
Result<std::optional<Bytes>> migrated_journal(std::string_view file, const origin::JournalHeader& expected);

// Replaces the folder's journal, if it is of an earlier version. Call it before the origin starts. After a
// failure, a kill or a power cut the journal is either the old one or the whole new one.
void migrate_folder(Disk& disk, origin::JournalHeader expected, Disk::Done done);

}  // namespace tidewave::migration
