// When the operator gave each rule on who may watch. Only a restore reads these dates, to tell which rules of
// another history are later than its backup.
#pragma once

#include "ingest/ledger/notes.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// Keys of Tables::rule_dates. Revocations are too many for a date each.
constexpr const char* kRevocationsRule = "revocations";
std::string blackout_rule(const std::string& channel);
// A removal has a date too, as it can make a channel paid.
std::string setting_rule(const std::string& channel, const std::string& setting);
constexpr const char* kSettingRules = "setting ";
// The channel's name follows. This date outlasts `allow` and the channel's other notes.
constexpr const char* kTakeDownRule = "take-down ";
// A leader's stretch of a history that was given up, all of whose rules this one has taken over.
std::string term_rule(std::uint64_t leader);
// The last position of such a history at which an entry was chosen to follow one of that leader's.
std::string chosen_after_rule(std::uint64_t leader);
// The entries that name this leader were written by a restore, and not chosen.
std::string restore_rule(std::uint64_t author);
constexpr const char* kTermRules = "term ";  // All three begin with it.

// For a fact that has been carried out. Does nothing unless it is such a rule.
void date_rule(NoteEdits& edits, const IngestRequest& fact, WallTime now);

}  // namespace tidewave::ingest
