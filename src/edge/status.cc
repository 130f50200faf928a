#include "edge/status.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "overload/tuning.h"

namespace tidewave::edge {
namespace {

const metrics::GaugeDef kViewers{"tidewave_edge_viewers",
                                 "Sessions that have played here in the last few seconds."};
const metrics::GaugeDef kPressure{"tidewave_edge_pressure",
                                  "The viewers as a share of the places that each `limit` allows, or the "
                                  "share of memory in use. From 0.85 the edge takes no newcomers."};
const metrics::GaugeDef kStrained{"tidewave_edge_strained",
                                  "1 while playing viewers will stall unless the site is lowered."};
const metrics::GaugeDef kCeiling{
    "tidewave_edge_ceiling_bandwidth",
    "The highest bandwidth that this site's playlists list, in bit/s. 0 is no ceiling."};
const metrics::GaugeDef kAboveCeiling{"tidewave_edge_viewers_above_ceiling",
                                      "An estimate of the viewers that the site's ceiling has not lowered. "
                                      "On a full link their segments come last."};
const metrics::GaugeDef kWaiting{"tidewave_edge_waiting_requests", "Requests that are being held."};
const metrics::GaugeDef kRefreshAge{
    "tidewave_edge_refresh_age_seconds",
    "Since the newest refresh of the timeline began. Infinite before the first."};
const metrics::GaugeDef kDraining{"tidewave_edge_draining", "1 while an operator is draining this edge."};
const metrics::GaugeDef kPortClosed{
    "tidewave_edge_port_closed", "1 while the edge has closed its port to send viewers to its neighbours."};

Result<> upstream_health(const EdgeStatus& edge) {
  if (!edge.refresh_age || *edge.refresh_age > kFreshWithin) {
    return fail("no shield gives a fresh timeline{}{}", edge.refresh_error.empty() ? "" : ": ",
                edge.refresh_error);
  }
  if (edge.fills_are_stuck)
    return fail("gets the timeline but no segments, as when a wrong MTU loses large packets");
  return {};
}

std::vector<Problem> problems(const EdgeStatus& edge) {
  using enum Problem::Severity;
  std::vector<Problem> found;
  if (const Result<> health = upstream_health(edge); !health)
    found.push_back({kCritical, health.error().message});
  if (edge.close_reason == CloseReason::kCutOff)
    found.push_back({kCritical, "has closed its port, being cut off"});
  if (edge.evacuating) found.push_back({kCritical, "sends its viewers to other sites, being cut off"});
  for (const std::string& cdn : edge.failed_cdns)
    found.push_back(
        {kWarning, fmt::format("gets no answer through the CDN {}, and sends it no viewers", cdn)});
  const std::string_view limit = to_string(edge.decision.tightest());
  if (edge.decision.strained) {
    found.push_back(
        {kCritical, fmt::format("is overloaded ({}), and asks for its site to be lowered", limit)});
  } else if (edge.refusing && !edge.draining && !edge.fills_are_stuck) {
    found.push_back({kWarning, fmt::format("refuses newcomers, with no room here ({}) or elsewhere", limit)});
  } else if (edge.decision.level() >= overload::kAdmissionShare) {
    found.push_back({kWarning, fmt::format("is full ({}), and takes no newcomers", limit)});
  }
  if (edge.draining) {
    const bool left = edge.close_reason == CloseReason::kDrained;
    found.push_back({kNotice, left ? "is drained, and its port is closed" : "is draining"});
  }
  return found;
}

}  // namespace

Result<> readiness(const EdgeStatus& edge) {
  if (edge.draining) return fail("an operator is draining this edge");
  return upstream_health(edge);
}

NodeStatus describe(const EdgeStatus& edge) {
  NodeStatus status{.figures = {{"viewers", edge.viewers},
                                {"capacity", edge.max_viewers},
                                {"pressure", edge.decision.level()},
                                {"waiting", edge.waiting},
                                {"draining", edge.draining},
                                {"depended_on", edge.is_depended_on},
                                {"expects_newcomers", edge.expects_newcomers},
                                {"ceiling", edge.ceiling},
                                {"position", edge.position}},
                    .problems = problems(edge)};
  if (edge.places) {
    const double spare = std::max(0.0, *edge.places - static_cast<double>(edge.viewers));
    status.figures["places"] = *edge.places;
    status.figures[fmt::format("limited_by:{}", to_string(edge.limit))] = 1;
    // Viewers get cheaper as a core fills, which is little beside its places, but much beside what is left.
    const bool may_grow =
        edge.limit == overload::Limit::kProcessor && spare > (1 - overload::kFullShare) * *edge.places;
    status.figures[may_grow ? "spare_at_least" : "spare"] = spare;
    if (may_grow) status.figures["spare_unknown"] = 1;
    status.figures["failover_room"] =
        std::floor(std::clamp<double>(edge.decision.spare, spare, spare + overload::kMostFree));
  } else {
    status.figures["spare_unknown"] = 1;
  }
  if (edge.decision.link_bytes != overload::kUnlimited)
    status.figures["link_bandwidth"] = 8 * edge.decision.link_bytes;
  if (edge.refresh_age) status.figures["refresh_age_seconds"] = to_seconds(*edge.refresh_age);
  if (edge.publish_delay) status.figures["publish_delay_seconds"] = to_seconds(*edge.publish_delay);
  return status;
}

void set_gauges(const EdgeStatus& edge, metrics::Registry& registry) {
  const auto set = [&](const metrics::GaugeDef& def, auto value) {
    registry.gauge(def).Set(static_cast<double>(value));
  };
  set(kViewers, edge.viewers);
  set(kStrained, edge.decision.strained);
  set(kCeiling, edge.ceiling);
  set(kAboveCeiling, std::ceil(edge.viewers_above_ceiling));
  set(kWaiting, edge.waiting);
  set(kRefreshAge,
      edge.refresh_age ? to_seconds(*edge.refresh_age) : std::numeric_limits<double>::infinity());
  set(kDraining, edge.draining);
  set(kPortClosed, edge.close_reason != CloseReason::kNone);
  for (std::size_t limit = 0; limit < edge.decision.use.size(); ++limit) {
    if (static_cast<overload::Limit>(limit) >= overload::Limit::kDraining) continue;
    registry.gauge(kPressure, {{"limit", std::string(overload::kLimitNames[limit])}})
        .Set(edge.decision.use[limit]);
  }
}

}  // namespace tidewave::edge
