// The ledger, and the latest of the entries that made it, for the journal and for peers that are behind.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "ingest/ledger.h"
#include "origin/messages.h"

namespace tidewave::origin {

class CommittedLog {
 public:
  // `history_size` is in bytes.
  explicit CommittedLog(std::uint64_t history_size) : history_limit_(history_size) {}

  const ingest::Ledger& ledger() const { return ledger_; }
  const timeline::State& state() const { return ledger_.state(); }
  Position position() const { return state().position(); }

  // Applies an encoded LogEntry. Changes nothing if it fails.
  Result<LogEntry> append(const Bytes& entry);
  // Jumps ahead. Fails for a snapshot that is behind.
  Result<> install(std::string_view snapshot);

  bool has_entries_after(Position position) const { return position + history_.size() >= this->position(); }
  // Stops once they hold `budget` bytes.
  std::vector<Bytes> entries_after(Position position, std::size_t budget) const;

 private:
  ingest::Ledger ledger_;
  std::deque<Bytes> history_;
  std::uint64_t history_size_ = 0;
  std::uint64_t history_limit_;
};

// What State::chain() will be after an encoded LogEntry.
Result<Digest> chain_after(std::string_view entry);

}  // namespace tidewave::origin
