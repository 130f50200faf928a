// The ledger, and the latest of the entries that made it, for the journal and for peers that are behind.
#pragma once

#include <deque>
#include <limits>

#include "ingest/ledger/ledger.h"
#include "origin/consensus/messages.h"
#include "origin/storage/journal_format.h"

namespace tidewave::origin {

class CommittedLog {
 public:
  // An origin that is further behind copies a snapshot. So a quiet stream's history stops growing too.
  static constexpr Duration kOldestHistory = 5min;

  // `history_limit` is in bytes.
  explicit CommittedLog(std::uint64_t history_limit) : history_limit_(history_limit) {}

  const ingest::Ledger& ledger() const { return ledger_; }
  const timeline::State& state() const { return ledger_.state(); }
  const TermHistory& term_history() const { return term_history_; }
  Seats seats() const { return seats_.value_or(Seats{}); }
  std::uint64_t history_limit() const { return history_limit_; }
  Position position() const { return state().position(); }

  // Applies an encoded LogEntry. Changes nothing if it fails.
  Result<LogEntry> append(const Bytes& entry);
  // Applies the entries that an origin with this log has only accepted, as far as they fit. False if none
  // does.
  bool append_accepted(const HardState& hard_state);
  // Replaces the ledger with a journal's, as far as its entries apply. Fails, and changes nothing, if its
  // snapshot cannot be read.
  enum class Loaded { kAll, kUpToOneOutOfPlace, kUpToOneUnreadable };
  Result<Loaded> load(const JournalContent& journal);
  Checkpoint checkpoint(const HardState& hard_state) const {
    return {snapshot(), hard_state, term_history_, seats_};
  }

  // What others still lack. The history keeps that beyond its limits, within reason.
  struct Needs {
    Position in_contact = std::numeric_limits<Position>::max();  // The lowest of those in contact.
    Position anywhere = std::numeric_limits<Position>::max();
    std::uint64_t snapshot_size = 0;  // What they would have to copy instead.
  };
  void keep(const Needs& needs) { needs_ = needs; }
  bool has_entries_after(Position position) const { return position + history_.size() >= this->position(); }
  // Stops once they hold `budget` bytes.
  std::vector<Bytes> entries_after(Position position, std::size_t budget) const;

 private:
  struct Past {
    Bytes entry;
    timeline::StreamClock clock{};
  };

  bool keeps_oldest() const;
  Bytes snapshot() const { return as_read_.empty() ? Bytes(ledger_.snapshot()) : as_read_; }
  bool is_out_of_place(const Bytes& entry) const;

  ingest::Ledger ledger_;
  Bytes as_read_;  // Its snapshot, until it changes. A patch needs these bytes, and releases encode
                   // differently.
  TermHistory term_history_;
  std::optional<Seats> seats_;
  std::deque<Past> history_;
  std::uint64_t history_size_ = 0;
  std::uint64_t history_limit_;
  Needs needs_;
};

// The same journal with its updates folded into its checkpoint. Takes long, and is safe on any thread.
Result<Bytes> compacted(std::string_view journal, const JournalHeader& header);

// What State::chain() will be after an encoded LogEntry.
Result<Digest> chain_after(std::string_view entry);
// Whether an encoded LogEntry changes the seats, or cannot be read.
bool may_change_seats(std::string_view entry);
// Fails if an encoded LogEntry raises the level above this program's.
Result<> check_level_of(std::string_view entry);

}  // namespace tidewave::origin
