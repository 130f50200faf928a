// What the origins decide: the entries of the one timeline that all channels share.
//
// These structs are stored and sent. Text in them is public, and fit to stand in a playlist: ingest has
// removed hosts and passwords.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/digest.h"
#include "base/fleet.h"
#include "base/tags.h"
#include "base/time.h"
#include "media/stream.h"
#include "timeline/decoding.h"
#include "timeline/marker.h"
#include "timeline/master.h"
#include "timeline/object.h"

namespace tidewave::timeline {

// An entry's place in the timeline. The first is 1, and 0 is the empty timeline.
using Position = std::uint64_t;
// One broadcast on a channel, named by the position of the entry that opened it.
using EventId = std::uint64_t;
using HistoryId = std::uint32_t;
// A media sequence number. In tracks of one Placement::family, equal numbers cover the same media time.
using Number = std::uint64_t;
// The time that proposers have seen pass since the cluster formed. It never runs faster than real time.
using StreamClock = Duration;

inline constexpr std::size_t kMaxTracks = 64;
inline constexpr Duration kLongestTarget = 60s;  // Of EXT-X-TARGETDURATION.

// Fixed for an event's life, but that the target duration may rise once. All events of a channel have the
// same delta.
struct Policy {
  Duration delta = 300ms;  // The bound on a playlist's staleness.
  std::uint32_t target_duration = 2;
  Duration live_window = 30s;
  Duration rewind_window = 600s;  // Zero: there is no rewind playlist.
  Duration retention = 600s;      // The least time for which a segment stays after it was published.
  Duration hold_back{};  // How far behind live players should stay. Never less than three target durations.
  std::uint32_t format = kFirstFormat;
  bool awaits_release = false;  // As release.h says. Only from format 4.

  // Gaps show as gaps.h says, and not as a plain EXT-X-GAP.
  bool smooths_gaps() const { return format >= 2; }
  // Listed dates and durations are rounded so that they add up, and not each alone.
  bool dates_add_up() const { return format >= 2; }
  // A ceiling also covers what the tracks list before the first master, which nobody has seen.
  bool lowers_from_start() const { return format >= 2; }
  // A lowered playlist follows its own track, and lists another's segment only as splicing.h allows.
  bool checks_splices() const { return format >= 3; }
  // Each track has its own date ranges, which the packager can renew (date_ranges.h).
  bool renews_date_ranges() const { return format >= 3; }
  // Keys and discontinuities read the same in a delta update as in the whole playlist, in every player.
  bool has_exact_deltas() const { return format >= 3; }
  // A gap that the packager declared is listed at once, with its own date and markers.
  bool keeps_declared_gaps() const { return format >= 3; }
  // Slots have a Placement.
  bool has_placements() const { return format >= 3; }
  bool may_raise_target() const { return format >= 3; }
  // Nothing is lowered from or to a slot whose time is in doubt.
  bool heeds_doubt() const { return format >= 4; }
  // Nothing is lowered to a variant that lags.
  bool heeds_lag() const { return format >= 4; }
  // A gap after a discontinuity has the date of the other tracks, and not of its own last slot.
  bool dates_gaps_by_period() const { return format >= 4; }
  // A stand-in with another init segment is a gap to players that keep their first.
  bool hides_other_inits() const { return format >= 4; }
  // A master stays true of the segments that an earlier one described (earlier_variants.h).
  bool covers_earlier_masters() const { return format >= 4; }
  // Chromium's player gets repeats for gaps, and newcomers may wait for a place to start (live_end.h).
  bool spares_players() const { return format >= 4; }
  // A short last segment is `closing` also where only an operator ends the event.
  bool awaits_operators_end() const { return format >= 4; }
  // A date range in force is the last to make room, and an ID never has two values for one attribute.
  bool guards_date_ranges() const { return format >= 4; }
  // Sessions' tokens name the timeline's history.
  bool names_history() const { return format >= 4; }

  // How much a playlist lists: never less than players need in order to start.
  Duration listed_span(bool rewind) const;
  Duration effective_hold_back() const;

  bool operator==(const Policy&) const = default;

  TIDEWAVE_TAGS(Policy, (1, delta), (2, target_duration), (3, live_window), (4, rewind_window),
                (5, retention), (6, hold_back), (7, format), (8, awaits_release));
};

// Begins a new event, whose id is this entry's position. The channel's last event, if any, must have ended.
struct OpenEvent {
  Policy policy;

  TIDEWAVE_TAGS(OpenEvent, (1, policy));
  static constexpr codec::Tag kAlternativeTag = 1;
};

// Adds the next track, which will list from `first` on. It must then keep up with the others, by stand-ins if
// need be: nothing expires past the slowest track.
struct AddTrack {
  TrackId track = 0;
  Number first = 0;

  TIDEWAVE_TAGS(AddTrack, (1, track), (2, first));
  static constexpr codec::Tag kAlternativeTag = 2;
};

// Sets or replaces what new sessions are offered. Until then the event admits nobody. Each track that it
// names must list something.
struct SetMaster {
  Master master;

  TIDEWAVE_TAGS(SetMaster, (1, master));
  static constexpr codec::Tag kAlternativeTag = 3;
};

// Where a slot stands among those of the other tracks. It counts from format 3.
struct Placement {
  // Equal for tracks that are cut at the same times. A track may change it. Different families' numbers drift
  // apart.
  std::uint32_t family = 0;
  std::uint64_t discontinuity_sequence = 0;  // Along a track it stays, or rises by one.
  // A last segment of under a second. It is listed with the end marker or with what follows it, because
  // Chromium's player takes it for a new one at each reload that ends with it, and then fails.
  bool closing = false;
  // Its number may mean another time than it does in the rest of its family. It counts from format 4.
  bool doubted = false;
  // Where it begins, on an axis that all slots of its discontinuity sequence share. Gaps and opaque bytes
  // have one too.
  Duration start{};

  bool is_level_with(const Placement& other) const {
    return family == other.family && discontinuity_sequence == other.discontinuity_sequence && !doubted &&
           !other.doubted;
  }

  TIDEWAVE_TAGS(Placement, (1, family), (2, discontinuity_sequence), (3, closing), (4, doubted), (5, start));
};

// Publishes a track's next segment.
struct AddSegment {
  TrackId track = 0;
  Number number = 0;
  Object object;
  Duration duration{};
  std::optional<WallTime> date;
  Decoding decoding;
  std::vector<Marker> markers;
  Placement placement;
  media::Timing timing;  // Unwrapped: it rises from one discontinuity to the next.

  TIDEWAVE_TAGS(AddSegment, (1, track), (2, number), (3, object), (4, duration), (5, date), (6, decoding),
                (7, markers), (8, placement), (9, timing));
  static constexpr codec::Tag kAlternativeTag = 4;
};

// Fills a track's next number when its own bytes never came.
struct AddStandIn {
  TrackId track = 0;
  Number number = 0;
  // The track whose segment of this number is listed instead. None: the entry is an EXT-X-GAP.
  std::optional<TrackId> source;
  Duration duration{};  // Of a gap.
  // The packager listed it with EXT-X-GAP, and with this date, these markers and a name of this format.
  bool declared = false;
  std::optional<WallTime> date;
  std::vector<Marker> markers;
  Format format = Format::kTs;
  Placement placement;

  TIDEWAVE_TAGS(AddStandIn, (1, track), (2, number), (3, source), (4, duration), (5, declared), (6, date),
                (7, markers), (8, format), (9, placement));
  static constexpr codec::Tag kAlternativeTag = 5;
};

// Puts a discontinuity before `number` in every track. No track may have reached that number.
struct AddDiscontinuity {
  Number number = 0;

  TIDEWAVE_TAGS(AddDiscontinuity, (1, number));
  static constexpr codec::Tag kAlternativeTag = 6;
};

struct EndEvent {
  // By track, the date ranges that came after its last segment. They count from format 3.
  std::map<TrackId, std::vector<Marker>> date_ranges;

  TIDEWAVE_TAGS(EndEvent, (1, date_ranges));
  static constexpr codec::Tag kAlternativeTag = 7;
};

// Forgets an event's numbers below `first`. Made by due_expiry().
struct Trim {
  EventId event = 0;
  Number first = 0;
  std::vector<TrackId> tracks;  // Empty: all of them.

  TIDEWAVE_TAGS(Trim, (1, event), (2, first), (3, tracks));
  static constexpr codec::Tag kAlternativeTag = 8;
};

// Forgets an event. Made by due_expiry().
struct ForgetEvent {
  EventId event = 0;

  TIDEWAVE_TAGS(ForgetEvent, (1, event));
  static constexpr codec::Tag kAlternativeTag = 9;
};

// Forgets all of a channel's events at once.
struct TakeDown {
  static constexpr codec::Tag kAlternativeTag = 10;
};

// Limits a site's playing viewers to variants of at most `bandwidth` (or else the lowest), on every channel,
// for the segments that are published from now on. One that falls also covers those that are not yet
// released. The lower of the two kinds of ceiling holds.
struct SetCeiling {
  std::string site;
  std::uint64_t bandwidth = 0;  // In bit/s. Zero lifts it.
  bool by_operator = false;

  TIDEWAVE_TAGS(SetCeiling, (1, site), (2, bandwidth), (3, by_operator));
  static constexpr codec::Tag kAlternativeTag = 11;
};

// Lets playlists list the slots that entries up to `through` added, on every channel.
struct Release {
  Position through = 0;
  std::map<std::string, Position, std::less<>> held;  // By site: a lower position for its playlists.

  TIDEWAVE_TAGS(Release, (1, through), (2, held));
  static constexpr codec::Tag kAlternativeTag = 12;
};

struct Change {
  // Changes apply to this channel's newest event, unless they name another. The last two have no channel.
  std::string channel;
  std::variant<OpenEvent, AddTrack, SetMaster, AddSegment, AddStandIn, AddDiscontinuity, EndEvent, Trim,
               ForgetEvent, TakeDown, SetCeiling, Release>
      what;

  TIDEWAVE_TAGS(Change, (1, channel), (2, what));
};

struct Entry {
  Position position = 0;
  Digest previous;  // SHA-256 of the previous entry as encoded. All zero before the first.
  StreamClock clock{};
  WallTime wall_time{};         // The proposer's. For dashboards only.
  std::vector<Change> changes;  // May be empty.
  bool names_history = false;   // Its checksum gives State::history().

  TIDEWAVE_TAGS(Entry, (1, position), (2, previous), (3, clock), (4, wall_time), (5, changes),
                (6, names_history));
};

}  // namespace tidewave::timeline
