#include "origin/consensus/proposer.h"

#include "base/codec.h"

namespace tidewave::origin {
namespace {

// The most time between making an entry and committing it that the stream clock counts.
constexpr Duration kLongestRound = 500ms;
// How long the stream clock runs on without a word from a peer.
constexpr Duration kLongestAlone = 500ms;

// Whether it is part of the steady flow. The others change rules or settings, by which origins check facts
// once they are committed, so their entries are under way alone.
bool is_routine(const ingest::IngestRequest& fact) {
  const auto is_any_of = [&]<class... Kinds>() { return (std::holds_alternative<Kinds>(fact.what) || ...); };
  return is_any_of.operator()<ingest::Uploaded, ingest::UploadedParts, ingest::MediaPlaylist,
                              ingest::MasterPlaylist, timeline::Release, timeline::Seal>();
}

}  // namespace

Duration Proposer::clock_gain(Instant now) const {
  return std::min(now, in_touch_at_ + kLongestAlone) - clock_set_at_;
}

std::optional<Duration> Proposer::until_deadline(Instant now) const {
  const auto deadline = ledger_.next_deadline();
  return deadline ? std::optional(*deadline - clock(now)) : std::nullopt;
}

std::optional<Bytes> Proposer::next_entry(std::span<const Backlog> backlogs, const ingest::Delays& delays,
                                          bool forced, Instant now, WallTime wall_time) {
  // Nothing is decided before the origins have one state, so no event opens without a level.
  if (const timeline::State& state = ledger_.state(); state.level() == 0 && state.position() > 0)
    return entry_of(ingest::empty_record(ledger_, clock(now), wall_time), now, wall_time);

  made_.clear();
  Agenda agenda = agenda_of(backlogs, decided_);
  if (agenda.entry.receipts.empty() && !forced) return std::nullopt;
  return decide(std::move(agenda), delays, nullptr, now, wall_time);
}

std::optional<Proposer::UnderWay> Proposer::under_way(Instant now) const {
  // The stream clock would count all the time for which the first has been held up.
  if (made_.empty() || !made_.back().may_be_followed || now - made_.front().at > kLongestRound)
    return std::nullopt;
  UnderWay all{.first = made_.front().encoded, .count = made_.size(), .last_made_at = made_.back().at};
  for (const Made& made : made_) all.bytes += made.encoded.size();
  return all;
}

std::optional<Pipeline::Stage> Proposer::next_stage(std::span<const Backlog> backlogs,
                                                    const ingest::Delays& delays, Instant now,
                                                    WallTime wall_time) {
  Made& last = made_.back();
  Agenda agenda = agenda_of(backlogs, last.decided);
  if (agenda.entry.receipts.empty()) return std::nullopt;
  last.may_be_followed = false;
  if (!std::ranges::all_of(agenda.facts, is_routine)) return std::nullopt;

  ingest::Uncommitted uncommitted{ledger_.state()};
  for (Made& made : made_) {
    if (!made.state) {
      auto applied = uncommitted.state.apply(made.record.entry);
      if (!applied) return std::nullopt;
      made.state = *std::move(applied);
    }
    uncommitted.state = *made.state;
    absorb(uncommitted.edits, made.edits);
  }
  ledger_.notes().add_forgotten(uncommitted.edits, uncommitted.state.clock());
  return Pipeline::Stage{uncommitted.state.chain(),
                         decide(std::move(agenda), delays, &uncommitted, now, wall_time)};
}

Proposer::Agenda Proposer::agenda_of(std::span<const Backlog> backlogs,
                                     const DecidedByOrigin& earlier) const {
  Agenda agenda{.entry = {.leader = self_}, .decided = earlier};
  LogEntry& entry = agenda.entry;
  for (const Backlog& backlog : backlogs) {
    Decided& decided = agenda.decided.at(backlog.origin);
    for (const Submission& submission : backlog.submissions) {
      if (decided.incarnation == backlog.incarnation && submission.serial <= decided.serial) continue;
      decided = {backlog.incarnation, submission.serial};
      Receipt& receipt =
          entry.receipts.emplace_back(Receipt{backlog.origin, backlog.incarnation, submission.serial});
      if (!submission.fact) continue;
      if (auto fact = codec::decode<ingest::IngestRequest>(submission.fact->view())) {
        if (has_retired_key_(*fact)) {
          receipt.verdict = {ingest::IngestResult::Kind::kFailed,
                             "the leading origin has retired this ingest key"};
          continue;
        }
        if (const auto* file = std::get_if<ingest::Uploaded>(&fact->what))
          entry.uploaded.push_back(file->object);
        if (const auto* upload = std::get_if<ingest::UploadedParts>(&fact->what)) {
          for (const ingest::UploadedPart& part : upload->parts) entry.uploaded.push_back(part.object);
        }
        if (const auto* seal = std::get_if<timeline::Seal>(&fact->what))
          entry.uploaded.push_back(seal->page.object);
        agenda.facts.push_back(std::move(*fact));
        agenda.receipt_of_fact.push_back(entry.receipts.size() - 1);
      } else {
        receipt.verdict = {
            ingest::IngestResult::Kind::kFailed,
            "the leading origin cannot read this upload's description: run one release on all three"};
      }
    }
  }
  return agenda;
}

Bytes Proposer::decide(Agenda agenda, const ingest::Delays& delays, const ingest::Uncommitted* uncommitted,
                       Instant now, WallTime wall_time) {
  const timeline::StreamClock time =
      uncommitted ? std::max(clock(now), uncommitted->state.clock()) : clock(now);
  const ingest::ClockNote clocks = upload_clock_.note_after(
      uncommitted ? *made_.back().record.clocks : ledger_.clocks(), time, now, wall_time);
  wall_time = clocks.agreed_wall_time(time, wall_time);
  ingest::Decision decision = ingest::decide(ledger_, agenda.facts, time, wall_time, clocks, delays,
                                             wanted_windows_, uncommitted, release_with_);
  LogEntry& entry = agenda.entry;
  for (std::size_t fact = 0; fact < agenda.facts.size(); ++fact) {
    entry.receipts[agenda.receipt_of_fact[fact]].verdict = std::move(decision.verdicts[fact]);
  }
  entry.record =
      decision.record ? std::move(*decision.record) : ingest::empty_record(ledger_, time, wall_time);
  entry.record.clocks = clocks;
  std::string encoded = codec::encode(entry);
  encoded.shrink_to_fit();  // The history keeps it, and counts only its size.
  made_.push_back({.record = {.entry = std::move(entry.record.entry), .clocks = clocks},
                   .at = now,
                   .notices = std::move(decision.notices),
                   .may_be_followed = std::ranges::all_of(agenda.facts, is_routine),
                   .encoded = Bytes(std::move(encoded)),
                   .edits = std::move(decision.edits),
                   .decided = agenda.decided});
  return made_.back().encoded;
}

Bytes Proposer::renaming_entry(bool is_provisional, Instant now, WallTime wall_time) {
  return without_changes({.names_history = true, .is_provisional = is_provisional}, now, wall_time);
}

Bytes Proposer::seating_entry(const Seats& seats, Instant now, WallTime wall_time) {
  return entry_of(ingest::empty_record(ledger_, clock(now), wall_time), now, wall_time, seats);
}

Bytes Proposer::final_name_entry(timeline::HistoryId name, Instant now, WallTime wall_time) {
  return without_changes({.final_name = name}, now, wall_time);
}

Bytes Proposer::without_changes(timeline::TimelineEntry naming, Instant now, WallTime wall_time) {
  naming.position = ledger_.state().position() + 1;
  naming.previous = ledger_.state().chain();
  naming.clock = clock(now);
  naming.wall_time = wall_time;
  return entry_of({.entry = codec::encode(naming)}, now, wall_time);
}

Bytes Proposer::entry_of(ingest::Record record, Instant now, WallTime wall_time,
                         const std::optional<Seats>& seats) {
  LogEntry entry{.record = std::move(record), .leader = self_, .seats = seats};
  entry.record.clocks = upload_clock_.note(clock(now), now, wall_time);
  made_ = {Made{{entry.record.entry}, now}};
  return Bytes(codec::encode(entry));
}

std::vector<ingest::Notice> Proposer::committed(const LogEntry& entry, Instant now) {
  for (const Receipt& receipt : entry.receipts) {
    if (receipt.origin < kOrigins) decided_[receipt.origin] = {receipt.incarnation, receipt.serial};
  }
  if (made_.empty() || made_.front().record.entry != entry.record.entry) {
    made_.clear();
    set_clock(now, now);
    return {};
  }
  // What the clock loses by a slow round stays lost when the entries behind it are committed.
  const Duration lost = std::max(now - kLongestRound - made_.front().at, Duration::zero());
  for (Made& made : made_) made.at += lost;
  set_clock(made_.front().at, now);
  std::vector<ingest::Notice> notices = std::move(made_.front().notices);
  made_.pop_front();
  return notices;
}

}  // namespace tidewave::origin
