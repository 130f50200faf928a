#include "edge/pressure.h"

#include <algorithm>
#include <cmath>

namespace tidewave::edge {
namespace {

constexpr double kShortLadderShare = 0.8;
constexpr double kRationingShare = 0.95;

constexpr Duration kMemory = 2s;
constexpr std::size_t kLoopDelayTicks = 5;  // A median of these, so that one pause is not taken for load.
constexpr Duration kFullLoopDelay = 200ms;
constexpr Duration kStrainedRequestWait = 500ms;
constexpr std::size_t kStrainTicks = 15;
// Below this it is requests that cost, not bytes, and lowering would not help the processor.
constexpr double kHeavyBytesPerViewerSecond = 30'000;
constexpr Duration kProcessorSmoothing = 500ms;

// A newcomer fetches three segments at once. While many do, a full link says little about the steady load.
constexpr double kSteadyShareInRush = 0.9;
constexpr double kSureOverload = 1.35;
constexpr Duration kRushLasts = 7s;

// Above this share joins are paced, so that their start-up fits into what is left.
constexpr double kPacedProcessorShare = 0.7;
constexpr double kProcessorSecondsPerJoin = 2;
constexpr double kLinkSecondsPerJoin = 6;
constexpr double kLeastPace = 2;
// Delay shows only once the processor is used up. An edge that has seen that happen takes the first signs
// of it for the limit, which keeps a reserve.
constexpr Duration kLimitRemembered = 60s;
constexpr double kStillDelayedShare = 0.3;
// A quota that cannot be read shows as short stops, well before requests pile up. This many of them take
// about half of kMemory.
constexpr Duration kLeastStop = 40ms;
constexpr std::ptrdiff_t kTellingStops = 10;
// Load swings with each round of segments, so a lull within one shows no room.
constexpr Duration kClosedAfterDelay = 2s;
// Delay is put down to the viewers only if they are many, and newcomers few beside them.
constexpr std::size_t kLeastTellingViewers = 1000;
constexpr double kCalmNewcomersPerViewerSecond = 0.1;
// After this long with no delay at all, whatever took the processor has gone.
constexpr Duration kRoomForgotten = 10s;
constexpr double kSuspectLinkGrowthPerSecond = 0.02;

constexpr Duration kPacedAfterFull = 3s;
// An edge with few viewers takes seconds to see that its link is full, so it also takes its site's word for
// it, until the segments listed before the cut have been delivered.
constexpr Duration kPacedAfterLowering = 8s;
constexpr Duration kBusyAfterDelay = 10s;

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

bool is_within(Duration span, std::optional<Instant> since, Instant now) {
  return since && now - *since < span;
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
  if (link.congested_since()) link_full_at_ = now;
  if (signs.lowered) {
    if (!lowered_at_) lowered_at_ = now;
    if (link.use() && !viewers_when_lowered_) viewers_when_lowered_ = signs.viewers;
  } else {
    lowered_at_.reset();
    viewers_when_lowered_.reset();
  }

  const bool bytes_cost =
      link.bytes_per_second() >= kHeavyBytesPerViewerSecond * static_cast<double>(signs.viewers);
  Assessment assessment;
  assessment[Limit::kViewers] =
      signs.max_viewers == 0 ? 0
                             : static_cast<double>(signs.viewers) / static_cast<double>(signs.max_viewers);
  // Larger batches save nothing on bytes.
  assessment[Limit::kProcessor] = bytes_cost ? std::max(processor_, quota_) : processor_;
  assessment[Limit::kLoopDelay] = to_seconds(usual_loop_delay()) / to_seconds(kFullLoopDelay);
  assessment[Limit::kLink] = link.congested_since() ? 1 : std::min(link.use().value_or(0), kAdmissionShare);
  assessment[Limit::kMemory] = signs.vitals.memory;
  assessment[Limit::kDescriptors] = signs.vitals.descriptors;
  // A loop that has used up a small quota does much more in larger batches, so that alone refuses nobody.
  const bool knows_limit =
      quota_ >= kAdmissionShare || keeps_being_stopped() || is_within(kLimitRemembered, delayed_at_, now);
  if (signs.mobbed || assessment[Limit::kLoopDelay] >= (knows_limit ? kStillDelayedShare : kAdmissionShare))
    delayed_at_ = now;
  learn_room(signs, now);
  assessment.allowance = allowance(signs, link, assessment, now);

  // Fewer bytes help only where bytes are what costs.
  const double work =
      std::max({assessment[Limit::kProcessor], assessment[Limit::kLoopDelay], assessment[Limit::kLink]});
  assessment.short_ladder = work >= kShortLadderShare;
  assessment.rationing = work >= kRationingShare;
  assessment.pacing = must_pace(assessment, now);
  assessment.strained = link_is_strained(signs, link, now) || (bytes_cost && processor_is_strained());
  return assessment;
}

void Pressure::remember(const Signs& signs, Instant now) {
  const Duration elapsed = past_.empty() ? 0s : now - past_.back().at;
  const double weight = 1 - std::exp(-to_seconds(elapsed) / to_seconds(kProcessorSmoothing));
  processor_ += weight * (signs.vitals.processor - processor_);
  quota_ += weight * (signs.vitals.quota - quota_);
  past_.push_back({now, signs.viewers, signs.admitted, signs.refused, signs.timer_delay, signs.request_wait});
  while (past_.size() > kLoopDelayTicks && now - past_.front().at > kMemory) past_.pop_front();
}

Duration Pressure::usual_loop_delay() const {
  if (past_.size() < kLoopDelayTicks) return {};
  std::array<Duration, kLoopDelayTicks> delays{};
  std::transform(past_.end() - kLoopDelayTicks, past_.end(), delays.begin(),
                 [](const Past& past) { return std::max(past.timer_delay, past.request_wait); });
  std::ranges::sort(delays);
  return delays[kLoopDelayTicks / 2];
}

bool Pressure::keeps_being_stopped() const {
  const auto was_stopped = [](const Past& past) { return past.timer_delay >= kLeastStop; };
  return std::ranges::count_if(past_, was_stopped) >= kTellingStops;
}

bool Pressure::keeps_being_late() const {
  const auto was_late = [](const Past& past) {
    return past.request_wait >= kStillDelayedShare * kFullLoopDelay;
  };
  return 2 * std::ranges::count_if(past_, was_late) > kMemory / kTick;
}

// Closing only while there is delay would fill the reserve in the lulls. The first delay among stops comes
// where the reserve begins, and requests keep waiting once it is gone.
void Pressure::learn_room(const Signs& signs, Instant now) {
  if (std::max(signs.timer_delay, signs.request_wait) >= kLeastStop) slightly_delayed_at_ = now;
  if (room_ &&
      (!is_within(kRoomForgotten, slightly_delayed_at_, now) || now - room_->shown_at >= kLimitRemembered))
    room_.reset();

  // The signs may be of viewers who have just left.
  const auto viewers = static_cast<double>(std::ranges::max(past_, {}, &Past::viewers).viewers);
  const auto newcomers =
      static_cast<double>(signs.admitted + signs.refused - past_.front().admitted - past_.front().refused);
  if (newcomers > kCalmNewcomersPerViewerSecond * viewers * to_seconds(kMemory)) crowded_at_ = now;

  if (signs.viewers < kLeastTellingViewers || delayed_at_ != now) return;
  const bool is_full = keeps_being_late();
  if (!is_full && !keeps_being_stopped()) return;
  if (room_) room_->shown_at = now;
  if (is_within(kMemory, crowded_at_, now)) return;
  const auto places = static_cast<std::size_t>(is_full ? kAdmissionShare * viewers : viewers);
  room_ = {room_ ? std::min(room_->places, places) : places, now};
}

bool Pressure::must_pace(const Assessment& assessment, Instant now) const {
  if (assessment[Limit::kLink] > 0 || is_within(kPacedAfterFull, link_full_at_, now)) return true;
  // Pacing costs processor time, which may be what the site is short of.
  const bool is_busy =
      is_within(kBusyAfterDelay, delayed_at_, now) || assessment[Limit::kProcessor] >= kPacedProcessorShare;
  return is_within(kPacedAfterLowering, lowered_at_, now) && !is_busy;
}

// Requests wait although the loops run on time. A process that keeps being paused gains nothing from fewer
// bytes.
bool Pressure::processor_is_strained() const {
  const Duration longest_pause = std::ranges::max(past_, {}, &Past::timer_delay).timer_delay;
  return past_.size() >= kStrainTicks &&
         std::all_of(past_.end() - kStrainTicks, past_.end(), [&](const Past& past) {
           return past.request_wait >= longest_pause + kStrainedRequestWait;
         });
}

bool Pressure::link_is_strained(const Signs& signs, const LinkGauge& link, Instant now) {
  const double joins_per_second =
      static_cast<double>(signs.admitted - past_.front().admitted) / to_seconds(kMemory);
  const auto viewers = static_cast<double>(signs.viewers + 1);
  const double steady_share = viewers / (viewers + kLinkSecondsPerJoin * joins_per_second);
  // A rush that the link carried is over, and explains nothing that comes later.
  if (steady_share <= rush_.steady_share || now - rush_.at >= kRushLasts || !link.is_suspect(now)) {
    rush_ = {now, steady_share};
  }

  if (!link.congested_since()) return false;
  return rush_.steady_share >= kSteadyShareInRush ||
         link.use().value_or(0) * rush_.steady_share >= kSureOverload ||
         now - *link.congested_since() >= kRushLasts;
}

Allowance Pressure::allowance(const Signs& signs, const LinkGauge& link, const Assessment& assessment,
                              Instant now) const {
  Allowance allowance;
  if (signs.draining) limit_places(allowance, 0, Limit::kDraining);
  for (const Limit limit : {Limit::kMemory, Limit::kDescriptors}) {
    if (assessment[limit] >= kAdmissionShare) limit_places(allowance, 0, limit);
  }
  if (signs.max_viewers != 0) {
    const auto places = static_cast<std::size_t>(kAdmissionShare * static_cast<double>(signs.max_viewers));
    limit_places(allowance, std::max<std::size_t>(1, places), Limit::kViewers);
  }
  if (room_) limit_places(allowance, room_->places, Limit::kLoopDelay);
  // The room that lowering makes is owed to those who were lowered.
  if (viewers_when_lowered_) limit_places(allowance, *viewers_when_lowered_, Limit::kLink);

  for (const Limit limit : {Limit::kLink, Limit::kProcessor}) {
    if (assessment[limit] >= kAdmissionShare) limit_pace(allowance, 0, limit);
  }
  if (const double use = assessment[Limit::kLink]; use > 0) {
    limit_pace(allowance, pace_for(signs.viewers, use, kLinkSecondsPerJoin), Limit::kLink);
  }
  if (const double use = assessment[Limit::kProcessor]; use >= kPacedProcessorShare) {
    limit_pace(allowance, pace_for(signs.viewers, use, kProcessorSecondsPerJoin), Limit::kProcessor);
  }
  if (is_within(kClosedAfterDelay, delayed_at_, now)) limit_pace(allowance, 0, Limit::kLoopDelay);
  if (link.is_suspect(now)) {
    const double growth = kSuspectLinkGrowthPerSecond * static_cast<double>(signs.viewers);
    limit_pace(allowance, std::max(kLeastPace, growth), Limit::kLink);
  }
  return allowance;
}

}  // namespace tidewave::edge
