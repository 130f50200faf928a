#include "rehearse/scenario.h"

#include <algorithm>
#include <cmath>

namespace tidewave::rehearse {
namespace {

constexpr const char* kCapacitySetting = "max_viewers";
constexpr Duration kSmallLength = 40s;
constexpr Duration kPowerCutLength = 4s;
constexpr int kSmallSite = 7;  // The least in which the reserve covers an edge's death.
constexpr int kProbesPerEdge = 2;
constexpr int kDescriptorsBesideViewers = 80;

void compress_time(Scenario& scenario, double factor) {
  const auto compress = [&](Duration& time) { time = from_seconds(to_seconds(time) * factor); };
  compress(scenario.length);
  for (audience::CurvePoint& point : scenario.curve) compress(point.at);
  for (Step& step : scenario.steps) {
    compress(step.period.from);
    compress(step.period.until);
  }
}

void shrink(Scenario& scenario, Size& size) {
  if (scenario.length > kSmallLength) {
    compress_time(scenario, to_seconds(kSmallLength) / to_seconds(scenario.length));
  }
  for (Step& step : scenario.steps) step.share = step.small_share > 0 ? step.small_share : step.share;
  if (!scenario.small_set_aside_after.empty())
    scenario.settings[config::Role::kOrigin]["set_aside_after"] = scenario.small_set_aside_after;
  scenario.sites = std::min(scenario.sites, std::max(2 + scenario.isps, scenario.regions));
  scenario.side_channels = std::min(scenario.side_channels, scenario.small_side_channels);
  if (size.shields == 0) size.shields = std::min(scenario.shields, std::max(4, 2 * scenario.regions));
  if (size.edges == 0) size.edges = std::min(scenario.edges, kSmallSite * scenario.sites);
  // A set capacity counts viewers, and a few dozen are too few to fill it evenly.
  if (capacity_in(scenario.settings[config::Role::kEdge]))
    scenario.byte_scale = std::min(scenario.byte_scale, 0.01);
  const double affordable = scenario.byte_scale > 0.1 ? 35 : 350;
  if (size.viewers == 0) size.viewers = scenario.small_viewers;
  if (size.viewers == 0) size.viewers = std::min<std::uint64_t>(scenario.peak_viewers(), affordable);
}

}  // namespace

std::vector<std::string> Scenario::channels() const {
  std::vector<std::string> names{"match"};
  for (int side = 0; side < side_channels; ++side) names.push_back(fmt::format("side-{}", side));
  return names;
}

std::uint64_t Scenario::peak_viewers() const {
  return std::ranges::max(curve, {}, &audience::CurvePoint::viewers).viewers;
}

std::optional<Period> Scenario::power_cut() const {
  if (!power_cut_after) return std::nullopt;
  return Period{length + *power_cut_after, length + *power_cut_after + kPowerCutLength};
}

std::optional<std::int64_t> capacity_in(const config::Values& settings) {
  const auto found = settings.find(kCapacitySetting);
  if (found == settings.end() || !std::holds_alternative<std::int64_t>(found->second)) return std::nullopt;
  return std::get<std::int64_t>(found->second);
}

Scenario resized(Scenario scenario, Size size) {
  if (size.small) shrink(scenario, size);
  const double audience_factor = size.viewers == 0 ? 1 : 1.0 * size.viewers / scenario.peak_viewers();
  const double fleet_factor = size.edges == 0 ? 1 : 1.0 * size.edges / scenario.edges;
  if (size.shields != 0) scenario.shields = size.shields;
  if (size.edges != 0) scenario.edges = size.edges;
  scenario.sites = std::min(scenario.sites, scenario.edges);
  scenario.isps = std::min(scenario.isps, scenario.sites - 1);
  scenario.regions = std::min({scenario.regions, scenario.sites, scenario.shields});

  for (audience::CurvePoint& point : scenario.curve)
    point.viewers = std::llround(point.viewers * audience_factor);
  for (Step& step : scenario.steps) {
    step.viewers = std::llround(step.viewers * audience_factor);
    // These hold places, as viewers do.
    if (step.rudeness == audience::Rudeness::kReadSlowly || step.rudeness == audience::Rudeness::kStopReading)
      step.count = std::ceil(static_cast<double>(step.count) * audience_factor / fleet_factor);
  }

  // What an edge needs beside its viewers does not shrink with them.
  const auto per_edge = [&](std::int64_t limit, int fixed) -> std::int64_t {
    return fixed + std::llround(std::max<std::int64_t>(limit - fixed, 0) * audience_factor / fleet_factor);
  };
  config::Values& edge = scenario.settings[config::Role::kEdge];
  if (const std::int64_t capacity = capacity_in(edge).value_or(0); capacity > kProbesPerEdge) {
    edge[kCapacitySetting] = per_edge(capacity, kProbesPerEdge);
  }
  if (scenario.edge_descriptors > kDescriptorsBesideViewers) {
    scenario.edge_descriptors = per_edge(scenario.edge_descriptors, kDescriptorsBesideViewers);
  }
  return scenario;
}

Size size_for_cores(unsigned cores) {
  const int used = std::clamp<int>(cores, 2, 32);
  return {.shields = std::max(4, used * 5 / 4),
          .edges = std::max(8, used * 25 / 4),
          .viewers = 3125U * static_cast<std::uint64_t>(used)};
}

}  // namespace tidewave::rehearse
