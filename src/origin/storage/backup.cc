#include "origin/storage/backup.h"

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "ingest/ledger/rule_dates.h"
#include "origin/storage/later_rules.h"

namespace tidewave::origin {
namespace {

Result<> append_record(CommittedLog& log, ingest::Record record, Incarnation author) {
  return log.append(Bytes(codec::encode(LogEntry{.record = std::move(record), .leader = author})))
      .map([](const LogEntry& /*appended*/) {});
}

// Of the last entry, by the middle one of the origins' clocks. 1970 if the log does not say.
WallTime date_of_log(const CommittedLog& log) {
  std::vector<WallTime> dates;
  for (const std::optional<Duration>& offset : log.ledger().clocks().wall_offsets) {
    if (offset) dates.emplace_back(log.ledger().upload_time() - *offset);
  }
  std::ranges::sort(dates);
  return dates.empty() ? WallTime() : dates[dates.size() / 2];
}

bool goes_on_from(const CommittedLog& log, const CommittedLog& earlier) {
  const Incarnation leader = earlier.term_history().at(earlier.position());
  return earlier.position() == 0 || log.state().chain() == earlier.state().chain() ||
         (log.position() > earlier.position() && leader != 0 &&
          log.term_history().at(earlier.position()) == leader);
}

// Also if an earlier restore gave it the rules of a history that went on from there.
bool has_rules_of(const CommittedLog& log, const CommittedLog& earlier) {
  const std::string rule = ingest::term_rule(earlier.term_history().at(earlier.position()));
  const ingest::RuleDate* term = ingest::find_note(log.ledger().notes().tables().rule_dates, rule);
  return goes_on_from(log, earlier) || (term != nullptr && term->last >= earlier.position());
}

void inherit_terms(ingest::NoteEdits& edits, const CommittedLog& heir, const CommittedLog& given_up) {
  // A backup from within a term ends that term early.
  const auto extend = [&](const std::string& rule, Position last) {
    std::optional<ingest::RuleDate>& term = edits.rule_dates[rule];
    if (!term || term->last < last) term = ingest::RuleDate{.last = last};
  };
  for (const CommittedLog* log : {&heir, &given_up}) {
    for (const auto& [rule, date] : log->ledger().notes().tables().rule_dates) {
      if (rule.starts_with(ingest::kTermRules)) extend(rule, date.last);
    }
  }
  const auto& terms = given_up.term_history().terms;
  for (std::size_t nth = 0; nth < terms.size(); ++nth) {
    const Position last = nth + 1 < terms.size() ? terms[nth + 1].from - 1 : given_up.position();
    if (last > heir.position() || heir.term_history().at(last) != terms[nth].leader)
      extend(ingest::term_rule(terms[nth].leader), last);
  }
}

// Leaves out each log that is only a part of the backup or of another. The latest comes first.
std::vector<CommittedLog> ends_of_histories(std::vector<CommittedLog> logs, const CommittedLog& backup) {
  std::ranges::sort(logs, std::greater(), &CommittedLog::position);
  std::vector<CommittedLog> ends;
  for (CommittedLog& log : logs) {
    const auto contains_it = [&](const CommittedLog& other) { return goes_on_from(other, log); };
    if (!contains_it(backup) && std::ranges::none_of(ends, contains_it)) ends.push_back(std::move(log));
  }
  std::ranges::sort(ends, std::greater(), date_of_log);
  return ends;
}

// The upload clock moves on with a history that is kept whole, as its take-downs also cover what was sent
// after the backup.
Result<> keep_later_rules(CommittedLog& log, const CommittedLog& given_up, std::optional<WallTime> only_after,
                          WallTime now, Incarnation author) {
  const timeline::StreamClock clock = log.state().clock();
  LaterRules rules = later_rules(log.ledger(), given_up.ledger(), only_after, author + log.position());
  if (!only_after) inherit_terms(rules.dates, log, given_up);
  const ingest::UploadTime time =
      std::max(log.ledger().upload_time(), (only_after ? log : given_up).ledger().upload_time());
  ingest::Decision decision =
      ingest::decide(log.ledger(), rules.facts, clock, now, log.ledger().clocks().moved_on(clock, time));
  for (const ingest::IngestResult& verdict : decision.verdicts) {
    if (verdict.kind != ingest::IngestResult::Kind::kDone)
      return fail("a later rule cannot be kept ({}); use --undo-rules", verdict.message);
  }
  if (!decision.record) return {};
  return append_record(log, *std::move(decision.record), author).and_then([&] {
    return append_record(log, {log.state().next_entry(clock, now, {}), ingest::encode_notes(rules.dates)},
                         author);
  });
}

// A last vote may have been for an entry that was acknowledged. Or another was chosen, and the log then looks
// like another history with it.
struct VotedLog {
  CommittedLog whole;
  CommittedLog for_rules;  // Without the vote, unless that changes a rule.
};

Result<VotedLog> voted_log_in(std::string_view journal, const JournalHeader& header) {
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

  CommittedLog whole = log;
  // One that does not follow changes nothing.
  if (!content->hard_state.proposal.empty()) std::ignore = whole.append(content->hard_state.proposal);
  if (!changed_no_rule(log.ledger(), whole.ledger())) log = whole;
  return VotedLog{std::move(whole), std::move(log)};
}

}  // namespace

Result<CommittedLog> log_in(std::string_view journal, const JournalHeader& header) {
  return voted_log_in(journal, header).map([](VotedLog read) { return std::move(read.for_rules); });
}

Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author, std::vector<CommittedLog> given_up) {
  auto read = voted_log_in(backup, header);
  if (!read) return fail(read.error());
  CommittedLog& log = read->whole;
  RestoredJournal restored{.backup_date = date_of_log(log)};
  std::vector<CommittedLog> others = ends_of_histories(std::move(given_up), log);
  const auto sequel = std::ranges::find_if(others, [&](const CommittedLog& other) {
    return has_rules_of(other, log) || has_rules_of(other, read->for_rules);
  });
  const timeline::TimelineEntry renaming{.position = log.position() + 1,
                                         .previous = log.state().chain(),
                                         .clock = log.state().clock(),
                                         .wall_time = now,
                                         .names_history = true};
  Result<> written =
      append_record(log, {.entry = codec::encode(renaming), .notes = ingest::encode_notes({})}, author);
  const auto keep = [&](const CommittedLog& other, std::optional<WallTime> only_after) {
    if (written) written = keep_later_rules(log, other, only_after, now, author);
  };
  if (sequel != others.end()) {
    keep(*sequel, std::nullopt);
    restored.rules_until = date_of_log(*sequel);
    others.erase(sequel);
  }
  for (const CommittedLog& other : others) keep(other, restored.backup_date);
  if (!written) return fail(written.error());
  restored.met_other_history = !others.empty();
  restored.bytes = encode_journal(header, log.checkpoint({}));
  restored.ledger = log.ledger();
  return restored;
}

}  // namespace tidewave::origin
