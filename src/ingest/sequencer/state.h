// What the sequencer stores for one channel. Where each track stands is not here: its newest slot says that.
//
// A *feed* is one media playlist of one run, and a *track* is a rendition as viewers get it. Both go by the
// playlist's path. A *period* is the time between two discontinuities. *Run time* is one axis for all of a
// run's feeds, which goes on across its discontinuities.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/tags.h"
#include "ingest/sequencer/input.h"
#include "timeline/air_time.h"

namespace tidewave::ingest::sequencer {

using timeline::StreamClock;

inline constexpr StreamClock kLongAgo = StreamClock::min() / 4;
inline constexpr StreamClock kNever = StreamClock::max() / 4;

// One segment on each of the clocks that a run's feeds may share.
struct SegmentTimes {
  Sequence sequence = 0;
  Duration start{};  // In run time.
  Duration duration{};
  std::optional<Duration> timestamp;
  std::optional<WallTime> date;
  StreamClock made{};                        // As in Pending.
  std::uint64_t discontinuity_sequence = 0;  // As in PlaylistEntry.
  StreamClock spooled = kNever;              // As in Pending.
  std::optional<SenderTime> sender;          // Likewise.
  Duration after_hole{};                     // As in PlaylistEntry.

  Duration middle() const { return start + duration / 2; }
  Duration end() const { return start + duration; }
  bool operator==(const SegmentTimes&) const = default;

  TIDEWAVE_TAGS(SegmentTimes, (1, sequence), (2, start), (3, duration), (4, timestamp), (5, date), (6, made),
                (7, discontinuity_sequence), (8, spooled), (9, sender), (10, after_hole));
};

// An entry that is neither listed nor passed.
struct Pending {
  PlaylistEntry entry;
  std::shared_ptr<const Segment> segment;  // Null: its files have not come.
  std::optional<Duration> start;           // In run time. None: not known yet.
  StreamClock made{};                      // When its playlist came, less the media listed after it.
  StreamClock since{};                     // When its files came, or else its playlist.
  bool last = false;                       // Before an end marker.
  StreamClock spooled = kNever;            // As `made`, by when its sender had the playlist.
  std::optional<SenderTime> sender;        // The same on the upload clock.
  bool follows_hole = false;  // Its discontinuity is for a step in the timestamps, and not the packager's.
  bool hands_on_tag = false;  // Its discontinuity stands before the next entry, as in renditions with parts.

  bool is_whole() const { return segment || entry.gap; }
  bool is_ready() const { return start && is_whole(); }
  bool operator==(const Pending&) const = default;

  TIDEWAVE_TAGS(Pending, (1, entry), (2, segment), (3, start), (4, made), (5, since), (6, last),
                (10, spooled), (11, sender), (12, follows_hole), (13, hands_on_tag));
};

struct InputPlaylist {
  std::map<Sequence, Pending> pending;
  std::optional<SegmentTimes> done;  // The newest entry that has left `pending`.
  bool is_done_placed = false;       // Its run time was known by then.
  std::map<Sequence, Fate> fates;    // Of the entries up to `done`: each holds until the next.
  StreamClock fed{};                 // When it last listed a new entry.
  StreamClock supplied = kLongAgo;   // When an entry last became whole.
  Duration usual{};                  // The longest segment of its playlist.
  Duration target{};                 // How long its next segment may take before its source counts as late.
  Duration promised{};  // How long its track waits for that. Viewers may have been told less than its
                        // playlist says.
  std::optional<StreamClock> ended;  // When its end marker came.
  std::optional<media::Kind> kind;   // Of the first stream in its last readable segment.
  bool doubted = false;              // Its run time rests on numbers or arrivals, and they disagree.
  bool is_shifted = false;   // Only an edit list, which many players ignore, puts it on the run's clock.
  bool own_numbers = false;  // As in Listing.
  bool begins_run = false;   // Likewise.
  bool owes_discontinuity = false;          // The entry that had it was passed.
  std::vector<timeline::Marker> carried;    // For its next slot.
  std::set<std::uint64_t> date_ranges;      // Checksums of those that it has taken.
  std::map<Sequence, Duration> overstated;  // By how much its playlist misstates these entries' lengths.
  std::pair<Sequence, Duration>
      foretold;         // The last entry that showed a hole, and the step that should follow.
  Duration unlisted{};  // By how much the lengths that it has listed fall short of its timestamps.
  // As in its Role, if the next run's master has replaced the one that gave it that, as at a fixed URL.
  std::string ladder;
  std::uint64_t bandwidth = 0;
  std::optional<Sequence> unheard;  // An entry whose parts were listed and closed before any playlist had it.
  std::optional<Outlook> outlook;   // Since its last new entry. None below level 3.

  bool operator==(const InputPlaylist&) const = default;

  TIDEWAVE_TAGS(InputPlaylist, (1, pending), (2, done), (3, is_done_placed), (4, fates), (5, fed),
                (6, supplied), (7, usual), (8, target), (9, promised), (10, ended), (11, kind), (12, doubted),
                (13, owes_discontinuity), (14, carried), (15, date_ranges), (16, is_shifted),
                (17, own_numbers), (18, begins_run), (20, overstated), (21, unlisted), (22, foretold),
                (30, ladder), (31, bandwidth), (32, unheard), (40, outlook));
};

struct Run {
  enum class Bar : std::uint8_t {
    kNone,
    kNoNewEvent,  // Another run's end marker ended its event.
    kOffAir,      // An operator did.
  };

  RunStart start;
  Rules rules;
  StreamClock heard{};                  // When it began.
  std::optional<SegmentTimes> first;    // The entry from which its run time counts.
  std::optional<Duration> edit_offset;  // Of its first segment that had timestamps.
  std::uint64_t turn = 0;               // Rises each time that a run goes on air. Zero: never.
  Bar bar = Bar::kNone;
  std::optional<Duration> ended_at;  // In run time, if an event ended while it was on air.
  StreamClock steady_since{};        // Its variants have not been overdue since then,
  Duration was_overdue{};            // and were overdue by so much until then.
  bool sender_has_more = false;      // As in the last Listing that had a new entry.
  StreamClock caught_up = kLongAgo;  // When it last sent part of a backlog while it stood by.
  bool is_held_back = false;         // It is sending a backlog that began before the last event ended.
  StreamClock uploaded = kLongAgo;   // When its last file came, if another source had sent an end marker.

  bool operator==(const Run&) const = default;

  TIDEWAVE_TAGS(Run, (1, start), (2, rules), (3, heard), (4, first), (5, turn), (6, bar), (7, steady_since),
                (8, was_overdue), (9, edit_offset), (10, ended_at), (11, sender_has_more), (12, caught_up),
                (13, is_held_back), (14, uploaded));
};

struct Period {
  enum class Cause : std::uint8_t {
    kStart,     // Of a run.
    kTakeover,  // By a run that was standing by.
    kTag,       // The packager's discontinuity, or a step in its timestamps.
    kOutage,    // No rendition has the time before it.
  };

  std::uint64_t id = 0;  // Its discontinuity sequence number.
  RunId run = 0;
  Cause cause = Cause::kStart;
  Duration start{};             // In run time.
  std::optional<Duration> end;  // None: it is the last.
  StreamClock opened{};
  std::uint64_t packagers_sequence = 0;  // PlaylistEntry::discontinuity_sequence of the tag that began it.
  std::optional<Duration> resumes_at;    // The timestamp after the hole that began it, if one did.

  bool operator==(const Period&) const = default;

  TIDEWAVE_TAGS(Period, (1, id), (2, run), (3, cause), (4, start), (5, end), (6, opened),
                (7, packagers_sequence), (20, resumes_at));
};

// One of the live event's tracks.
struct Track {
  timeline::TrackId id = 0;
  Duration shortfall{};  // How much less it has listed than the periods before its own have lasted.
  // As in the Role that it had in the last run to leave the air with one for it.
  std::string ladder;
  std::uint64_t bandwidth = 0;

  bool operator==(const Track&) const = default;

  TIDEWAVE_TAGS(Track, (1, id), (2, shortfall), (3, ladder), (4, bandwidth));
};

// The newest master under one label.
struct Master {
  Label label;
  std::shared_ptr<const MasterPlaylist> playlist;
  std::shared_ptr<const MasterPlaylist> next;  // It counts from the next segment under this label.
  StreamClock came{};
  StreamClock resized{};    // Since when it has had so many renditions.
  bool is_vouched = false;  // It came the way that the run's playlists do.

  bool operator==(const Master&) const = default;

  TIDEWAVE_TAGS(Master, (1, label), (2, playlist), (3, next), (4, came), (5, resized), (6, is_vouched));
};

// What is on air. It changes only with a period, a track or an order.
struct Program {
  std::vector<Period> periods;  // The live event's, from the oldest that a track is in.
  std::map<std::string, Track, std::less<>> tracks;
  RunId air = 0;  // It stays when its event has ended.
  std::string air_source;
  std::optional<std::string> wanted;  // The source that an operator has asked for, until it falls silent.
  StreamClock opened = kLongAgo;      // When the event began.
  StreamClock resumed = kLongAgo;  // When a file last came that may be the next run's, after an end marker.
  std::optional<std::string> offered;  // The key of the packager's master that sessions get.
  bool master_stale = false;
  std::uint32_t last_family = 0;

  bool operator==(const Program&) const = default;

  TIDEWAVE_TAGS(Program, (1, periods), (2, tracks), (3, air), (4, air_source), (5, wanted), (6, opened),
                (7, resumed), (8, offered), (9, master_stale), (10, last_family));
};

using Feeds = std::map<std::string, InputPlaylist, std::less<>>;

struct State {
  Program program;
  timeline::AirClock air_clock;
  std::map<RunId, Run> runs;
  std::map<RunId, Feeds> feeds;                        // Has every run.
  std::map<std::string, Master, std::less<>> masters;  // By the label's text.
};

}  // namespace tidewave::ingest::sequencer
