// Frozen: reads and replays a journal of storage version 1 or 2, whose frames are alike.
#pragma once

#include "base/bytes.h"
#include "migration/v2/notes.h"

namespace tidewave::migration::v2 {

struct Ballot {
  std::uint64_t round = 0;
  std::uint64_t owner = 0;
};

struct Vote {
  Ballot promised;
  Ballot accepted_in;
  Position accepted = 0;
};

struct HardState {
  Vote vote;
  Bytes proposal;
  std::array<std::uint64_t, notes::kOrigins> generations{};
};

struct Term {
  Position from = 0;
  std::uint64_t author = 0;
};

// What the origins replicated, at one position.
struct Ledger {
  State state;
  notes::Tables<Table> tables;
  notes::FirstTables<Table> first_tables;  // Until a later release replaced them.
  notes::ClockNote clocks;
  std::vector<Term> terms;

  // Applies an encoded entry of the log. A failure leaves the ledger unusable.
  Result<> apply(std::string_view log_entry);
  // In the form of 0.2.0, whichever release wrote them.
  notes::Tables<Table> current_notes() const;
};

struct Journal {
  std::optional<Ledger> committed;  // None: the checkpoint is damaged.
  HardState hard_state;
  bool is_whole = false;  // False: it is damaged, so votes may be missing.
};

// `frames` are those after the header. Fails if an undamaged one cannot be decoded or applied.
Result<Journal> read_journal(std::string_view frames);

}  // namespace tidewave::migration::v2
