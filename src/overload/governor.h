// Turns the edges' pressure reports into a bandwidth ceiling for each site.
//
// It lowers at once and far, because a late or timid cut stalls viewers. It raises slowly, a rung at a time.
// A raise that brings the strain back is undone, and the next try waits twice as long.
//
// Every origin feeds its own Governor, and the one that proposes entries asks it for changes. The timeline
// says what is in force, so a new proposer carries on from there. Does no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "overload/report.h"

namespace tidewave::overload {

// By site: the most bits a second that a rendition may have. Zero, or no entry, is no ceiling.
using Ceilings = std::map<std::string, std::uint64_t>;

class Governor {
 public:
  void hear(const Report& report, Instant now);

  // The ceilings that should differ from `in_force`, which leaves out those set by an operator. Call it after
  // hearing reports and at least once a second. A change is repeated until `in_force` shows it.
  Ceilings changes(const Ceilings& in_force, Instant now);

 private:
  struct Heard {
    Report report;
    Instant at;
    Instant short_at = Instant::min();
  };
  struct Site {
    std::map<std::string, Heard> edges;
    Instant strained_at = Instant::min();
    std::uint64_t ceiling = 0;       // As last seen in force.
    std::uint64_t before_raise = 0;  // The ceiling before it, if the last change was a raise.
    Instant changed_at;
    Duration patience{};  // The calm needed before the first raise.
    bool seen = false;
  };

  static bool is_strained(const Site& site, Instant now);
  static void observe(Site& site, std::uint64_t in_force, Instant now);
  static std::uint64_t wanted(const Site& site, Instant now);

  std::map<std::string, Site> sites_;
};

}  // namespace tidewave::overload
