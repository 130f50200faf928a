// What DASH periods need to know of slots that have left the state. See periods.h.
//
// These structs are stored and sent (base/codec.h).
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/tags.h"
#include "timeline/entry.h"

namespace tidewave::timeline {

// What must not change within a period.
struct Representation {
  std::uint64_t decoding = 0;  // A checksum of the init segment and the keys. Zero: the track is absent.
  std::uint64_t bandwidth = 0;
  std::optional<Alternative> named;  // As the master had it when the period began.
  std::optional<Number> last;        // Of the segments that it has so far.

  bool operator==(const Representation&) const = default;

  TIDEWAVE_TAGS(Representation, (1, decoding), (2, bandwidth), (3, named), (4, last));
};

// Where one interval ends, and all that the next depends on.
struct IntervalEnd {
  std::uint64_t discontinuity_sequence = 0;
  Duration media_time{};
  Duration placement_time{};  // The same instant, on the axis of Placement::start.
  Position decided = 0;       // No later entry changes this interval, or any before it.
  bool has_video = false;     // The event began with such tracks, so every period needs one.
  bool has_audio = false;
  std::shared_ptr<const std::vector<Representation>> representations;  // By track. Null: it is left out.
  // These are of the last interval that was not left out.
  std::optional<WallTime> presentation_time;
  StreamClock added{};
  Duration lag{};  // How far outages have put the presentation time behind the players' clocks.

  TIDEWAVE_TAGS(IntervalEnd, (1, discontinuity_sequence), (2, media_time), (3, placement_time), (4, decided),
                (5, has_video), (6, has_audio), (7, representations), (8, presentation_time), (9, added),
                (10, lag));
};

struct PeriodStart {
  WallTime presentation_time{};
  Duration media_time{};
  std::uint64_t tracks = 0;  // Bit i: the period offers track i.

  bool operator==(const PeriodStart&) const = default;

  TIDEWAVE_TAGS(PeriodStart, (1, presentation_time), (2, media_time), (3, tracks));
};

struct PeriodCheckpoint {
  IntervalEnd end;
  PeriodStart period;  // The one that is open there.
  // Where a ceiling has begun another. For an ISP the key is "AS 64500@SITE", or "AS 64500@" for all the
  // rest.
  std::map<std::string, PeriodStart, std::less<>> sites;

  TIDEWAVE_TAGS(PeriodCheckpoint, (1, end), (2, period), (3, sites));
};

}  // namespace tidewave::timeline
