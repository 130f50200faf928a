#include "origin/consensus/proposer.h"

#include "base/codec.h"

namespace tidewave::origin {
namespace {

// The most time between making an entry and committing it that the stream clock counts.
constexpr Duration kLongestRound = 500ms;
// How long the stream clock runs on without a word from a peer.
constexpr Duration kLongestAlone = 500ms;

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

  LogEntry entry{.leader = self_};
  std::vector<ingest::IngestRequest> facts;
  std::vector<std::size_t> receipt_of_fact;
  for (const Backlog& backlog : backlogs) {
    const Decided& decided = decided_.at(backlog.origin);
    for (const Submission& submission : backlog.submissions) {
      if (decided.incarnation == backlog.incarnation && submission.serial <= decided.serial) continue;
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
        facts.push_back(std::move(*fact));
        receipt_of_fact.push_back(entry.receipts.size() - 1);
      } else {
        receipt.verdict = {
            ingest::IngestResult::Kind::kFailed,
            "the leading origin cannot read this upload's description: run one release on all three"};
      }
    }
  }
  if (entry.receipts.empty() && !forced) return std::nullopt;

  const ingest::ClockNote clocks = upload_clock_.note(clock(now), now, wall_time);
  wall_time = clocks.agreed_wall_time(clock(now), wall_time);
  ingest::Decision decision =
      ingest::decide(ledger_, facts, clock(now), wall_time, clocks, delays, wanted_windows_);
  for (std::size_t fact = 0; fact < facts.size(); ++fact) {
    entry.receipts[receipt_of_fact[fact]].verdict = std::move(decision.verdicts[fact]);
  }
  entry.record =
      decision.record ? std::move(*decision.record) : ingest::empty_record(ledger_, clock(now), wall_time);
  entry.record.clocks = clocks;
  made_ = Made{entry.record.entry, now, std::move(decision.notices)};
  std::string encoded = codec::encode(entry);
  encoded.shrink_to_fit();  // The history keeps it, and counts only its size.
  return Bytes(std::move(encoded));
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
  made_ = Made{entry.record.entry, now};
  return Bytes(codec::encode(entry));
}

std::vector<ingest::Notice> Proposer::committed(const LogEntry& entry, Instant now) {
  for (const Receipt& receipt : entry.receipts) {
    if (receipt.origin < kOrigins) decided_[receipt.origin] = {receipt.incarnation, receipt.serial};
  }
  std::optional<Made> made = std::exchange(made_, std::nullopt);
  if (!made || made->entry != entry.record.entry) {
    set_clock(now, now);
    return {};
  }
  set_clock(std::max(made->at, now - kLongestRound), now);
  return std::move(made->notices);
}

}  // namespace tidewave::origin
