#include "origin/storage/backup.h"

#include <map>

#include "base/codec.h"
#include "ingest/ledger/decide.h"
#include "ingest/ledger/rule_dates.h"
#include "origin/storage/later_rules.h"

namespace tidewave::origin {
namespace {

// All three origins start from a restore, so none stays set aside.
Result<> append_record(CommittedLog& log, ingest::Record record, Incarnation author) {
  LogEntry entry{.record = std::move(record), .leader = author};
  if (log.seats().aside) entry.seats = Seats{.since = log.position() + 1};
  return log.append(Bytes(codec::encode(entry))).map([](const LogEntry& /*appended*/) {});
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

// Zero if the log has no such rule.
Position last_under(const CommittedLog& log, const std::string& rule) {
  const ingest::RuleDate* date = ingest::find_note(log.ledger().notes().tables().rule_dates, rule);
  return date == nullptr ? 0 : date->last;
}

// Also if an earlier restore gave it the rules of a history that went on from there.
bool has_rules_of(const CommittedLog& log, const CommittedLog& earlier) {
  return goes_on_from(log, earlier) ||
         last_under(log, ingest::term_rule(earlier.term_history().at(earlier.position()))) >=
             earlier.position();
}

// By leader, the last position at which the origins chose an entry to follow one of that leader's.
std::map<Incarnation, Position> chosen_after_leaders(const CommittedLog& log) {
  std::map<Incarnation, Position> chosen;
  const auto& terms = log.term_history().terms;
  for (std::size_t nth = 0; nth < terms.size(); ++nth) {
    Position last = log.position();
    if (nth + 1 < terms.size()) {
      const TermHistory::Term& next = terms[nth + 1];
      last = last_under(log, ingest::restore_rule(next.leader)) == 0 ? next.from : next.from - 1;
    }
    if (terms[nth].leader != 0) chosen[terms[nth].leader] = last;
  }
  return chosen;
}

// Whether `witness` shows that the origins chose another entry in place of the vote, so that nobody was told
// it had taken effect.
bool was_outvoted(const CommittedLog& with_vote, const CommittedLog& witness) {
  const Incarnation leader = with_vote.term_history().at(with_vote.position() - 1);
  const Position chosen =
      std::max(chosen_after_leaders(witness)[leader], last_under(witness, ingest::chosen_after_rule(leader)));
  return chosen >= with_vote.position() && !has_rules_of(witness, with_vote);
}

bool votes_for_a_rule(const VotedLog& log) {
  return log.with_vote && !changed_no_rule(log.committed.ledger(), log.with_vote->ledger());
}

// A vote would make its log look like another history than those that chose another entry. So it counts only
// if it changes a rule.
const CommittedLog& for_rules(const VotedLog& log) {
  return votes_for_a_rule(log) ? *log.with_vote : log.committed;
}

void drop_outvoted_rules(VotedLog& backup, std::vector<VotedLog>& given_up) {
  std::vector<VotedLog*> logs{&backup};
  for (VotedLog& log : given_up) logs.push_back(&log);
  for (VotedLog* log : logs) {
    const auto outvotes = [&](const VotedLog* other) {
      return was_outvoted(*log->with_vote, other->committed);
    };
    if (votes_for_a_rule(*log) && std::ranges::any_of(logs, outvotes)) log->with_vote.reset();
  }
}

void inherit_terms(ingest::NoteEdits& edits, const CommittedLog& heir, const VotedLog& voted) {
  const CommittedLog& given_up = for_rules(voted);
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
  std::map<Incarnation, Position> known = chosen_after_leaders(heir);
  for (const auto& [leader, last] : chosen_after_leaders(voted.committed)) {
    if (last > known[leader]) extend(ingest::chosen_after_rule(leader), last);
  }
  const auto& terms = given_up.term_history().terms;
  for (std::size_t nth = 0; nth < terms.size(); ++nth) {
    const Position last = nth + 1 < terms.size() ? terms[nth + 1].from - 1 : given_up.position();
    if (last > heir.position() || heir.term_history().at(last) != terms[nth].leader)
      extend(ingest::term_rule(terms[nth].leader), last);
  }
}

// Leaves out each log whose rules the backup or another has too. The latest comes first.
std::vector<VotedLog> ends_of_histories(std::vector<VotedLog> logs, const CommittedLog& backup) {
  // Of two that are the same but for a vote, the one that has committed it stays.
  std::ranges::sort(logs, std::greater(), [](const VotedLog& log) { return log.committed.position(); });
  std::vector<VotedLog> ends;
  for (VotedLog& log : logs) {
    const auto covers_it = [&](const CommittedLog& other) { return has_rules_of(other, for_rules(log)); };
    if (covers_it(backup) || std::ranges::any_of(ends, covers_it, for_rules)) continue;
    std::erase_if(ends,
                  [&](const VotedLog& other) { return has_rules_of(for_rules(log), for_rules(other)); });
    ends.push_back(std::move(log));
  }
  std::ranges::sort(ends, std::greater(), [](const VotedLog& log) { return date_of_log(for_rules(log)); });
  return ends;
}

// The upload clock moves on with a history that is kept whole, as its take-downs also cover what was sent
// after the backup.
Result<> keep_later_rules(CommittedLog& log, const VotedLog& voted, std::optional<OtherHistory> other,
                          WallTime now, Incarnation author) {
  const CommittedLog& given_up = other && other->counts_lifts ? voted.committed : for_rules(voted);
  const timeline::StreamClock clock = log.state().clock();
  LaterRules rules = later_rules(log.ledger(), given_up.ledger(), other, author + log.position());
  if (!other) inherit_terms(rules.dates, log, voted);
  const ingest::UploadTime time =
      std::max(log.ledger().upload_time(), (other ? log : given_up).ledger().upload_time());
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

}  // namespace

Result<VotedLog> log_in(std::string_view journal, const JournalHeader& header) {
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

  VotedLog voted{log, log};
  if (!voted.with_vote->append_accepted(content->hard_state)) voted.with_vote.reset();
  return voted;
}

Result<RestoredJournal> restored_journal(std::string_view backup, const JournalHeader& header, WallTime now,
                                         Incarnation author, std::vector<VotedLog> given_up) {
  auto read = log_in(backup, header);
  if (!read) return fail(read.error());
  drop_outvoted_rules(*read, given_up);
  CommittedLog log = read->with_vote.value_or(read->committed);
  RestoredJournal restored{.backup_date = date_of_log(log)};
  std::vector<VotedLog> others = ends_of_histories(std::move(given_up), log);
  const auto sequel = std::ranges::find_if(
      others,
      [&](const CommittedLog& other) {
        return has_rules_of(other, log) || has_rules_of(other, for_rules(*read));
      },
      for_rules);
  const timeline::TimelineEntry renaming{.position = log.position() + 1,
                                         .previous = log.state().chain(),
                                         .clock = log.state().clock(),
                                         .wall_time = now,
                                         .names_history = true};
  ingest::NoteEdits notes;
  notes.rule_dates[ingest::restore_rule(author)] = ingest::RuleDate{.last = renaming.position};
  Result<> written =
      append_record(log, {.entry = codec::encode(renaming), .notes = ingest::encode_notes(notes)}, author);
  const auto keep = [&](const VotedLog& voted, std::optional<OtherHistory> other) {
    if (written) written = keep_later_rules(log, voted, other, now, author);
  };
  if (sequel != others.end()) {
    keep(*sequel, std::nullopt);
    restored.rules_until = date_of_log(for_rules(*sequel));
    others.erase(sequel);
  }
  for (const VotedLog& other : others) {
    keep(other, OtherHistory{restored.backup_date});
    if (votes_for_a_rule(other)) keep(other, OtherHistory{restored.backup_date, /*counts_lifts=*/false});
  }
  if (!written) return fail(written.error());
  restored.met_other_history = !others.empty();
  restored.bytes = encode_journal(header, log.checkpoint({}));
  restored.ledger = log.ledger();
  return restored;
}

}  // namespace tidewave::origin
