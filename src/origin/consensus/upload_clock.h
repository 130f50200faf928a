// The clock by which the origins date uploads. Unlike the stream clock it runs on through their outages, so
// the time between two uploads is the time that passed for their packager.
//
// Each origin counts on its own monotonic clock, and takes over a peer's higher count. One that has just
// started, or has long been alone, counts by its wall clock, unless a peer that has not disproves that. If
// there is no such peer, a wall clock that is wrong is outvoted. Does no I/O and reads no clock.
#pragma once

#include <deque>
#include <optional>

#include "base/tags.h"
#include "ingest/ledger/ledger.h"

namespace tidewave::origin {

class UploadClock {
 public:
  struct Reading {
    ingest::UploadTime time{};
    WallTime wall_time{};
    bool is_sure = false;

    TIDEWAVE_TAGS(Reading, (1, time), (2, wall_time), (3, is_sure));
  };

  // `ledger` must outlive this.
  UploadClock(const ingest::Ledger& ledger, ingest::OriginIndex self, Instant now, WallTime wall_time);

  Reading read(Instant now, WallTime wall_time) const { return {count(now), wall_time, is_sure(now)}; }
  // The peer took the reading no more than `age` ago.
  void hear(ingest::OriginIndex peer, const Reading& reading, Duration age, Instant now, WallTime wall_time);
  // Call whenever a peer is heard with which this origin could commit.
  void in_touch(Instant now);

  // What the clock showed at a past instant. None until this origin has been in touch since about then.
  std::optional<ingest::UploadTime> at(Instant instant) const;
  // For the entry that is made now, at `clock` on the stream clock.
  ingest::ClockNote note(timeline::StreamClock clock, Instant now, WallTime wall_time) const {
    return note_after(ledger_.clocks(), clock, now, wall_time);
  }
  // The same, if the entry before it has the note `last`.
  ingest::ClockNote note_after(const ingest::ClockNote& last, timeline::StreamClock clock, Instant now,
                               WallTime wall_time) const;

 private:
  struct Past {
    Instant at;
    ingest::UploadTime time{};
  };

  // Between which instants the count was zero, by what peers have said.
  struct Bounds {
    Instant earliest;
    Instant latest;
    Instant since;  // When the first of them was heard.

    bool allow(Instant zero) const { return earliest <= zero && zero <= latest; }
  };

  std::optional<Instant> zero_by_wall(Instant now, WallTime wall_time) const;
  bool awaits_better(Instant now) const;
  ingest::UploadTime count(Instant now) const;
  bool is_sure(Instant now) const;
  void settle_guesses();

  const ingest::Ledger& ledger_;
  const ingest::OriginIndex self_;
  Instant zero_;
  std::deque<Past> history_;  // Of the moments when it was in touch.
  std::array<std::optional<Duration>, ingest::kOrigins> wall_offsets_;
  // While it is unsure: the zeros of peers that are too, and what those that are not have said.
  std::array<std::optional<Instant>, ingest::kOrigins> guesses_;
  std::optional<Bounds> told_;
};

}  // namespace tidewave::origin
