#include "ops/status/experience.h"

#include <algorithm>

#include "base/experience.h"
#include "base/text.h"
#include "ops/status/status_format.h"
#include "timeline/site.h"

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

constexpr double kHarmfulShare = 0.02;  // As in the alert ViewersRebuffer.
constexpr double kFewestFollowed = 5;

// Both are counts of viewers.
struct Waiting {
  double followed = 0;
  double stalled = 0;

  double share() const { return followed < 1 ? 0 : stalled / followed; }
  bool is_harmful() const { return followed >= kFewestFollowed && share() > kHarmfulShare; }
  Waiting without(const Waiting& some) const {
    return {followed - some.followed, std::max(0.0, stalled - some.stalled)};
  }
};

Waiting waiting_of(const ViewerGroup& group) {
  return {group.followed, group.followed * figure(group.figures, "rebuffering")};
}

std::string trouble_of_isp(const ViewerGroup& isp, const Waiting& others,
                           const NodeStatus::Figures& ceilings) {
  const double share = waiting_of(isp).share();
  std::string text = fmt::format("viewers of {} rebuffer for {:.0f}% of the time", isp.name, 100 * share);
  const std::string_view asn = experience::read_isp_title(isp.name).asn;
  const double ceiling = figure(ceilings, timeline::isp_key(parse_number<std::uint32_t>(asn).value_or(0)));
  if (ceiling != 0) text += fmt::format(", under its ceiling of {:.2f} Mbit/s", ceiling / 1e6);
  if (others.followed >= 1) text += fmt::format(", and the others for {:.0f}%", 100 * others.share());
  if (2 * others.share() < share && !asn.empty() && ceiling == 0)
    text += fmt::format("; if the link to it is full, run `tidewave ceiling --isp {} RATE`", asn);
  return text;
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

std::vector<std::string> troubles_of_viewers(const std::vector<ViewerGroup>& groups,
                                             const NodeStatus::Figures& ceilings) {
  if (groups.empty()) return {};
  const Waiting all = waiting_of(groups.front());
  Waiting unexplained = all;
  std::vector<std::string> troubles;
  std::vector<std::string> sites;
  for (const ViewerGroup& group : groups) {
    const Waiting own = waiting_of(group);
    if (group.kind == "site" && own.is_harmful()) sites.push_back(group.name);
    if (group.kind != "ISP" || !own.is_harmful()) continue;
    troubles.push_back(trouble_of_isp(group, all.without(own), ceilings));
    unexplained = unexplained.without(own);
  }
  if (unexplained.is_harmful()) {
    troubles.push_back(fmt::format("{}viewers rebuffer for {:.0f}% of the time",
                                   troubles.empty() ? "" : "the other ", 100 * unexplained.share()));
  } else if (troubles.empty() && !sites.empty()) {
    troubles.push_back(fmt::format("viewers rebuffer for over {:.0f}% of the time at {}", 100 * kHarmfulShare,
                                   list_briefly(sites)));
  }
  return troubles;
}

}  // namespace tidewave::ops
