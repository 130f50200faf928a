// One broadcast as the timeline knows it. Plain data: edit.cc changes it, and all others only read.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "timeline/entry.h"

namespace tidewave::timeline {

// What stands at one number of one track.
struct Slot {
  enum class Kind : std::uint8_t { kSegment, kStandIn, kGap };

  Object object;          // Segments only.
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

  WallTime listed_date() const { return *date + Duration(date_rounding); }
  Duration listed_duration() const { return duration + Duration(duration_rounding); }
  // What it takes up of a playlist's window. Never nothing, or segments of no length would pile up for ever.
  Duration span() const { return std::max<Duration>(duration, 10ms); }
};

// The slots of numbers [first, next). They are kept in shared blocks, so that adding one copies little.
struct Track {
  static constexpr Number kBlockSize = 32;
  using Block = std::vector<Slot>;

  Number first = 0;
  Number next = 0;
  Number first_of_blocks = 0;
  std::vector<std::shared_ptr<const Block>> blocks;

  bool has(Number number) const { return first <= number && number < next; }
  const Slot& at(Number number) const {
    return (*blocks[(number - first_of_blocks) / kBlockSize])[(number - first_of_blocks) % kBlockSize];
  }
};

// From number `from` until the next step, a site's playlist for track t lists the segments of sources[t].
struct LoweringStep {
  Number from = 0;
  std::map<TrackId, TrackId> sources;  // Only the tracks that are lowered.
};

// A marker with an `until`, and the first number that carried it.
struct DateRange {
  Number number = 0;
  Marker marker;
};

struct Event {
  EventId id = 0;
  Policy policy;
  std::shared_ptr<const Master> master;  // Null until the event admits viewers.
  std::vector<std::shared_ptr<const Track>> tracks;
  std::vector<Number> discontinuities;  // Rising. Each stands before its number.
  std::uint64_t forgotten_discontinuities = 0;
  std::map<std::string, std::vector<LoweringStep>, std::less<>> lowering;  // By site.
  std::shared_ptr<const std::vector<DateRange>> date_ranges;               // Null: none.
  std::optional<StreamClock> ended;
  WallTime last_published{};  // By the proposer's clock. For dashboards only.

  // The first number that no track has reached.
  Number frontier() const;
  // Whose segment the site's playlist for `track` lists at `number`, before stand-ins are followed.
  TrackId lowered(std::string_view site, TrackId track, Number number) const;
  // Whether a player of a playlist from slot `first` up to number `next` may still need the range.
  bool in_force(const DateRange& range, const Slot& first, Number next) const;
};

struct Channel {
  std::vector<std::shared_ptr<const Event>> events;  // Oldest first. Never empty.

  const Event& newest() const { return *events.back(); }
  const Event* event(EventId id) const;
};

}  // namespace tidewave::timeline
