#include "origin/consensus/committed_log.h"

#include <algorithm>
#include <cassert>

#include "base/codec.h"
#include "timeline/spoken.h"

namespace tidewave::origin {
namespace {

constexpr std::uint64_t kMostNeeded = 64 << 20;
// One of this size is read and stored before contact lapses.
constexpr std::uint64_t kQuickSnapshot = 4 << 20;

// Each step makes another copy of a ledger that can have hundreds of megabytes, so the last is freed first.
Result<Checkpoint> last_checkpoint(std::string_view journal, const JournalHeader& header) {
  auto content = decode_journal(journal, header);
  CommittedLog log(0);
  if (!content || !content->whole || log.load(*content) != CommittedLog::Loaded::kAll)
    return fail("the journal does not replay");
  const HardState hard_state = std::exchange(*content, {}).hard_state;
  return log.checkpoint(hard_state);
}

}  // namespace

Result<LogEntry> CommittedLog::append(const Bytes& entry) {
  auto decoded = codec::decode<LogEntry>(entry.view());
  if (!decoded) return decoded;
  if (decoded->seats && decoded->seats->aside >= kOrigins) return fail("it sets an unknown origin aside");
  if (decoded->patch) {
    auto patched = decoded->patch->apply_to(ledger_, snapshot().view());
    if (!patched) return fail(patched.error());
    ledger_ = std::move(patched->ledger);
    as_read_ = patched->snapshot;
  } else {
    if (const auto applied = ledger_.apply(decoded->record); !applied) return fail(applied.error());
    as_read_ = {};
  }
  term_history_.add(position(), decoded->leader);
  if (decoded->seats) seats_ = decoded->seats;
  history_.push_back({entry, state().clock()});
  history_size_ += entry.size();
  while (history_.size() > 1 && !keeps_oldest()) {
    history_size_ -= history_.front().entry.size();
    history_.pop_front();
  }
  return decoded;
}

bool CommittedLog::append_accepted(const HardState& hard_state) {
  const Position before = position();
  for (const Bytes& entry : hard_state.accepted_after(before)) {
    if (!append(entry)) break;
  }
  return position() > before;
}

// An origin is silent while it reads or stores a large snapshot. If the entries of that time were dropped, it
// would need the next, for ever. So they stay for as long as they are less to copy than a snapshot.
bool CommittedLog::keeps_oldest() const {
  const Position before = position() - history_.size();
  if (before >= needs_.anywhere && needs_.snapshot_size > kQuickSnapshot &&
      history_size_ <= needs_.snapshot_size)
    return true;
  if (state().clock() - history_.front().clock > kOldestHistory) return false;
  return history_size_ <= history_limit_ || (before >= needs_.in_contact && history_size_ <= kMostNeeded);
}

Result<CommittedLog::Loaded> CommittedLog::load(const JournalContent& journal) {
  if (journal.seats && journal.seats->aside >= kOrigins) return fail("it sets an unknown origin aside");
  // It may have been chosen, though this origin had yet to note that.
  if (const auto spoken = check_level_of(journal.hard_state.proposal.view()); !spoken)
    return fail(spoken.error());
  auto ledger = ingest::Ledger::from_snapshot(journal.snapshot.view());
  if (!ledger) return fail(ledger.error());
  ledger_ = std::move(*ledger);
  as_read_ = journal.snapshot;
  term_history_ = journal.term_history;
  seats_ = journal.seats;
  history_.clear();
  history_size_ = 0;
  for (const Bytes& entry : journal.committed) {
    if (append(entry)) continue;
    if (const auto spoken = check_level_of(entry.view()); !spoken) return fail(spoken.error());
    return is_out_of_place(entry) ? Loaded::kUpToOneOutOfPlace : Loaded::kUpToOneUnreadable;
  }
  return Loaded::kAll;
}

bool CommittedLog::is_out_of_place(const Bytes& entry) const {
  const auto logged = codec::decode<LogEntry>(entry.view());
  if (logged && logged->patch) return logged->patch->previous != state().chain();
  const auto decoded =
      logged.and_then([](const LogEntry& read) { return timeline::decode_entry(read.record.entry); });
  return decoded && decoded->position != 0 && decoded->previous != state().chain();
}

std::vector<Bytes> CommittedLog::entries_after(Position position, std::size_t budget) const {
  assert(has_entries_after(position));
  std::vector<Bytes> entries;
  for (std::size_t size = 0; position < this->position() && size < budget; ++position) {
    entries.push_back(history_[history_.size() - (this->position() - position)].entry);
    size += entries.back().size();
  }
  return entries;
}

Result<Bytes> compacted(std::string_view journal, const JournalHeader& header) {
  return last_checkpoint(journal, header).map([&](const Checkpoint& checkpoint) {
    return Bytes(encode_journal(header, checkpoint));
  });
}

bool may_change_seats(std::string_view entry) {
  const auto decoded = codec::decode<LogEntry>(entry);
  return !decoded || decoded->seats;
}

Result<> check_level_of(std::string_view entry) {
  const auto decoded = codec::decode<LogEntry>(entry).and_then(
      [](const LogEntry& read) { return timeline::decode_entry(read.record.entry); });
  return decoded && decoded->level ? timeline::check_level(*decoded->level) : Result<>();
}

Result<Digest> chain_after(std::string_view entry) {
  return codec::decode<LogEntry>(entry).map(
      [](const LogEntry& read) { return read.patch ? read.patch->chain : Digest::of(read.record.entry); });
}

}  // namespace tidewave::origin
