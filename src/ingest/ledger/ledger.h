// The replicated state of the origins: the public timeline, and the private notes that ingest keeps beside
// it.
//
// Origins that have applied the same records hold equal ledgers. Does no I/O and reads no clock.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/tags.h"
#include "ingest/ledger/clocks.h"
#include "ingest/ledger/notes.h"
#include "timeline/state.h"

namespace tidewave::ingest {

// One step of the origins' log.
struct Record {
  std::string entry;                // An encoded timeline::TimelineEntry, for the caches.
  std::string notes;                // The notes that change with it. They never leave the origins.
  std::optional<ClockNote> clocks;  // None: they stay as they are.

  bool operator==(const Record&) const = default;

  TIDEWAVE_TAGS(Record, (1, entry), (2, notes), (3, clocks));
};

// For Record::notes.
std::string encode_notes(const NoteEdits& edits);

class Ledger {
 public:
  using ObjectVisitor = std::function<void(const timeline::Object&)>;

  struct Snapshot {
    std::string state;
    std::string notes;
    ClockNote clocks;
    OldNames::Blocks old_names;

    TIDEWAVE_TAGS(Snapshot, (1, state), (2, notes), (3, clocks), (4, old_names));
  };

  Ledger() = default;
  Ledger(timeline::State state, NoteEdits notes, const ClockNote& clocks)
      : state_(std::move(state)), clocks_(clocks) {
    notes_.apply(std::move(notes), state_.clock());
  }

  const timeline::State& state() const { return state_; }
  const Notes& notes() const { return notes_; }
  const ClockNote& clocks() const { return clocks_; }
  UploadTime upload_time() const { return state_.clock() + clocks_.lost; }

  // Changes nothing if it fails.
  Result<> apply(const Record& record);

  // When decide() has work to do even without facts.
  std::optional<timeline::StreamClock> next_deadline() const;

  // Calls `visit`, perhaps more than once, for every object that is published or still may be. An object is
  // stored before its fact is committed, so keep a new one for a while even if it is not visited.
  void for_each_object(const ObjectVisitor& visit) const;
  // The same for one of channel_names().
  void for_each_object(const std::string& channel, const ObjectVisitor& visit) const;
  std::set<std::string> channel_names() const;

  std::string snapshot() const;
  static Result<Ledger> from_snapshot(std::string_view snapshot);

 private:
  Result<> apply_notes(std::string_view encoded, timeline::StreamClock clock);

  timeline::State state_;
  Notes notes_;
  ClockNote clocks_;
};

}  // namespace tidewave::ingest
