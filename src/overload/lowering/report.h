// What an edge tells the origins about its load. Reports travel in the refresh queries.
//
// An edge reports only while it is short of capacity or its site is lowered, a few times a second. Each
// report stands alone, so any may be lost or repeated: pass each on once, with the next refresh, and keep
// nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/tags.h"

namespace tidewave::overload {

// The viewers who ask for one rendition, whatever a ceiling then gives them.
struct Rung {
  std::uint64_t bandwidth = 0;  // Bits a second, as the master playlist says.
  std::uint32_t viewers = 0;

  bool operator==(const Rung&) const = default;

  TIDEWAVE_TAGS(Rung, (1, bandwidth), (2, viewers));
};

// The late viewers of an edge that has too few to judge its link by.
struct FewLate {
  std::uint32_t viewers = 0;
  bool any_starves = false;  // One is losing its buffer, as none does for a longer path.

  bool operator==(const FewLate&) const = default;

  TIDEWAVE_TAGS(FewLate, (1, viewers), (2, any_starves));
};

// An edge with guests from more sites than this names others each time.
inline constexpr std::size_t kMostGuestSites = 4;

struct Report {
  std::string edge;
  std::string site;
  bool strained = false;         // Refusing newcomers is not enough: playing viewers will stall.
  std::vector<Rung> ladder;      // Of the watched channels, unwatched rungs too, by rising bandwidth.
  std::uint32_t site_edges = 0;  // How many edges the site has.
  bool late_fills = false;       // The strain is on the links above the edge.
  bool is_short = false;  // It has more viewers than it can serve, though the rest of its site may have room.
  bool is_delayed = false;  // Its last few deliveries were late.
  // Some of the other sites whose sessions play here. While one is down, this report stands for it too.
  std::vector<std::string> guests_from;
  std::uint64_t ceiling = 0;  // The highest under which it could serve its viewers. Zero if it cannot say.
  FewLate few_late;
  std::uint64_t site_viewers = 0;  // On all edges.

  bool operator==(const Report&) const = default;

  TIDEWAVE_TAGS(Report, (1, edge), (2, site), (3, strained), (4, ladder), (5, site_edges), (6, late_fills),
                (7, is_short), (8, is_delayed), (9, guests_from), (10, ceiling), (11, few_late),
                (12, site_viewers));
};

// The highest rung that, as a ceiling, leaves no more than `share` of the bits: the ladder's, and so many
// a second that no ceiling touches. If none does, the lowest.
std::uint64_t ceiling_for(const std::vector<Rung>& ladder, double unlowerable, double share);

// Merges the closest rungs until a report is small however many channels are watched. The lowest stays, and a
// merged rung has the highest of its bandwidths, so that a ceiling at it lets all of them through.
void shorten_ladder(std::vector<Rung>& ladder);

}  // namespace tidewave::overload
