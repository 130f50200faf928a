#include "origin/committed_log.h"

#include <cassert>

#include "base/codec.h"

namespace tidewave::origin {

Result<LogEntry> CommittedLog::append(const Bytes& entry) {
  auto decoded = codec::decode<LogEntry>(entry.view());
  if (!decoded) return decoded;
  if (const auto applied = ledger_.apply(decoded->record); !applied) return fail(applied.error());
  history_.push_back(entry);
  history_size_ += entry.size();
  while (history_size_ > history_limit_ && history_.size() > 1) {
    history_size_ -= history_.front().size();
    history_.pop_front();
  }
  return decoded;
}

Result<> CommittedLog::install(std::string_view snapshot) {
  auto ledger = ingest::Ledger::from_snapshot(snapshot);
  if (!ledger) return fail(ledger.error());
  if (ledger->state().position() < position()) return fail("the snapshot is behind this origin");
  ledger_ = std::move(*ledger);
  history_.clear();
  history_size_ = 0;
  return {};
}

std::vector<Bytes> CommittedLog::entries_after(Position position, std::size_t budget) const {
  assert(has_entries_after(position));
  std::vector<Bytes> entries;
  for (std::size_t size = 0; position < this->position() && size < budget; ++position) {
    entries.push_back(history_[history_.size() - (this->position() - position)]);
    size += entries.back().size();
  }
  return entries;
}

Result<Digest> chain_after(std::string_view entry) {
  return codec::decode<LogEntry>(entry).map(
      [](const LogEntry& read) { return Digest::of(read.record.entry); });
}

}  // namespace tidewave::origin
