#include "origin/storage/backup.h"

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "origin/storage/later_rules.h"

namespace tidewave::origin {
namespace {

Result<> append_record(CommittedLog& log, ingest::Record record, Incarnation author) {
  return log.append(Bytes(codec::encode(LogEntry{.record = std::move(record), .leader = author})))
      .map([](const LogEntry& /*appended*/) {});
}

// Two histories can part only where a term ends.
Position last_shared(const CommittedLog& one, const CommittedLog& other) {
  const Position end = std::min(one.position(), other.position());
  Position shared = 0;
  const auto consider = [&](Position position) {
    const Incarnation leader = one.term_history().at(position);
    if (position <= end && leader != 0 && leader == other.term_history().at(position))
      shared = std::max(shared, position);
  };
  consider(end);
  for (const CommittedLog* log : {&one, &other}) {
    for (const TermHistory::Term& term : log->term_history().terms) consider(term.from - 1);
  }
  return shared;
}

// The upload clock moves on too, so that a further restore takes these rules for the later ones.
Result<> keep_later_rules(CommittedLog& log, const ingest::Ledger& later, std::span<const ingest::Fact> rules,
                          WallTime now, Incarnation author) {
  const timeline::StreamClock clock = log.state().clock();
  ingest::Decision decision = ingest::decide(log.ledger(), rules, clock, now,
                                             log.ledger().clocks().moved_on(clock, later.upload_time()));
  for (const ingest::Verdict& verdict : decision.verdicts) {
    if (verdict.kind != ingest::Verdict::Kind::kDone)
      return fail("a later rule cannot be kept ({}); use --undo-rules", verdict.message);
  }
  return decision.record ? append_record(log, *std::move(decision.record), author) : Result<>();
}

}  // namespace

Result<CommittedLog> log_in(std::string_view journal, const JournalHeader& header) {
  // Any origin's folder will do, so it is read as its own origin would read it.
  std::string_view frames = journal;
  JournalHeader own = codec::decode<JournalHeader>(take_frame(frames).value_or("")).value_or(header);
  own.cluster_id = header.cluster_id;
  own.version = header.version;
  const auto content = decode_journal(journal, own);
  if (!content) return fail(content.error());
  CommittedLog log(0);
  if (!content->whole || log.load(*content) != CommittedLog::Loaded::kAll)
    return fail("its journal is damaged; use another origin's backup");

  // Its last vote may have been for an entry that was acknowledged. One that does not follow changes nothing.
  if (!content->hard_state.proposal.empty()) std::ignore = log.append(content->hard_state.proposal);
  return log;
}

Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author, const CommittedLog& given_up) {
  auto log = log_in(backup, header);
  if (!log) return fail(log.error());
  const auto rules = later_rules(log->ledger(), given_up.ledger(), last_shared(*log, given_up), author);
  const timeline::Entry renaming{.position = log->position() + 1,
                                 .previous = log->state().chain(),
                                 .clock = log->state().clock(),
                                 .wall_time = now,
                                 .names_history = true};
  // Unlike positions and the stream clock, the upload clock does not go back at a restore.
  const bool has_later_rules = given_up.ledger().upload_time() > log->ledger().upload_time();
  return append_record(*log, {.entry = codec::encode(renaming), .notes = ingest::encode_notes({})}, author)
      .and_then([&] {
        return has_later_rules ? keep_later_rules(*log, given_up.ledger(), rules, now, author) : Result<>();
      })
      .map([&] {
        return RestoredJournal{encode_journal(header, log->checkpoint({})), log->ledger(), has_later_rules};
      });
}

}  // namespace tidewave::origin
