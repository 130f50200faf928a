#include "ops/status/status_history.h"

#include <set>

namespace tidewave::ops {
namespace {

constexpr std::size_t kMostPoints = 900;

// By role: how much each figure has grown, over the nodes that answered both times.
std::map<std::string, Figures> growth(const FleetStatus& status,
                                      const std::map<std::string, Figures>& previous) {
  std::map<std::string, Figures> grown;
  for (const NodeState& node : status.nodes) {
    const auto before = previous.find(node.name);
    if (before == previous.end()) continue;
    for (const auto& [name, value] : node.figures) {
      if (before->second.contains(name))
        grown[node.role][name] += std::max(0.0, value - before->second.at(name));
    }
  }
  return grown;
}

double lowered_sites(const FleetStatus& status) {
  std::set<std::string> sites;
  for (const auto& [channel, figures] : status.channels) {
    for (const auto& [name, value] : figures) {
      if (name.starts_with("ceiling:") && !name.starts_with("ceiling:AS ")) sites.insert(name);
    }
  }
  return static_cast<double>(sites.size());
}

}  // namespace

void StatusHistory::record(const FleetStatus& status, WallTime time, Duration elapsed) {
  Figures point{{"time", to_seconds(time.time_since_epoch())}, {"lowered_sites", lowered_sites(status)}};
  if (!status.experience.empty()) point.merge(Figures(status.experience.front().figures));
  for (const auto& [role, tier] : status.tiers) {
    for (const char* name :
         {"viewers", "spare", "spare_at_least", "publish_delay_seconds", "pressure", "draining", "queued"}) {
      if (tier.contains(name)) point[role + "_" + name] = tier.at(name);
    }
  }
  for (const auto& [role, grown] : growth(status, previous_)) {
    for (const char* name : {"admitted", "redirected", "refused", "segment_fetches", "bytes_sent"}) {
      if (grown.contains(name)) point[role + "_" + name + "_rate"] = grown.at(name) / to_seconds(elapsed);
    }
    const double lookups = figure(grown, "hits") + figure(grown, "misses");
    if (lookups > 0) point[role + "_hit_ratio"] = figure(grown, "hits") / lookups;
  }

  points_.push_back(std::move(point));
  if (points_.size() > kMostPoints) points_.pop_front();
  previous_.clear();
  for (const NodeState& node : status.nodes) previous_[node.name] = node.figures;
}

}  // namespace tidewave::ops
