#include "ops/experience.h"

#include <algorithm>

#include "base/experience.h"
#include "base/text.h"

namespace tidewave::ops {
namespace {

NodeStatus::Figures quality_of(const NodeStatus::Figures& sums) {
  using namespace experience;
  const auto sum = [&](const char* name) { return figure(sums, name); };
  NodeStatus::Figures quality{{"traffic", 8 * sum(kBytes)}, {"reported_stalls", 60 * sum(kReportedStalls)}};
  if (sum(kPlayed) > 0) quality["bitrate"] = 8 * sum(kBytes) / sum(kPlayed);
  if (sum(kStarts) > 0) quality["startup_seconds"] = sum(kStarting) / sum(kStarts);
  if (sum(kFollowed) > 0) quality["rebuffering"] = sum(kStalled) / (sum(kFollowed) + sum(kStalled));
  return quality;
}

}  // namespace

std::vector<ViewerGroup> experience_of(const config::Cluster& cluster,
                                       const std::vector<Result<NodeReport>>& reports) {
  enum Kind : std::uint8_t { kAll, kChannel, kSite, kIsp };
  constexpr std::array kKindNames{"all", "channel", "site", "ISP"};
  std::array<std::map<std::string, NodeStatus::Figures>, kKindNames.size()> sums;
  for (std::size_t i = 0; i < reports.size(); ++i) {
    if (!reports[i] || cluster.nodes[i].role != Role::kEdge) continue;
    for (const auto& [key, value] : reports[i]->status.figures) {
      if (!key.starts_with(experience::kPrefix)) continue;
      std::string_view isp = key;
      const std::string name(take_until(isp, experience::kOfIsp));
      if (isp.empty()) sums[kSite][cluster.nodes[i].site][name] += value;
      sums[isp.empty() ? kAll : kIsp][std::string(isp)][name] += value;
    }
    for (const auto& [channel, figures] : reports[i]->status.channels) {
      for (const auto& [name, value] : figures) {
        if (name.starts_with(experience::kPrefix)) sums[kChannel][channel][name] += value;
      }
    }
  }
  std::vector<ViewerGroup> groups;
  for (std::size_t kind = 0; kind < sums.size(); ++kind) {
    const auto first = std::ssize(groups);
    for (const auto& [name, figures] : sums[kind]) {
      if (figure(figures, experience::kBytes) > 0)
        groups.push_back({kKindNames[kind], name, quality_of(figures)});
    }
    std::ranges::stable_sort(groups.begin() + first, groups.end(), std::greater(),
                             [](const ViewerGroup& group) { return group.figures.at("traffic"); });
  }
  return groups;
}

}  // namespace tidewave::ops
