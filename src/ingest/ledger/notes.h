// What ingest remembers beside the public timeline. Replicated and stored (base/codec.h).
#pragma once

#include <boost/range/iterator_range_core.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/tags.h"
#include "ingest/ledger/old_names.h"
#include "ingest/resolve/state.h"
#include "ingest/sequencer/state.h"

namespace tidewave::ingest {

using timeline::Number;

template <class Note>
using Table = std::map<std::string, Note, std::less<>>;

struct ChannelNote {
  bool taken_down = false;
  std::array<Stamp, kOrigins> last_orders;
  UploadTime operator_ended = kLongAgo;
  RunId last_run = 0;
  StreamClock active{};            // When a packager last sent anything.
  std::optional<StreamClock> due;  // When time alone will change something.
  bool is_behind = false;          // It could not be settled within one record.
  bool is_live = false;            // It has a live event.
  bool needs_place = false;        // It gave its place in `max_channels` away, and has had no upload since.

  StreamClock counting_since{};
  std::uint32_t uploads_counted = 0;
  std::uint64_t weight_counted = 0;  // Towards kMostAdded.

  Duration retention{};                              // The live event's, or else the next one's.
  std::map<timeline::EventId, Duration> retentions;  // Raised under 0.3.0 or earlier.
  UploadTime cleared = kLongAgo;                     // By its last take-down.
  UploadTime allowed = kLongAgo;                     // After that.

  bool operator==(const ChannelNote&) const = default;

  TIDEWAVE_TAGS(ChannelNote, (1, taken_down), (2, last_orders), (3, last_run), (4, active), (5, due),
                (6, is_behind), (7, is_live), (8, needs_place), (9, counting_since), (10, uploads_counted),
                (11, weight_counted), (12, retention), (13, retentions), (14, cleared), (15, operator_ended),
                (16, allowed));
};

// The operator's last order for one channel or site, or else the revocations or the lifts of one entry.
struct OrderNote {
  std::string id;
  timeline::Position position = 0;  // Of the entry that decided it.
  StreamClock decided{};
  IngestResult::Kind verdict = IngestResult::Kind::kDone;
  std::string message;
  std::vector<timeline::RevocationKey> keys;

  bool operator==(const OrderNote&) const = default;

  TIDEWAVE_TAGS(OrderNote, (1, id), (2, position), (3, decided), (4, verdict), (5, message), (6, keys));
};

struct RuleDate {
  WallTime given{};
  std::optional<UploadTime> cleared;  // For a take-down from 0.3.0 or earlier, which has no other date.
  timeline::Position last = 0;        // For a term, or the count of a ring's notes.
  std::vector<timeline::RevocationKey> keys;  // From level 3, those that were then revoked, or lifted.

  bool operator==(const RuleDate&) const = default;

  TIDEWAVE_TAGS(RuleDate, (1, given), (2, cleared), (3, last), (4, keys));
};

// Every key but a channel's own, an order's and a rule's begins with the channel's name and a slash.
template <template <class> class Of>
struct Tables {
  Of<ChannelNote> channels;
  Of<OrderNote> orders;
  Of<NameNote> names;          // By name_key().
  Of<LabelNote> labels;        // By the label's text.
  Of<Run> runs;                // By run_key().
  Of<UploadedPlaylist> feeds;  // By feed_key().
  // The parts of sequencer::State, by an empty key and then likewise.
  Of<sequencer::Program> programs;
  Of<sequencer::Master> masters;
  Of<sequencer::Run> sequencer_runs;
  Of<sequencer::InputPlaylist> sequencer_feeds;
  Of<RuleDate> rule_dates;            // See rule_dates.h.
  Of<timeline::AirClock> air_clocks;  // Of sequencer::State too, by an empty key.

  TIDEWAVE_TAGS(Tables, (1, channels), (2, orders), (3, names), (4, labels), (5, runs), (6, feeds),
                (7, programs), (8, masters), (9, sequencer_runs), (10, sequencer_feeds), (11, rule_dates),
                (20, air_clocks));
};

// Whole notes to replace, or to remove where they have no value.
template <class Note>
using Edits = Table<std::optional<Note>>;
using NoteEdits = Tables<Edits>;

bool is_empty(const NoteEdits& edits);
void absorb(NoteEdits& edits, NoteEdits later);
// Leaves only the edits that `earlier` does not make too.
void drop_repeats(NoteEdits& edits, const NoteEdits& earlier);

class Notes {
 public:
  using Schedule = std::set<std::pair<StreamClock, std::string>>;

  Notes() = default;
  explicit Notes(OldNames old_names) : old_names_(std::move(old_names)) {}

  // Also forgets the names that are due at `clock`, and packs others.
  void apply(NoteEdits edits, StreamClock clock);
  // Adds to `edits` the removal of each name that apply() would forget with them.
  void add_forgotten(NoteEdits& edits, StreamClock clock) const;
  // The edits that make these notes from none.
  NoteEdits all() const;
  // The same, but for old_names().
  NoteEdits unpacked() const;

  // Each name is in one of these two.
  const Tables<Table>& tables() const { return tables_; }
  const OldNames& old_names() const { return old_names_; }
  const NameNote* name(std::string_view key) const;
  const NameNote* name(std::string_view channel, const Label& label, std::string_view path) const;
  const Schedule& channels_due() const { return channels_due_; }
  const Schedule& names_due() const { return names_due_; }  // Of those in tables().

 private:
  void unpack_with(std::string_view key);
  void pack_names(const std::string& channel, StreamClock clock);

  Tables<Table> tables_;
  OldNames old_names_;
  Schedule channels_due_;
  Schedule names_due_;
};

// Keys within a channel. Those of runs sort as their ids do.
std::string name_key(const Label& label, std::string_view path);
std::string run_key(RunId run);
std::string feed_key(RunId run, std::string_view path);
std::pair<RunId, std::string_view> split_feed_key(std::string_view key);

std::uint32_t short_checksum(std::string_view text);

template <class Note>
auto of_channel(const Table<Note>& table, const std::string& channel) {
  return boost::make_iterator_range(table.lower_bound(channel + '/'),
                                    table.lower_bound(channel + char{'/' + 1}));
}

template <class Map, class Key>
auto* find_note(Map& table, const Key& key) {
  const auto found = table.find(key);
  return found == table.end() ? nullptr : &found->second;
}

}  // namespace tidewave::ingest
