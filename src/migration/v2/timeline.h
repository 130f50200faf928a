// The timeline as releases up to 0.2.0 stored it, in playlist formats 1 to 4.
//
// Frozen, like all of this folder. Fields are numbered by their order, and one that an earlier release did
// not have keeps its default. The source of 0.2.0 says what each means.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/digest.h"
#include "base/result.h"
#include "base/time.h"

namespace tidewave::migration::v2 {

using Position = std::uint64_t;
using EventId = std::uint64_t;
using TrackId = std::uint16_t;
using Number = std::uint64_t;
using StreamClock = Duration;

template <class Value>
using Table = std::map<std::string, Value, std::less<>>;

enum class Format : std::uint8_t { kTs, kMp4, kAac, kAc3, kEc3, kMp3, kVtt, kKey, kInit };

struct Object {
  Digest digest;
  std::uint32_t size = 0;
  Format format = Format::kTs;
  std::uint8_t holders = 0;
  std::uint32_t signature = 0;
  bool operator==(const Object& other) const { return digest == other.digest && format == other.format; }
};

struct Key {
  std::string attributes;
  std::optional<Object> stored;
  bool operator==(const Key&) const = default;
};

struct Decoding {
  std::optional<Object> init;
  std::vector<Key> init_keys;
  std::vector<Key> keys;
  bool operator==(const Decoding&) const = default;
};

struct Marker {
  std::string line;
  std::optional<WallTime> until;
  std::string id;
  bool operator==(const Marker&) const = default;
};

struct Policy {
  Duration delta = 300ms;
  std::uint32_t target_duration = 2;
  Duration live_window = 30s;
  Duration rewind_window = 600s;
  Duration retention = 600s;
  Duration hold_back{};
  std::uint32_t format = 1;
  bool awaits_release = false;
  bool dates_add_up() const { return format >= 2; }
  bool lowers_from_start() const { return format >= 2; }
  bool checks_splices() const { return format >= 3; }
  bool renews_date_ranges() const { return format >= 3; }
  bool keeps_declared_gaps() const { return format >= 3; }
  bool has_placements() const { return format >= 3; }
  bool may_raise_target() const { return format >= 3; }
  bool heeds_doubt() const { return format >= 4; }
  bool heeds_lag() const { return format >= 4; }
  bool dates_gaps_by_period() const { return format >= 4; }
  bool hides_other_inits() const { return format >= 4; }
  bool covers_earlier_masters() const { return format >= 4; }
  bool spares_players() const { return format >= 4; }
  bool guards_date_ranges() const { return format >= 4; }
};

struct Variant {
  TrackId track = 0;
  std::uint64_t bandwidth = 0;
  std::string attributes;
  std::string family;
  std::string ladder;
  bool operator==(const Variant&) const = default;
};

struct Alternative {
  std::optional<TrackId> track;
  std::string attributes;
};

struct Master {
  std::vector<std::string> lines;
  std::vector<Alternative> alternatives;
  std::vector<Variant> variants;
  const Variant& within(const Variant& variant, std::uint64_t ceiling) const;
};

struct OpenEvent {
  Policy policy;
};

struct AddTrack {
  TrackId track = 0;
  Number first = 0;
};

struct SetMaster {
  Master master;
};

struct Placement {
  std::uint32_t family = 0;
  std::uint64_t discontinuity_sequence = 0;
  bool closing = false;
  bool doubted = false;
};

struct AddSegment {
  TrackId track = 0;
  Number number = 0;
  Object object;
  Duration duration{};
  std::optional<WallTime> date;
  Decoding decoding;
  std::vector<Marker> markers;
  Placement placement;
};

struct AddStandIn {
  TrackId track = 0;
  Number number = 0;
  std::optional<TrackId> source;
  Duration duration{};
  bool declared = false;
  std::optional<WallTime> date;
  std::vector<Marker> markers;
  Format format = Format::kTs;
  Placement placement;
};

struct AddDiscontinuity {
  Number number = 0;
};

struct EndEvent {
  std::map<TrackId, std::vector<Marker>> date_ranges;
};

struct Trim {
  EventId event = 0;
  Number first = 0;
  std::vector<TrackId> tracks;
};

struct ForgetEvent {
  EventId event = 0;
};

struct TakeDown {};

struct SetCeiling {
  std::string site;
  std::uint64_t bandwidth = 0;
  bool by_operator = false;
};

struct Release {
  Position through = 0;
  std::map<std::string, Position, std::less<>> held;
};

struct Change {
  std::string channel;
  std::variant<OpenEvent, AddTrack, SetMaster, AddSegment, AddStandIn, AddDiscontinuity, EndEvent, Trim,
               ForgetEvent, TakeDown, SetCeiling, Release>
      what;
};

struct Entry {
  Position position = 0;
  Digest previous;
  StreamClock clock{};
  WallTime wall_time{};
  std::vector<Change> changes;
  bool names_history = false;
};

struct Slot {
  enum class Kind : std::uint8_t { kSegment, kStandIn, kGap };
  Object object;
  Position position = 0;
  StreamClock added{};
  Duration duration{};
  std::optional<WallTime> date;
  std::shared_ptr<const Decoding> decoding;
  std::shared_ptr<const std::vector<Marker>> markers;
  Kind kind = Kind::kSegment;
  TrackId source = 0;
  std::int16_t date_rounding = 0;
  std::int16_t duration_rounding = 0;
  bool declared = false;
  Placement placement;
  bool breaks = false;
  std::shared_ptr<const Decoding> own_decoding;
  bool is_sound = false;
  const std::shared_ptr<const Decoding>& tracks_decoding() const {
    return own_decoding ? own_decoding : decoding;
  }
  WallTime listed_date() const { return *date + Duration(date_rounding); }
  Duration listed_duration() const { return duration + Duration(duration_rounding); }
};

struct DateRange {
  Number number = 0;
  Marker marker;
};
using DateRanges = std::vector<DateRange>;

struct Track {
  static constexpr Number kBlockSize = 32;
  using Block = std::vector<Slot>;
  Number first = 0;
  Number next = 0;
  Number first_of_blocks = 0;
  std::vector<std::shared_ptr<const Block>> blocks;
  std::shared_ptr<const DateRanges> date_ranges;
  Number raised_from = 0;
  bool has(Number number) const { return first <= number && number < next; }
  const Slot& at(Number number) const {
    return (*blocks[(number - first_of_blocks) / kBlockSize])[(number - first_of_blocks) % kBlockSize];
  }
  const Slot& newest() const { return blocks.back()->back(); }
};

struct LoweringStep {
  std::uint64_t from = 0;
  std::map<TrackId, TrackId> sources;
};

struct EarlierVariant {
  Variant variant;
  Number until = 0;
};

struct Event {
  EventId id = 0;
  Policy policy;
  std::shared_ptr<const Master> master;
  std::vector<std::shared_ptr<const Track>> tracks;
  std::vector<Number> discontinuities;
  std::uint64_t forgotten_discontinuities = 0;
  std::map<std::string, std::vector<LoweringStep>, std::less<>> lowering;
  std::shared_ptr<const DateRanges> date_ranges;
  std::optional<StreamClock> ended;
  WallTime last_published{};
  std::uint32_t first_target_duration = 0;
  std::shared_ptr<const std::vector<EarlierVariant>> earlier_variants;
  Release released;
  Number frontier() const;
};

struct Channel {
  std::vector<std::shared_ptr<const Event>> events;
  const Event& newest() const { return *events.back(); }
  const Event* event(EventId id) const;
};

struct Ceiling {
  std::uint64_t automatic = 0;
  std::uint64_t by_operator = 0;
  std::uint64_t in_force() const;
};

struct State {
  Position position = 0;
  Digest chain;
  StreamClock clock{};
  Table<std::shared_ptr<const Channel>> channels;
  Table<Ceiling> ceilings;
  std::uint32_t history = 0;
};

// Null if the channel has none.
inline const Event* live_event(const State& state, std::string_view name) {
  const auto channel = state.channels.find(name);
  return channel == state.channels.end() || channel->second->newest().ended ? nullptr
                                                                            : &channel->second->newest();
}

// Applies one of the entry's changes by the rules of its event's format. A failure may leave it half made.
Result<> apply_change(State& state, const Entry& entry, const Change& change);

}  // namespace tidewave::migration::v2
