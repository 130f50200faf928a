#include "base/codec.h"
#include "migration/compare.h"
#include "migration/convert.h"
#include "migration/migrate.h"
#include "origin/consensus/committed_log.h"

namespace tidewave::migration {
namespace {

Result<ingest::Ledger> ledger_of(const v2::Ledger& old) {
  const auto notes = old.current_notes();
  return convert(old.state, notes).map([&](const timeline::State& state) {
    return ingest::Ledger(
        state, convert_notes(notes, state),
        {.lost = old.clocks.lost, .resumed = old.clocks.resumed, .wall_offsets = old.clocks.wall_offsets});
  });
}

origin::HardState votes_of(const v2::HardState& old) {
  return {.vote = {.promised = {old.vote.promised.round, old.vote.promised.owner},
                   .accepted_in = {old.vote.accepted_in.round, old.vote.accepted_in.owner},
                   .accepted = old.vote.accepted},
          .generations = old.generations};
}

// Opens the new journal as an origin would, and commits its accepted entry.
Result<> verify(std::string_view file, const origin::JournalHeader& header, const v2::State& committed,
                const v2::State& accepted) {
  const auto content = origin::decode_journal(file, header);
  origin::CommittedLog log(0);
  return content.and_then([&](const origin::JournalContent& read) { return log.load(read); })
      .and_then([&](origin::CommittedLog::Loaded) { return compare(committed, log.state()); })
      .and_then([&]() -> Result<> {
        if (content->hard_state.proposal.empty()) return {};
        return log.append(content->hard_state.proposal).map([](const origin::LogEntry&) {});
      })
      .and_then([&] { return compare(accepted, log.state()); });
}

Result<Bytes> journal_of(v2::Journal old, origin::JournalHeader header) {
  header.version = origin::kStorageVersion;
  // So that it stays a journal whose votes do not count.
  if (!old.is_whole) header.origin.clear();
  if (!old.committed) return Bytes(origin::encode_journal(header, {}));

  v2::Ledger& replayed = *old.committed;
  const v2::State committed = replayed.state;
  const auto ledger = ledger_of(replayed);
  if (!ledger) return fail(ledger.error());
  origin::Checkpoint checkpoint{Bytes(ledger->snapshot()), votes_of(old.hard_state)};
  for (const v2::Term& term : replayed.terms)
    checkpoint.term_history.terms.push_back({term.from, term.author});

  // Another origin may have committed this entry before it stopped. So it must give just what that one
  // converts.
  if (!old.hard_state.proposal.empty() && old.hard_state.vote.accepted == committed.position + 1) {
    const auto next =
        replayed.apply(old.hard_state.proposal.view()).and_then([&] { return ledger_of(replayed); });
    const auto patch = next.and_then(
        [&](const ingest::Ledger& after) { return origin::LedgerPatch::between(*ledger, after); });
    if (!patch) return fail(patch.error());
    checkpoint.hard_state.proposal = Bytes(codec::encode(origin::LogEntry{
        .leader = replayed.terms.empty() ? 0 : replayed.terms.back().author, .patch = *patch}));
  }
  Bytes file(origin::encode_journal(header, checkpoint));
  const Result<> verified = verify(file.view(), header, committed, replayed.state);
  if (!verified) return fail("after conversion, {}", verified.error().message);
  return file;
}

// Today's format only adds to version 3, so its frames stay, with any damage that the origin will find. The
// new header keeps out the releases that would skip what has been added.
Result<Bytes> with_todays_header(std::string_view frames, origin::JournalHeader header) {
  header.version = origin::kStorageVersion;
  Bytes file(origin::encode_header(header).append(frames));
  const auto content = origin::decode_journal(file.view(), header);
  if (!content) return fail(content.error());
  if (content->snapshot.empty()) return file;
  const auto loaded = origin::CommittedLog(0).load(*content);
  if (!loaded) return fail(origin::unreadable_journal(loaded.error()));
  if (*loaded == origin::CommittedLog::Loaded::kUpToOneUnreadable)
    return fail(origin::unreadable_journal({"an entry cannot be applied"}));
  return file;
}

}  // namespace

Result<std::optional<Bytes>> migrated_journal(std::string_view file, const origin::JournalHeader& expected) {
  const auto frame = origin::take_frame(file);
  const auto header = codec::decode<origin::JournalHeader>(frame.value_or(""));
  if (!frame || !header || header->version == 0 || header->version >= origin::kStorageVersion)
    return std::nullopt;
  if (const Result<> ours = origin::check_cluster(*header, expected); !ours) return fail(ours.error());
  if (header->version == 3)
    return with_todays_header(file, *header).map([](const Bytes& journal) { return std::optional(journal); });
  const auto journal =
      v2::read_journal(file).and_then([&](v2::Journal old) { return journal_of(std::move(old), *header); });
  if (!journal) return fail(origin::unreadable_journal(journal.error()));
  return *journal;
}

}  // namespace tidewave::migration
