// Makes the next entry from the origins' submissions. Every origin keeps one up to date, ready to lead.
//
// It also keeps the stream clock. Between the commit of one entry and the making of a later one, that clock
// gains at most half a second on real time, so that no pause or restart can expire a segment early. It stands
// still while no two origins are in touch, so that ingest does not take their outage for a packager's
// silence.
//
// Does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <span>

#include "ingest/ledger/decide.h"
#include "origin/consensus/messages.h"

namespace tidewave::origin {

// What one origin has submitted, by rising serial. Some may have been decided already.
struct Backlog {
  std::uint8_t origin = 0;
  Incarnation incarnation = 0;
  std::span<const Submission> submissions;
};

class Proposer {
 public:
  using HasRetiredKey = std::function<bool(const ingest::IngestRequest&)>;

  // `ledger` and `upload_clock` must outlive this.
  Proposer(const ingest::Ledger& ledger, const UploadClock& upload_clock, Incarnation self, Instant now,
           ingest::WantedWindows wanted_windows, HasRetiredKey has_retired_key,
           ingest::ReleaseWith release_with)
      : ledger_(ledger),
        upload_clock_(upload_clock),
        self_(self),
        clock_set_at_(now),
        in_touch_at_(now),
        wanted_windows_(std::move(wanted_windows)),
        has_retired_key_(std::move(has_retired_key)),
        release_with_(std::move(release_with)) {}

  // How long it is until the ledger needs an entry though nothing is submitted.
  std::optional<Duration> until_deadline(Instant now) const;
  // An encoded LogEntry. None if nothing is undecided or left to restate, unless `forced`.
  std::optional<Bytes> next_entry(std::span<const Backlog> backlogs, const ingest::Delays& delays,
                                  bool forced, Instant now, WallTime wall_time);
  // The entries that were made here and are under way, if another may be decided on top of them.
  struct UnderWay {
    Bytes first;
    std::size_t count = 0;
    std::size_t bytes = 0;
    Instant last_made_at;
  };
  std::optional<UnderWay> under_way(Instant now) const;
  // As next_entry(), to follow those. None also if a fact must wait until they are committed.
  std::optional<Pipeline::Stage> next_stage(std::span<const Backlog> backlogs, const ingest::Delays& delays,
                                            Instant now, WallTime wall_time);
  // One that changes nothing but the history's name, which ends all sessions.
  Bytes renaming_entry(bool is_provisional, Instant now, WallTime wall_time);
  // One that changes nothing but the seats.
  Bytes seating_entry(const Seats& seats, Instant now, WallTime wall_time);
  // One that follows a provisional renaming, and confirms it or takes it back.
  Bytes final_name_entry(timeline::HistoryId name, Instant now, WallTime wall_time);

  // Call once the ledger has applied `entry`. Gives its notices, if it was made here.
  std::vector<ingest::Notice> committed(const LogEntry& entry, Instant now);
  // Call once the ledger has jumped to a snapshot.
  void jumped(Instant now) {
    made_.clear();
    set_clock(now, now);
    receipts_after_ = ledger_.state().position();
  }
  // If not, what an origin at that position still offers may have been decided already.
  bool has_receipts_after(Position position) const { return position >= receipts_after_; }
  // Call whenever a peer is heard with which this origin could commit.
  void in_touch(Instant now) { set_clock(now - clock_gain(now), now); }
  // How far the stream clock has run since the last entry. An origin that learned of that entry late takes
  // over a peer's count, or the clock would lose the difference when it leads.
  Duration clock_gain(Instant now) const;
  timeline::StreamClock clock(Instant now) const { return ledger_.state().clock() + clock_gain(now); }
  void hear_clock_gain(Duration gain, Instant now) {
    clock_set_at_ -= std::max(gain - clock_gain(now), Duration::zero());
  }

 private:
  Bytes without_changes(timeline::TimelineEntry naming, Instant now, WallTime wall_time);
  Bytes entry_of(ingest::Record record, Instant now, WallTime wall_time,
                 const std::optional<Seats>& seats = {});

  struct Decided {
    Incarnation incarnation = 0;
    std::uint64_t serial = 0;
  };
  using DecidedByOrigin = std::array<Decided, kOrigins>;  // Each origin's submissions are decided in order.
  struct Made {
    ingest::Record record;  // Without its notes.
    Instant at;
    std::vector<ingest::Notice> notices;

    // For the entries that are decided on top of it.
    bool may_be_followed = false;
    Bytes encoded;
    ingest::NoteEdits edits;
    DecidedByOrigin decided;
    std::optional<timeline::State> state;  // After it, once that has been needed.
  };
  // An entry that awaits the decision on its facts.
  struct Agenda {
    LogEntry entry;
    std::vector<ingest::IngestRequest> facts;
    std::vector<std::size_t> receipt_of_fact;
    DecidedByOrigin decided;
  };

  Agenda agenda_of(std::span<const Backlog> backlogs, const DecidedByOrigin& decided) const;
  Bytes decide(Agenda agenda, const ingest::Delays& delays, const ingest::Uncommitted* uncommitted,
               Instant now, WallTime wall_time);

  void set_clock(Instant at, Instant now) {
    clock_set_at_ = at;
    in_touch_at_ = now;
  }

  const ingest::Ledger& ledger_;
  const UploadClock& upload_clock_;
  Incarnation self_;
  Instant clock_set_at_;
  Instant in_touch_at_;
  ingest::WantedWindows wanted_windows_;
  HasRetiredKey has_retired_key_;
  ingest::ReleaseWith release_with_;
  Position receipts_after_ = ledger_.state().position();
  std::deque<Made> made_;  // In the order of the log.
  DecidedByOrigin decided_;
};

}  // namespace tidewave::origin
