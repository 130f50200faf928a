// Word of segments that have been uploaded and are yet to be published, so that sites can fetch them while
// the origins agree. It is a hint: it may be lost or wrong, and no viewer is served by it.
//
// Each origin numbers its own announcements. A relay says of which numbers it has all that it wants, and the
// leader then releases those segments to its site in the very entry that publishes them (timeline/release.h).
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/tags.h"
#include "cache/topology/ranking.h"
#include "timeline/entry.h"

namespace tidewave::cache {

// What is not published within this time is left until it is.
inline constexpr Duration kAnnouncedFor = 2s;

// Never zero. An origin that restarts goes on far from where it was.
using Serial = std::uint64_t;

// The serials [first, end) of one origin.
struct Serials {
  Serial first = 0;
  Serial end = 0;

  bool empty() const { return first >= end; }
  bool has(Serial serial) const { return first <= serial && serial < end; }
  // Whether these are an earlier word of the process that gave `other`.
  bool are_behind(const Serials& other) const {
    constexpr Serial kMostLag = 1024;
    return end < other.end && other.end - end < kMostLag;
  }
  // Grows by `heard`, or starts again with it after a gap. Gives the serials that are new.
  Serials extend(const Serials& heard) {
    if (heard.are_behind(*this)) return {};
    if (heard.first <= end && end <= heard.end) return {std::exchange(end, heard.end), heard.end};
    return *this = heard;
  }
  bool operator==(const Serials&) const = default;

  TIDEWAVE_TAGS(Serials, (1, first), (2, end));
};

inline constexpr std::size_t kAnnouncers = 3;
using SerialsByOrigin = std::array<Serials, kAnnouncers>;

// A set of channels, which may seem to have others too.
using ChannelMask = std::uint64_t;
inline constexpr ChannelMask kAllChannels = ~ChannelMask{0};
inline ChannelMask mask_of(std::string_view channel) {
  return ChannelMask{1} << hash_name(channel) % 64;
}

struct Announcement {
  Serial serial = 0;
  std::string channel;
  timeline::EventId event = 0;
  timeline::TrackId track = 0;  // These two are its origin's guess.
  timeline::Number number = 0;
  timeline::Object object;  // Its holders have the bytes, though perhaps not yet on disk.

  TIDEWAVE_TAGS(Announcement, (1, serial), (2, channel), (3, event), (4, track), (5, number), (6, object));
};

// All that one origin has announced under these serials, of the channels that were asked for.
struct Announced {
  std::uint8_t origin = 0;
  Serials serials;
  std::vector<Announcement> segments;

  TIDEWAVE_TAGS(Announced, (1, origin), (2, serials), (3, segments));
};

// What the relay that fetches for a cell says of the announcements.
struct Foresight {
  ChannelMask watched = 0;       // Zero: it says nothing.
  std::vector<Serials> fetched;  // By origin. It has each of these that its cell wants.

  void add(const Foresight& other) {
    if (other.watched != 0) watched = other.watched;
    fetched.resize(std::min(std::max(fetched.size(), other.fetched.size()), kAnnouncers));
    for (std::size_t origin = 0; origin < std::min(other.fetched.size(), kAnnouncers); ++origin) {
      const Serials& word = other.fetched[origin];
      if (!word.empty() && !word.are_behind(fetched[origin])) fetched[origin] = word;
    }
  }
  bool operator==(const Foresight&) const = default;

  TIDEWAVE_TAGS(Foresight, (1, watched), (2, fetched));
};

}  // namespace tidewave::cache
