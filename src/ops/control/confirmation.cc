#include "ops/control/confirmation.h"

#include <fmt/chrono.h>

#include <thread>

#include "config/joined_edges.h"
#include "config/settings.h"
#include "edge/settings.h"
#include "ops/progress.h"
#include "ops/status/survey.h"

namespace tidewave::ops {
namespace {

constexpr Duration kTimeToConfirm = 2s;
// Until then an edge that has left may still get the timeline, from a node that has not taken the change.
constexpr Duration kTimeToShutOut = 10s;

struct TakenOrder {
  std::chrono::steady_clock::time_point time;  // It had been committed by then,
  double position = 0;                         // and by this entry.
};

// The position alone may be one of another history. But such an edge accepts no refresh.
bool has_order(const NodeStatus::Figures& edge, double position, Duration since_order) {
  const auto age = edge.find("refresh_age_seconds");
  return position > 0 && figure(edge, "position") >= position && age != edge.end() &&
         age->second <= to_seconds(since_order);
}

// Those whose ports are closed are added to `closed` instead, as there is no use in waiting for them.
NodeList those_behind(Orders& orders, const NodeList& edges, const TakenOrder& order, NodeList& closed) {
  const auto since_order = std::chrono::floor<Duration>(std::chrono::steady_clock::now() - order.time);
  const auto reports = orders.reports(edges);
  NodeList behind;
  for (std::size_t i = 0; i < edges.size(); ++i) {
    if (reports[i] && has_order(reports[i]->status.figures, order.position, since_order)) continue;
    (!reports[i] && is_stopped(reports[i].error()) ? closed : behind).push_back(edges[i]);
  }
  return behind;
}

}  // namespace

void confirm_at_edges(Orders& orders, const config::Cluster& cluster, const std::string& channel) {
  const auto ordered_at = std::chrono::system_clock::now();
  TakenOrder order{std::chrono::steady_clock::now()};
  const NodeList origins =
      orders.those_that(cluster.with_role(config::Role::kOrigin), [&](const NodeReport& report) {
        order.position = std::max(order.position, figure(report.status.figures, "position"));
        return true;
      });
  config::Cluster running = orders.as_running(origins);
  // An edge that was cut off before `lease` was lowered keeps the old one, which only the origins remember.
  const Duration lease =
      std::max(config::settings_of_channel<edge::ChannelSettings>(running, channel).lease,
               orders.longest_lease(origins, channel).value_or(timeline::Membership::kFormerEdgesKeptFor));
  const auto membership = orders.membership(origins);
  if (membership) {
    set_joined_edges(running, *membership);
    add_former_edges(running, *membership, -lease - kTimeToShutOut);
  }
  // An edge that lacks the order last had a fresh timeline before it was given.
  const auto lease_end = ordered_at + lease;
  const auto deadline = std::chrono::steady_clock::now() + kTimeToConfirm;
  NodeList closed;
  NodeList behind = those_behind(orders, running.with_role(config::Role::kEdge), order, closed);
  // A hung edge can make one round outlast the deadline, and the others' answers are then out of date.
  for (bool is_last = false; !behind.empty() && !is_last;) {
    std::this_thread::sleep_for(100ms);
    is_last = std::chrono::steady_clock::now() >= deadline;
    behind = those_behind(orders, behind, order, closed);
  }
  const bool knows_all = membership && !origins.empty();
  if (!knows_all) say("Not confirmed by any joined edges, as no origin has listed them.");
  std::ranges::copy(closed, std::back_inserter(behind));
  if (behind.empty()) return say("Every {} edge has confirmed it.", knows_all ? "running" : "other");
  say("Not confirmed by {}. An edge that is cut off may go on serving what it had of {} until its lease "
      "ends, by {:%F %T} UTC.",
      names_of(behind), channel, fmt::gmtime(std::chrono::system_clock::to_time_t(lease_end + 1s)));
  if (!closed.empty())
    say("Connections to {} are refused. An edge that is stopped will obey when it starts, but a firewall "
        "looks the same.",
        names_of(closed));
}

}  // namespace tidewave::ops
