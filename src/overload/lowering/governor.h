// Turns the edges' pressure reports into a bandwidth ceiling for each site.
//
// It lowers at once, to the rung that the edges say fits, and to the lowest if they cannot say or that was
// not enough. It raises slowly, a rung at a time. After a raise that brings the strain back, the next try at
// that rung waits twice as long.
//
// Every origin feeds its own Governor, so each knows how long a site has been calm. Does no I/O and reads no
// clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "overload/lowering/report.h"
#include "overload/tuning.h"

namespace tidewave::overload {

// By site: the most bits a second that a rendition may have. Zero, or no entry, is no ceiling.
using Ceilings = std::map<std::string, std::uint64_t>;

class Governor {
 public:
  void hear(const Report& report, Instant now);

  // The ceilings that should differ from `in_force`, which leaves out those set by an operator. Call it after
  // hearing reports and at least once a second. A change is repeated until `in_force` shows it.
  Ceilings changes(const Ceilings& in_force, Instant now);
  // Call it instead while no change can be made.
  void follow(const Ceilings& in_force, Instant now);
  // Call it while the sites' silence may be the caller's own deafness.
  void forget_silence();

 private:
  struct Heard {
    Report report;
    Instant at;
    Instant short_at = Instant::min();
  };
  struct Site {
    std::map<std::string, Heard> edges;
    Duration calm_for{};  // Since the last change or strain, while its edges were heard.
    Duration silent_for{};
    std::uint64_t ceiling = 0;       // As last seen in force.
    std::uint64_t before_raise = 0;  // The ceiling before it, if the last change was a raise.
    Instant changed_at;
    std::optional<std::uint64_t> failed;  // The ceiling to which a raise last brought the strain back.
    Duration backoff = kCooldown;         // The calm needed before that one is tried again.
    bool seen = false;
  };

  static bool is_strained(const Site& site, Instant now);
  static void observe(Site& site, std::uint64_t in_force, Instant now);
  static std::uint64_t wanted(const Site& site, Instant now);

  std::map<std::string, Site> sites_;
  Instant followed_at_;
  Instant asked_at_;
};

}  // namespace tidewave::overload
