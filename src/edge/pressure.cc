#include "edge/pressure.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace tidewave::edge {
namespace {

constexpr double kShortLadderShare = 0.8;
constexpr double kRationingShare = 0.95;

constexpr Duration kMemory = 2s;
constexpr std::size_t kLoopDelayTicks = 5;  // A median of these, so that one pause is not taken for load.
constexpr Duration kFullLoopDelay = 200ms;
constexpr Duration kStrainedLoopDelay = 500ms;
constexpr Duration kProcessorSmoothing = 500ms;

// A newcomer fetches three segments at once. While many do, a full link says little about the steady load.
constexpr double kFewJoins = 0.05;
constexpr Duration kLongCongestion = 3s;

// Above this share joins are paced, so that their start-up fits into what is left.
constexpr double kPacedProcessorShare = 0.7;
constexpr double kProcessorSecondsPerJoin = 2;
constexpr double kLinkSecondsPerJoin = 6;
constexpr double kLeastPace = 2;

void limit_places(Allowance& allowance, std::size_t places, Limit limit) {
  if (places >= allowance.places) return;
  allowance.places = places;
  allowance.places_limit = limit;
}

void limit_pace(Allowance& allowance, double pace, Limit limit) {
  if (allowance.joins_per_second && pace >= *allowance.joins_per_second) return;
  allowance.joins_per_second = pace;
  allowance.pace_limit = limit;
}

// `seconds_per_join` is what a start-up costs, in seconds of playing.
double pace_for(std::size_t viewers, double use, double seconds_per_join) {
  const double spare_places = static_cast<double>(viewers) * (1 - use) / use;
  return std::max(kLeastPace, spare_places / seconds_per_join);
}

}  // namespace

Limit Assessment::tightest() const {
  return static_cast<Limit>(std::ranges::max_element(use) - use.begin());
}

double Assessment::level() const {
  return std::min(1.0, std::ranges::max(use));
}

Assessment Pressure::assess(const Signs& signs, const LinkGauge& link, Instant now) {
  remember(signs, now);
  if (!signs.lowered) {
    viewers_when_lowered_.reset();
  } else if (link.use() && !viewers_when_lowered_) {
    viewers_when_lowered_ = signs.viewers;
  }

  const Duration loop_delay = usual_loop_delay();
  Assessment assessment;
  assessment[Limit::kViewers] =
      signs.max_viewers == 0 ? 0
                             : static_cast<double>(signs.viewers) / static_cast<double>(signs.max_viewers);
  assessment[Limit::kProcessor] = processor_;
  assessment[Limit::kLoopDelay] = to_seconds(loop_delay) / to_seconds(kFullLoopDelay);
  assessment[Limit::kLink] = link.congested_since() ? 1 : std::min(link.use().value_or(0), kAdmissionShare);
  assessment[Limit::kMemory] = signs.vitals.memory;
  assessment[Limit::kDescriptors] = signs.vitals.descriptors;
  assessment.allowance = allowance(signs, assessment);

  // Fewer bytes help only where bytes are what costs.
  const double work =
      std::max({assessment[Limit::kProcessor], assessment[Limit::kLoopDelay], assessment[Limit::kLink]});
  assessment.short_ladder = work >= kShortLadderShare;
  assessment.rationing = work >= kRationingShare;
  assessment.strained = loop_delay >= kStrainedLoopDelay || link_is_strained(signs, link, now);
  return assessment;
}

void Pressure::remember(const Signs& signs, Instant now) {
  const Duration elapsed = past_.empty() ? 0s : now - past_.back().at;
  const double weight = 1 - std::exp(-to_seconds(elapsed) / to_seconds(kProcessorSmoothing));
  processor_ += weight * (signs.vitals.processor - processor_);
  past_.push_back({now, signs.admitted, signs.loop_delay});
  while (past_.size() > kLoopDelayTicks && now - past_.front().at > kMemory) past_.pop_front();
}

Duration Pressure::usual_loop_delay() const {
  if (past_.size() < kLoopDelayTicks) return {};
  std::array<Duration, kLoopDelayTicks> delays{};
  std::transform(past_.end() - kLoopDelayTicks, past_.end(), delays.begin(),
                 [](const Past& past) { return past.loop_delay; });
  std::ranges::sort(delays);
  return delays[kLoopDelayTicks / 2];
}

bool Pressure::link_is_strained(const Signs& signs, const LinkGauge& link, Instant now) const {
  if (!link.congested_since()) return false;
  const auto joins = static_cast<double>(signs.admitted - past_.front().admitted);
  return joins <= kFewJoins * static_cast<double>(signs.viewers) ||
         now - *link.congested_since() >= kLongCongestion;
}

Allowance Pressure::allowance(const Signs& signs, const Assessment& assessment) const {
  Allowance allowance;
  if (signs.draining) limit_places(allowance, 0, Limit::kDraining);
  for (const Limit limit : {Limit::kMemory, Limit::kDescriptors}) {
    if (assessment[limit] >= kAdmissionShare) limit_places(allowance, 0, limit);
  }
  if (signs.max_viewers != 0) {
    const auto places = static_cast<std::size_t>(kAdmissionShare * static_cast<double>(signs.max_viewers));
    limit_places(allowance, std::max<std::size_t>(1, places), Limit::kViewers);
  }
  // The room that lowering makes is owed to those who were lowered.
  if (viewers_when_lowered_) limit_places(allowance, *viewers_when_lowered_, Limit::kLink);

  for (const Limit limit : {Limit::kLink, Limit::kProcessor, Limit::kLoopDelay}) {
    if (assessment[limit] >= kAdmissionShare) limit_pace(allowance, 0, limit);
  }
  if (const double use = assessment[Limit::kLink]; use > 0) {
    limit_pace(allowance, pace_for(signs.viewers, use, kLinkSecondsPerJoin), Limit::kLink);
  }
  if (const double use = assessment[Limit::kProcessor]; use >= kPacedProcessorShare) {
    limit_pace(allowance, pace_for(signs.viewers, use, kProcessorSecondsPerJoin), Limit::kProcessor);
  }
  return allowance;
}

}  // namespace tidewave::edge
