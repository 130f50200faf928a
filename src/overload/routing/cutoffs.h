// Where the vacant places end in the routers' queues, so that nobody passes those by asking an edge.
// See journal/queue.md.
//
// Cutoffs are soft state, and travel with the free places (places.h). Does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/tags.h"
#include "base/time.h"
#include "overload/admission/vacancy.h"

namespace tidewave::overload {

// Those who wait at one router ahead of this tier and time of arrival would take all of the vacant places.
struct Cutoff {
  std::string site;         // Whose places. Empty: those of all sites that are not exclusive.
  ChannelMark reserve = 0;  // Zero: the places that are open to any channel.
  std::uint32_t tier = 0;
  std::uint64_t arrived_ms = 0;  // By the wall clock.
  std::uint32_t waiting = 0;     // All in that router's queue.
  std::uint32_t lasts_ms = 0;

  // The lower is further ahead.
  std::pair<std::int64_t, std::uint64_t> rank() const { return {-std::int64_t{tier}, arrived_ms}; }

  TIDEWAVE_TAGS(Cutoff, (1, site), (2, reserve), (3, tier), (4, arrived_ms), (5, waiting), (6, lasts_ms));
};

class Cutoffs {
 public:
  // None of them lasts longer than `longest`.
  void hear(std::span<const Cutoff> told, Duration longest, Instant now);
  bool is_empty() const { return by_places_.empty(); }
  // Adds those that concern the edges of `site`, or all if that is empty.
  void list(std::string_view site, Instant now, std::vector<Cutoff>& into) const;

  // Whether such a newcomer is behind one. A queue that would fit into `vacant` places does not count.
  bool keeps_out(const std::string& site, ChannelMark reserve, int tier, WallTime arrived, double vacant,
                 Instant now) const;

 private:
  struct Entry {
    Cutoff cutoff;
    Instant until;
  };

  // Each has only those that no other both precedes and outlasts, whichever router they are from.
  std::map<std::pair<std::string, ChannelMark>, std::vector<Entry>> by_places_;
  Instant swept_at_;
};

}  // namespace tidewave::overload
