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
#include "base/level.h"
#include "base/tags.h"
#include "base/time.h"
#include "media/stream.h"
#include "timeline/decoding.h"
#include "timeline/marker.h"
#include "timeline/master.h"
#include "timeline/membership.h"
#include "timeline/object.h"
#include "timeline/restrictions.h"
#include "timeline/stored_settings.h"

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

// Fixed for an event's life, but that the target duration may rise once, and the rewind window may grow.
struct Policy {
  std::uint32_t target_duration = 2;
  Duration live_window = 30s;
  Duration rewind_window = 600s;  // Zero: there is no rewind playlist.
  Duration retention = 600s;      // The least time for which a segment stays after it was published.
  Duration hold_back{};  // How far behind live players should stay. Never less than three target durations.
  bool awaits_release = false;  // As release.h says.
  Duration part_target{};       // The PART-TARGET of Low-Latency HLS. Zero: the event has no parts.

  // How much a playlist lists: never less than players need in order to start.
  Duration listed_span(bool rewind) const;
  Duration effective_hold_back() const;

  bool operator==(const Policy&) const = default;

  // Earlier releases have stored tags 1 and 7.
  TIDEWAVE_TAGS(Policy, (2, target_duration), (3, live_window), (4, rewind_window), (5, retention),
                (6, hold_back), (8, awaits_release), (9, part_target));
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
  // Only in the first, before which nobody has seen a playlist: a higher one than the event began with.
  std::optional<std::uint32_t> target_duration;

  TIDEWAVE_TAGS(SetMaster, (1, master), (2, target_duration));
  static constexpr codec::Tag kAlternativeTag = 3;
};

// Where a slot stands among those of the other tracks.
struct Placement {
  // Equal for tracks that are cut at the same times. A track may change it. Different families' numbers drift
  // apart.
  std::uint32_t family = 0;
  std::uint64_t discontinuity_sequence = 0;  // Along a track it stays, or rises by one.
  // A last segment of under a second. It is listed with the end marker or with what follows it, because
  // Chromium's player takes it for a new one at each reload that ends with it, and then fails.
  bool closing = false;
  // Its number may mean another time than it does in the rest of its family.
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
  // Playlists add this to its length, for short holes in the timestamps before it. In whole milliseconds.
  Duration padding{};
  std::optional<WallTime> aired;  // See air_time.h. None in the entries of 0.4.0 and before.
  Duration behind{};              // How far its track has fallen behind real time. See live_window.h.
  // It went on after a hole in the input, and was on air again so long before the next slot.
  Duration after_hole{};

  TIDEWAVE_TAGS(AddSegment, (1, track), (2, number), (3, object), (4, duration), (5, date), (6, decoding),
                (7, markers), (8, placement), (9, timing), (10, aired), (12, padding), (13, behind),
                (14, after_hole));
  static constexpr codec::Tag kAlternativeTag = 4;
};

// One or more whole CMAF chunks of a segment. See parts.h.
struct Part {
  Object object;
  // Of the segment's bytes up to this part's end. So a segment can close at any part without being read.
  Digest running_digest;
  Duration duration{};
  bool independent = false;  // It begins with a sync sample.
  Position position = 0;     // Of the entry that added it, which sets this and the next.
  WallTime published{};

  bool operator==(const Part&) const = default;

  TIDEWAVE_TAGS(Part, (1, object), (2, running_digest), (3, duration), (4, independent), (5, position),
                (6, published));
};

// Publishes the next part of a track's next segment.
struct AddPart {
  TrackId track = 0;
  Number number = 0;
  std::uint32_t index = 0;
  Part part;
  std::optional<WallTime> date;  // The segment's. Only its first part gives it.

  TIDEWAVE_TAGS(AddPart, (1, track), (2, number), (3, index), (4, part), (5, date));
  static constexpr codec::Tag kAlternativeTag = 40;
};

// What is served for a gap in sound. Its bytes are not stored, but written anew by gap_body().
struct Silence {
  media::Timing timing;
  Digest digest;

  TIDEWAVE_TAGS(Silence, (1, timing), (2, digest));
};

// Fills a track's next number when its own bytes never came.
struct AddStandIn {
  TrackId track = 0;
  Number number = 0;
  // The track whose segment of this number is listed instead. None: the entry is a gap.
  std::optional<TrackId> source;
  Duration duration{};  // Of a gap.
  // The packager listed it with EXT-X-GAP, and with this date, these markers and a name of this format.
  bool declared = false;
  std::optional<WallTime> date;
  std::vector<Marker> markers;
  Format format = Format::kTs;
  Placement placement;
  std::optional<WallTime> aired;   // As in AddSegment.
  std::optional<Silence> silence;  // Of a gap.
  Duration padding{};              // These two are as in AddSegment.
  Duration behind{};

  TIDEWAVE_TAGS(AddStandIn, (1, track), (2, number), (3, source), (4, duration), (5, declared), (6, date),
                (7, markers), (8, format), (9, placement), (10, aired), (11, silence), (12, padding),
                (13, behind));
  static constexpr codec::Tag kAlternativeTag = 5;
};

struct EndEvent {
  // By track, the date ranges that came after its last segment.
  std::map<TrackId, std::vector<Marker>> date_ranges;

  TIDEWAVE_TAGS(EndEvent, (1, date_ranges));
  static constexpr codec::Tag kAlternativeTag = 7;
};

// Forgets an event's numbers below `first`, if it has no pages. Made by due_expiry().
struct Trim {
  EventId event = 0;
  Number first = 0;
  std::vector<TrackId> tracks;  // Empty: all of them.

  TIDEWAVE_TAGS(Trim, (1, event), (2, first), (3, tracks));
  static constexpr codec::Tag kAlternativeTag = 8;
};

// What a page holds of one track: the numbers [first, next), which may be none.
struct Extent {
  Number first = 0;
  Number next = 0;
  Duration span{};  // The sum of Slot::span().
  // No slot begins before the one or ends after the other, by Slot::time().
  WallTime earliest = WallTime::max();
  WallTime latest = WallTime::min();
  // The lowest number among the date ranges that may have left the state with these slots.
  std::optional<Number> first_ending_range;

  TIDEWAVE_TAGS(Extent, (1, first), (2, next), (3, span), (4, earliest), (5, latest),
                (6, first_ending_range));
};

// Names a page of the archive (page.h), and says enough of it to tell who needs to read it.
struct PageRef {
  Object object;
  std::uint8_t level = 0;   // Zero: a leaf, which holds slots. Any other holds PageRefs of the level below.
  std::uint64_t index = 0;  // Of its first leaf, among the event's.
  Position oldest = 0;      // No slot here, or in a later page, has a lower position.
  Position sealed = 0;      // Of the entry that added it.
  StreamClock added{};      // Of its newest slot.
  std::vector<Extent> tracks;
  // 32 bits of the checksum of each init segment and key, in order. None: they are too many to list.
  std::optional<std::vector<std::uint32_t>> shared;
  // Of a leaf: the date ranges that outlast it are only in later pages, or still in the state.
  bool omits_lasting_ranges = false;
  Duration behind{};  // The most of any of its slots.

  TIDEWAVE_TAGS(PageRef, (1, object), (2, level), (3, index), (4, oldest), (5, sealed), (6, added),
                (7, tracks), (8, shared), (9, omits_lasting_ranges), (10, behind));
};

// Replaces an event's oldest slots, or its oldest pages of one level, by a page that two origins have stored.
struct Seal {
  EventId event = 0;
  PageRef page;

  TIDEWAVE_TAGS(Seal, (1, event), (2, page));
  static constexpr codec::Tag kAlternativeTag = 30;
};

// Forgets an event's oldest pages. Made by due_expiry().
struct ForgetPages {
  EventId event = 0;
  std::uint32_t count = 0;

  TIDEWAVE_TAGS(ForgetPages, (1, event), (2, count));
  static constexpr codec::Tag kAlternativeTag = 31;
};

// Lengthens the rewind window. What has slid out of a playlist does not come back.
struct GrowWindow {
  Duration rewind_window{};

  TIDEWAVE_TAGS(GrowWindow, (1, rewind_window));
  static constexpr codec::Tag kAlternativeTag = 32;
};

// Keeps an event's segments for longer, also after its end.
struct GrowRetention {
  EventId event = 0;
  Duration retention{};

  TIDEWAVE_TAGS(GrowRetention, (1, event), (2, retention));
  static constexpr codec::Tag kAlternativeTag = 33;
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
  std::string site;  // Or isp_key(). An ISP's ceiling covers only the segments that are published later.
  std::uint64_t bandwidth = 0;  // In bit/s. Zero lifts it.
  bool by_operator = false;

  TIDEWAVE_TAGS(SetCeiling, (1, site), (2, bandwidth), (3, by_operator));
  static constexpr codec::Tag kAlternativeTag = 11;
};

// A site gets the next number when a Release first holds it, and keeps that number.
using SiteNumber = std::uint32_t;

// Releases one channel further than the others, to some sites.
struct ChannelRelease {
  std::string channel;
  Position through = 0;
  std::vector<SiteNumber> sites;  // Rising.

  TIDEWAVE_TAGS(ChannelRelease, (1, channel), (2, through), (3, sites));
};

// Lets playlists list the slots that entries up to `through` added, on every channel. Some sites get less.
struct Release {
  Position through = 0;
  std::map<std::string, Position, std::less<>> held;  // Lower positions, for sites that have no number yet.
  std::string lags;                                   // Likewise by number, from pack_lags().
  std::vector<ChannelRelease> channels;

  TIDEWAVE_TAGS(Release, (1, through), (2, held), (3, lags), (4, channels));
  static constexpr codec::Tag kAlternativeTag = 12;
};

// Forgets the ceilings that only slots below this position had. Made by due_expiry().
struct ForgetCeilings {
  Position below = 0;

  TIDEWAVE_TAGS(ForgetCeilings, (1, below));
  static constexpr codec::Tag kAlternativeTag = 13;
};

struct Change {
  // Changes apply to this channel's newest event, unless they name another. The last four have no channel.
  std::string channel;
  std::variant<OpenEvent, AddTrack, SetMaster, AddSegment, AddStandIn, EndEvent, Trim, Seal, ForgetPages,
               GrowWindow, GrowRetention, ForgetEvent, TakeDown, Restrict, AddPart, StoreSettings,
               ChangeMembership, SetCeiling, Release, ForgetCeilings>
      what;

  TIDEWAVE_TAGS(Change, (1, channel), (2, what));
};

struct TimelineEntry {
  Position position = 0;
  Digest previous;  // SHA-256 of the previous entry as encoded. All zero before the first.
  StreamClock clock{};
  WallTime wall_time{};                 // By the proposer's clock, unless its peers outvote that.
  std::vector<Change> changes;          // May be empty.
  bool names_history = false;           // Its checksum gives State::history().
  std::optional<HistoryId> final_name;  // Ends a provisional renaming, with either name.
  bool is_provisional = false;          // The naming can be taken back: see State::former_history().
  std::optional<Level> level;           // Raises the level, ahead of the changes.
  std::string restated;                 // See restatement.h.

  TIDEWAVE_TAGS(TimelineEntry, (1, position), (2, previous), (3, clock), (4, wall_time), (5, changes),
                (6, names_history), (7, final_name), (8, is_provisional), (60, level), (61, restated));
};

}  // namespace tidewave::timeline
