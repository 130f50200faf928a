#include "edge/status.h"

#include <algorithm>
#include <limits>

namespace tidewave::edge {
namespace {

const metrics::GaugeDef kViewers{"tidewave_edge_viewers",
                                 "Sessions that have played here in the last few seconds."};
const metrics::GaugeDef kPressure{"tidewave_edge_pressure",
                                  "The share in use of each `limit`. From 0.85 newcomers are refused."};
const metrics::GaugeDef kStrained{"tidewave_edge_strained",
                                  "1 while playing viewers will stall unless the site is lowered."};
const metrics::GaugeDef kCeiling{
    "tidewave_edge_ceiling_bandwidth",
    "The highest bandwidth that this site's playlists list, in bit/s. 0 is no ceiling."};
const metrics::GaugeDef kWaiting{"tidewave_edge_waiting_requests", "Requests that are being held."};
const metrics::GaugeDef kRefreshAge{
    "tidewave_edge_refresh_age_seconds",
    "Since the newest refresh of the timeline began. Infinite before the first."};
const metrics::GaugeDef kDraining{"tidewave_edge_draining", "1 while an operator is draining this edge."};
const metrics::GaugeDef kPortClosed{
    "tidewave_edge_port_closed", "1 while the edge has closed its port to send viewers to its neighbours."};

Result<> freshness(const EdgeStatus& standing) {
  if (standing.refresh_age && *standing.refresh_age <= kFreshWithin) return {};
  return fail("no shield gives a fresh timeline{}{}", standing.refresh_error.empty() ? "" : ": ",
              standing.refresh_error);
}

std::vector<Problem> problems(const EdgeStatus& standing) {
  using enum Problem::Severity;
  std::vector<Problem> found;
  if (const Result<> fresh = freshness(standing); !fresh) found.push_back({kCritical, fresh.error().message});
  if (standing.departure == Departure::kCutOff)
    found.push_back({kCritical, "has closed its port, being cut off"});
  const std::string_view limit = to_string(standing.assessment.tightest());
  if (standing.assessment.strained) {
    found.push_back(
        {kCritical, fmt::format("is overloaded ({}), and asks for its site to be lowered", limit)});
  } else if (standing.assessment.level() >= Pressure::kAdmissionShare) {
    found.push_back({kWarning, fmt::format("is full ({}), and refuses newcomers", limit)});
  }
  if (standing.draining) {
    const bool left = standing.departure == Departure::kDrained;
    found.push_back({kNotice, left ? "is drained, and its port is closed" : "is draining"});
  }
  return found;
}

}  // namespace

Result<> readiness(const EdgeStatus& standing) {
  if (standing.draining) return fail("an operator is draining this edge");
  return freshness(standing);
}

NodeStatus describe(const EdgeStatus& standing) {
  NodeStatus status{.figures = {{"viewers", standing.viewers},
                                {"capacity", standing.max_viewers},
                                {"pressure", standing.assessment.level()},
                                {"waiting", standing.waiting},
                                {"draining", standing.draining},
                                {"ceiling", standing.ceiling},
                                {"position", standing.position}},
                    .problems = problems(standing)};
  if (standing.max_viewers != 0) {
    const std::size_t places = standing.assessment.allowance.places;
    status.figures["spare"] = static_cast<double>(places - std::min(places, standing.viewers));
  }
  if (standing.refresh_age) status.figures["refresh_age_seconds"] = to_seconds(*standing.refresh_age);
  if (standing.publish_delay) status.figures["publish_delay_seconds"] = to_seconds(*standing.publish_delay);
  return status;
}

void set_gauges(const EdgeStatus& standing, metrics::Registry& registry) {
  const auto set = [&](const metrics::GaugeDef& def, auto value) {
    registry.gauge(def).Set(static_cast<double>(value));
  };
  set(kViewers, standing.viewers);
  set(kStrained, standing.assessment.strained);
  set(kCeiling, standing.ceiling);
  set(kWaiting, standing.waiting);
  set(kRefreshAge,
      standing.refresh_age ? to_seconds(*standing.refresh_age) : std::numeric_limits<double>::infinity());
  set(kDraining, standing.draining);
  set(kPortClosed, standing.departure != Departure::kNone);
  for (std::size_t limit = 0; limit < standing.assessment.use.size(); ++limit) {
    if (static_cast<Limit>(limit) == Limit::kDraining) continue;
    registry.gauge(kPressure, {{"limit", std::string(kLimitNames[limit])}})
        .Set(standing.assessment.use[limit]);
  }
}

}  // namespace tidewave::edge
