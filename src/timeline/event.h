// One broadcast as the timeline knows it. Plain data: edit.cc changes it, and all others only read.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/level.h"
#include "base/tags.h"
#include "timeline/entry.h"
#include "timeline/period_checkpoint.h"

namespace tidewave::timeline {

// Ingest fills a track that is further behind the others.
inline constexpr Duration kMostRenditionLag = 30s;

// A point in an event's media, which is the same in all tracks. See Placement.
struct MediaPlace {
  std::uint64_t discontinuity_sequence = 0;
  Duration time{};

  auto operator<=>(const MediaPlace&) const = default;

  TIDEWAVE_TAGS(MediaPlace, (1, discontinuity_sequence), (2, time));
};

// The parts of a segment that never became whole, where a stand-in or a gap has its slot. See parts.h.
struct TornSegment {
  Object object;                 // Their bytes in a row.
  std::optional<WallTime> date;  // As it was listed with them.

  TIDEWAVE_TAGS(TornSegment, (1, object), (2, date));
};

// What stands at one number of one track.
struct Slot {
  enum class Kind : std::uint8_t { kSegment = 0, kStandIn = 1, kGap = 2 };

  Object object;          // Of a segment or silence.
  Position position = 0;  // Of the entry that added it.
  StreamClock added{};
  Duration duration{};
  std::optional<WallTime> date;
  std::shared_ptr<const Decoding> decoding;            // Null: nothing is needed.
  std::shared_ptr<const std::vector<Marker>> markers;  // Null: none.
  Kind kind = Kind::kSegment;
  TrackId source = 0;  // The track that has the bytes: this one, unless it is a stand-in.
  // What rounding adds to the date and the duration in a playlist, in microseconds.
  std::int16_t date_rounding = 0;
  std::int16_t duration_rounding = 0;
  bool declared = false;  // A gap that the packager marked.
  Placement placement;
  bool breaks = false;  // Its placement's discontinuity sequence is above the last slot's.
  std::shared_ptr<const Decoding>
      own_decoding;             // Its track's last, if it stands in with another init segment.
  bool is_sound = false;        // A gap in what the master then offered as an audio rendition.
  media::Timing timing;         // Of a gap, only if it is silence. Its codecs are in `decoding`.
  WallTime published{};         // By the proposer's clock.
  WallTime aired{};             // See air_time.h. Zero: at its claimed_time().
  std::uint64_t followers = 0;  // See followers_of() in intervals.h.
  Duration padding{};           // These three are as in AddSegment.
  Duration behind{};
  Duration after_hole{};
  std::shared_ptr<const TornSegment> torn;  // What low-latency playlists list instead, if not null.

  const std::shared_ptr<const Decoding>& tracks_decoding() const {
    return own_decoding ? own_decoding : decoding;
  }
  // A gap that is served as silent sound.
  bool is_silence() const { return kind == Kind::kGap && timing.is_known(); }
  WallTime listed_date() const { return *date + Duration(date_rounding); }
  Duration listed_duration() const { return duration + Duration(duration_rounding); }
  // When it begins and ends, for playing by time. A gap may have none.
  std::optional<WallTime> time() const;
  std::optional<WallTime> end_time() const;
  // When it begins by its date, or else by its publication. None for a gap without a date.
  std::optional<WallTime> claimed_time() const;
  WallTime published_time() const;
  MediaPlace place() const;
  MediaPlace end_place() const;
  // These overlook the few frames by which renditions' cuts differ.
  bool begins_before(MediaPlace other) const;
  bool reaches(MediaPlace other) const;
  bool goes_beyond(MediaPlace other) const;
  // Whether its media goes on unbroken from the slot before, though a discontinuity may lie between.
  bool runs_on_from(const Slot& before) const;
  // What it takes up of a playlist's window. Never nothing, or segments of no length would pile up for ever.
  Duration span() const { return std::max<Duration>(duration, 10ms); }

  TIDEWAVE_TAGS(Slot, (1, object), (2, position), (3, added), (4, duration), (5, date), (6, decoding),
                (7, markers), (8, kind), (9, source), (10, date_rounding), (11, duration_rounding),
                (12, declared), (13, placement), (14, breaks), (15, own_decoding), (16, is_sound),
                (17, timing), (18, published), (19, aired), (20, followers), (25, padding), (26, behind),
                (27, after_hole), (35, torn));
};

// A marker with an `until`, and the first number that carried it. One with no line only renews its `id`.
struct DateRange {
  Number number = 0;
  Marker marker;
  std::uint32_t nth = 0;  // Among those of its number.

  TIDEWAVE_TAGS(DateRange, (1, number), (2, marker), (3, nth));
};
using DateRanges = std::vector<DateRange>;

// The parts that one segment has so far. See parts.h.
struct SegmentParts {
  Number number = 0;
  std::optional<WallTime> date;  // As Slot::date will be.
  std::vector<Part> parts;       // Never empty.
  // Their bytes are kept no longer. Their count still is, as the next segment's first part is named by it.
  bool has_lapsed = false;

  Duration duration() const;
  // Their bytes in a row.
  Object joined() const;

  TIDEWAVE_TAGS(SegmentParts, (1, number), (2, date), (3, parts), (4, has_lapsed));
};

// The slots of numbers [first, next). Older ones are in the event's pages. They are kept in shared blocks, so
// that adding one copies little.
struct Track {
  static constexpr Number kBlockSize = 32;
  using Block = std::vector<Slot>;

  Number first = 0;
  Number next = 0;
  Number first_of_blocks = 0;
  std::vector<std::shared_ptr<const Block>> blocks;
  std::shared_ptr<const DateRanges> date_ranges;  // Null: none.
  Number raised_from =
      0;  // Playlists that list this number show the target duration as it is after its rise.
  std::vector<std::shared_ptr<const SegmentParts>> parts;  // Of its newest segments, oldest first.

  bool has(Number number) const { return first <= number && number < next; }
  const Slot& at(Number number) const {
    return (*blocks[(number - first_of_blocks) / kBlockSize])[(number - first_of_blocks) % kBlockSize];
  }
  // It must have had a slot.
  const Slot& newest() const { return blocks.back()->back(); }
  // Segments, parts, init segments and keys, perhaps more than once.
  void for_each_object(const std::function<void(const Object&)>& visit) const;

  TIDEWAVE_TAGS(Track, (1, first), (2, next), (3, first_of_blocks), (4, blocks), (5, date_ranges),
                (6, raised_from), (7, parts));
};

// What one track may be lowered to.
struct Splices {
  // The highest, if the master offers it with several audio groups. Zero: it is no variant.
  std::uint64_t bandwidth = 0;
  std::uint64_t sources = 0;  // Bit i: track i's segments may be listed in its place.

  bool operator==(const Splices&) const = default;

  TIDEWAVE_TAGS(Splices, (1, bandwidth), (2, sources));
};

// Holds for the slots from that position until the next step's.
struct SpliceStep {
  Position from = 0;
  std::shared_ptr<const std::vector<Splices>> tracks;

  TIDEWAVE_TAGS(SpliceStep, (1, from), (2, tracks));
};

// What earlier masters said of a variant's numbers below `until`.
struct EarlierVariant {
  Variant variant;
  Number until = 0;

  TIDEWAVE_TAGS(EarlierVariant, (1, variant), (2, until));
};

// A master that one with other renditions has replaced. See earlier_masters.h.
struct EarlierMaster {
  Master master;
  Position replaced_at = 0;
  MediaPlace until;
  WallTime ended{};  // The event's live end when it was replaced.

  TIDEWAVE_TAGS(EarlierMaster, (1, master), (2, replaced_at), (3, until), (4, ended));
};

// The wall clock by which an event without dates goes. See air_time.h.
struct BelievedClock {
  WallTime zero{};  // A slot's end, less the stream clock at which it is added.
  // When the proposers' clocks agreed with it.
  StreamClock since{};
  StreamClock until{};

  TIDEWAVE_TAGS(BelievedClock, (1, zero), (2, since), (3, until));
};

// The rewind window before it grew.
struct EarlierWindow {
  Duration rewind_window{};
  std::vector<Number> until;  // By track: its next number when the window grew.

  TIDEWAVE_TAGS(EarlierWindow, (1, rewind_window), (2, until));
};

struct Event {
  EventId id = 0;
  Policy policy;
  std::shared_ptr<const Master> master;  // Null until the event admits viewers.
  std::vector<std::shared_ptr<const Track>> tracks;
  std::shared_ptr<const std::vector<SpliceStep>> splices;  // Null without a master. See lowering.h.
  std::optional<StreamClock> ended;
  WallTime last_published{};                // By the proposer's clock. For dashboards only.
  std::uint32_t first_target_duration = 0;  // Zero: it has not risen.
  std::shared_ptr<const std::vector<EarlierVariant>> earlier_variants;  // Null: none.
  Position offered_at = 0;                                              // Of its first master.
  // Of its masters and its end, each of which releases all of its slots to every site. See release.h.
  std::vector<Position> releases;
  std::shared_ptr<const std::vector<PageRef>> archive;  // Oldest first. Null: it has no pages. See page.h.
  std::vector<EarlierWindow> earlier_windows;           // Oldest first.
  std::string channel;
  std::shared_ptr<const PeriodCheckpoint> period_checkpoint;  // Null until fMP4 slots leave the state.
  std::shared_ptr<const std::vector<EarlierMaster>> earlier_masters;  // Oldest first. Null: none.
  std::optional<BelievedClock> believed_clock;
  WallTime expired_until{};  // Some track has lost its slots up to this time. Zero: none has.
  Level level = 0;           // At which it opened. Its playlists keep that level's rules.

  std::span<const PageRef> pages() const {
    return archive ? std::span(*archive) : std::span<const PageRef>();
  }
  // The track's first number, in a page or not.
  Number oldest_number(TrackId track) const;
  // The first number that no track has reached.
  Number frontier() const;
  // No slot has a lower one, in a page or not. The highest possible if it has no slot.
  Position oldest_position() const;
  // Whether EXT-X-DISCONTINUITY stands before the number in the track's playlist.
  bool breaks_before(TrackId track, Number number) const;
  // EXT-X-DISCONTINUITY-SEQUENCE, for a playlist of the track that begins at `first`.
  std::uint64_t discontinuities_before(TrackId track, Number first) const;

  TIDEWAVE_TAGS(Event, (1, id), (2, policy), (3, master), (4, tracks), (7, splices), (9, ended),
                (10, last_published), (11, first_target_duration), (12, earlier_variants), (13, offered_at),
                (14, releases), (20, channel), (30, archive), (31, earlier_windows), (40, period_checkpoint),
                (50, earlier_masters), (51, believed_clock), (52, expired_until), (60, level));
};

struct Channel {
  std::vector<std::shared_ptr<const Event>> events;  // Oldest first. Never empty.
  WallTime expired_until{};  // The latest end of its events that have expired whole. Zero: none has.
  // The state's, when the channel began. Until then it may have had other events.
  WallTime forgotten_until{};

  const Event& newest() const { return *events.back(); }
  const Event* event(EventId id) const;

  TIDEWAVE_TAGS(Channel, (1, events), (2, expired_until), (3, forgotten_until));
};

}  // namespace tidewave::timeline
