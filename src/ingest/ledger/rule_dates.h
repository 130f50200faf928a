// When the operator gave each rule on who may watch. Only a restore reads these dates, to tell which rules of
// another history are later than its backup.
#pragma once

#include "base/level.h"
#include "ingest/ledger/notes.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// Keys of Tables::rule_dates. From level 3 the end of a blackout has a date too.
std::string blackout_rule(const std::string& channel);
// A removal has a date too, as it can make a channel paid.
std::string setting_rule(const std::string& channel, const std::string& setting);
constexpr const char* kBlackoutRules = "blackout ";
constexpr const char* kSettingRules = "setting ";
// The channel's name follows. This date outlasts `allow` and the channel's other notes.
constexpr const char* kTakeDownRule = "take-down ";
constexpr const char* kAllowRule = "allow ";  // Likewise, from level 3.
// A leader's stretch of a history that was given up, all of whose rules this one has taken over.
std::string term_rule(std::uint64_t leader);
// The last position of such a history at which an entry was chosen to follow one of that leader's.
std::string chosen_after_rule(std::uint64_t leader);
// The entries that name this leader were written by a restore, and not chosen.
std::string restore_rule(std::uint64_t author);
constexpr const char* kTermRules = "term ";  // All three begin with it.

// Revocations are too many for a note each. So those of one entry share notes, in a ring that forgets the
// oldest. Lifts have a ring of their own. Level 2 has neither.
constexpr std::size_t kNotesInARing = 8192;
constexpr std::size_t kKeysInANote = 128;

// What the rings hold.
struct RevocationDates {
  std::map<timeline::RevocationKey, WallTime> revoked;
  std::map<timeline::RevocationKey, WallTime> lifted;
  WallTime undated{};  // The last revocation that is in no ring.

  static RevocationDates in(const Table<RuleDate>& dates);
  // Both err on the side of the revocation, and give 1970 for none.
  WallTime last_revoked(timeline::RevocationKey key) const;
  WallTime last_lifted(timeline::RevocationKey key) const;
  // Adds the edits that put these in place of whatever the rings hold.
  void store(NoteEdits& edits) const;
};

// For a fact that has been carried out at `level`. Does nothing unless it is such a rule.
void date_rule(const Table<RuleDate>& committed, NoteEdits& edits, const IngestRequest& fact, WallTime now,
               Level level);

}  // namespace tidewave::ingest
