// How an edge is doing, and the three ways in which an operator hears of it: readiness, status and gauges.
#pragma once

#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/node.h"
#include "edge/redirect/site_watch.h"
#include "overload/admission/controller.h"
#include "timeline/entry.h"

namespace tidewave::edge {

struct EdgeStatus {
  overload::Decision decision;
  std::optional<double> places;                       // None while they are unknown.
  overload::Limit limit = overload::Limit::kViewers;  // That sets them.
  std::size_t viewers = 0;
  std::int64_t max_viewers = 0;
  std::size_t waiting = 0;
  timeline::Position position = 0;
  std::optional<Duration> refresh_age;  // None before the first.
  std::string refresh_error;
  bool fills_are_stuck = false;
  std::optional<Duration> publish_delay;
  std::uint64_t ceiling = 0;
  double viewers_above_ceiling = 0;
  bool refusing = false;
  bool draining = false;
  bool is_depended_on = false;     // By players that know no other address.
  bool expects_newcomers = false;  // Who were redirected to its own name.
  CloseReason close_reason = CloseReason::kNone;
  bool evacuating = false;
  std::vector<std::string> failed_cdns;
};

Result<> readiness(const EdgeStatus& edge);
NodeStatus describe(const EdgeStatus& edge);
void set_gauges(const EdgeStatus& edge, metrics::Registry& registry);

}  // namespace tidewave::edge
