// What would run out at a given audience, by what the edges say of their places. Does no I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "ops/status/fleet_status.h"

namespace tidewave::ops {

struct PlanQuestion {
  double viewers = 0;
  std::string lose;    // A site or a region, if any.
  double bitrate = 0;  // A viewer's mean, in bit/s. Zero: that of those who are playing, if there are enough.
};

struct Plan {
  struct Shortage {
    std::string what;  // "places", "failover", "origins", "shields" or "routers".
    std::string text;
  };

  double viewers = 0;
  std::string lost;                       // Like "site lisbon".
  double places = 0;                      // Of the edges that are left, as far as they are known.
  std::map<std::string, double> limits;   // How many of those edges each limit holds back.
  std::size_t edges_of_unknown_size = 0;  // They add to `places`.
  std::vector<Shortage> shortages;
  std::vector<std::string> notes;  // What the answer rests on.

  bool is_undecided() const { return shortages.empty() && viewers > places; }
};

// Fails if there is no such site or region. If no edge has answered, it goes by cluster.toml alone.
Result<Plan> make_plan(const config::Cluster& cluster, const FleetStatus& status,
                       const PlanQuestion& question);

std::string plan_text(const Plan& plan);
std::string plan_json(const Plan& plan);

}  // namespace tidewave::ops
