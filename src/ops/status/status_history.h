// The recent past of the figures that the status page plots.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/time.h"
#include "ops/status/fleet_status.h"

namespace tidewave::ops {

class StatusHistory {
 public:
  // Adds a point, and forgets the oldest beyond a limit. Rates are worked out node by node, so that one that
  // restarts or misses a survey causes no spike. `elapsed` is the time since the last point.
  void record(const FleetStatus& status, WallTime time, Duration elapsed);

  // Each has "time", in seconds since 1970. A figure that is unknown is absent.
  const std::deque<Figures>& points() const { return points_; }

 private:
  std::map<std::string, Figures> previous_;  // By node.
  std::deque<Figures> points_;
};

}  // namespace tidewave::ops
