#include "ops/status/experience.h"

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
        groups.push_back({kKindNames[kind], name, quality_of(figures),
                          figure(figures, experience::kFollowed) + figure(figures, experience::kStalled)});
    }
    std::ranges::stable_sort(groups.begin() + first, groups.end(), std::greater(),
                             [](const ViewerGroup& group) { return group.figures.at("traffic"); });
  }
  return groups;
}

std::vector<std::string> troubles_of_isps(const std::vector<ViewerGroup>& groups) {
  constexpr double kHarmfulShare = 0.02;  // As in the alert ViewersRebuffer.
  constexpr double kFewestViewers = 5;
  const auto stalled = [](const ViewerGroup& of) { return of.followed * figure(of.figures, "rebuffering"); };
  std::vector<std::string> troubles;
  for (const ViewerGroup& isp : groups) {
    const double share = figure(isp.figures, "rebuffering");
    if (isp.kind != "ISP" || isp.followed < kFewestViewers || share <= kHarmfulShare) continue;
    std::string text = fmt::format("viewers of {} rebuffer for {:.0f}% of the time", isp.name, 100 * share);
    const ViewerGroup& all = groups.front();
    const double others = all.followed - isp.followed;
    const double their_share = others < 1 ? 0 : std::max(0.0, stalled(all) - stalled(isp)) / others;
    if (others >= 1) text += fmt::format(", and the others for {:.0f}%", 100 * their_share);
    const std::string_view asn = experience::read_isp_title(isp.name).asn;
    if (2 * their_share < share && !asn.empty())
      text += fmt::format("; if the link to it is full, run `tidewave ceiling --isp {} RATE`", asn);
    troubles.push_back(std::move(text));
  }
  return troubles;
}

}  // namespace tidewave::ops
