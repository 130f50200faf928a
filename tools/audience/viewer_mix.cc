#include "audience/viewer_mix.h"

#include <algorithm>
#include <numeric>

namespace tidewave::audience {
namespace {

bool covers(const std::vector<std::string>& sites, const std::string& site) {
  return sites.empty() || std::ranges::find(sites, site) != sites.end();
}

double sum(const std::vector<double>& weights) {
  return std::accumulate(weights.begin(), weights.end(), 0.0);
}

std::discrete_distribution<std::size_t> choice(const std::vector<double>& weights) {
  return {weights.begin(), weights.end()};
}

}  // namespace

std::uint64_t viewers_at(const std::vector<CurvePoint>& curve, Duration time) {
  const auto after = std::ranges::upper_bound(curve, time, {}, &CurvePoint::at);
  if (after == curve.begin()) return 0;
  const CurvePoint& before = *(after - 1);
  if (after == curve.end()) return before.viewers;
  const double fraction = to_seconds(time - before.at) / to_seconds(after->at - before.at);
  return static_cast<std::uint64_t>(
      std::lerp(static_cast<double>(before.viewers), static_cast<double>(after->viewers), fraction));
}

Duration time_to_leave(const std::vector<CurvePoint>& curve, Duration now, std::uint64_t earlier) {
  const auto low = std::ranges::find_if(
      curve, [&](const CurvePoint& point) { return point.at > now && point.viewers <= earlier; });
  if (low == curve.end()) return Duration::max();
  if (low == curve.begin() || (low - 1)->viewers <= earlier) return now;
  const CurvePoint& high = *(low - 1);
  const double fraction =
      static_cast<double>(high.viewers - earlier - 1) / static_cast<double>(high.viewers - low->viewers);
  return high.at + std::chrono::duration_cast<Duration>((low->at - high.at) * fraction);
}

Result<ViewerMix> ViewerMix::make(const Plan& plan, const Crowd& crowd) {
  if (!std::ranges::is_sorted(crowd.curve, {}, &CurvePoint::at)) {
    return fail("the points of a crowd's curve are not in order of time");
  }
  ViewerMix mix;
  std::vector<double> edges;
  for (const Edge& edge : plan.edges) {
    edges.push_back(covers(crowd.sites, edge.site) ? edge.weight : 0);
    std::vector<double> channels;
    channels.reserve(plan.channels.size());
    for (const Channel& channel : plan.channels) {
      channels.push_back(covers(channel.sites, edge.site) ? channel.weight : 0);
    }
    if (edges.back() > 0 && sum(channels) <= 0)
      return fail("no channel has viewers at site \"{}\"", edge.site);
    mix.channel_by_edge_.push_back(edges.back() > 0 ? choice(channels) : Choice());
  }
  if (sum(edges) <= 0) return fail("a crowd has no edge: check its sites and the edges' weights");
  mix.edge_ = choice(edges);

  std::vector<double> renditions(plan.ladder.size());
  std::ranges::transform(plan.ladder, renditions.begin(), &Rung::share);
  if (sum(renditions) <= 0) return fail("no rendition of the ladder has a share of the viewers");
  mix.rendition_ = choice(renditions);

  const Habits& shares = crowd.habits;
  // In the order of Habit.
  std::vector<double> habits{
      0, shares.hoppers, shares.rewinders, shares.stormers, shares.slow_readers, shares.idlers};
  if (sum(habits) > 1 + 1e-9) return fail("the shares of a crowd's habits add up to more than 1");
  habits[0] = std::max(0.0, 1 - sum(habits));
  mix.habit_ = choice(habits);
  mix.library_ = plan.library;
  return mix;
}

Viewer ViewerMix::draw(std::mt19937_64& random) {
  const std::size_t edge = edge_(random);
  Viewer viewer{.edge = edge,
                .channel = channel_by_edge_[edge](random),
                .rendition = rendition_(random),
                .habit = static_cast<Habit>(habit_(random)),
                .lot = std::uniform_real_distribution<>()(random)};
  viewer.has_library =
      library_ > 0 && viewer.habit == Habit::kNone && std::bernoulli_distribution(library_)(random);
  return viewer;
}

}  // namespace tidewave::audience
