#include "edge/link_gauge.h"

#include <algorithm>
#include <cmath>

namespace tidewave::edge {
namespace {

constexpr Duration kMemory = 4s;
constexpr Duration kLoadWindow = 2s;
// The share of late deliveries is taken over the shortest recent stretch that is this long and this well
// sampled.
constexpr Duration kShortestWindow = 250ms;
constexpr double kFewestVerdicts = 24;
// A full link drops packets, so at first only some deliveries are late. They must be too many to be chance.
constexpr double kCongestedShare = 0.2;
constexpr double kDeviations = 6;
constexpr double kLeastUsualShare = 0.015;
constexpr double kClearShare = 0.08;  // Above the usual one.
// With few viewers that takes too long, and a run of late ones tells as much if they are usually rare.
constexpr std::uint32_t kTellingRun = 4;
constexpr double kRarelyLate = 0.025;
constexpr int kQueueTicks = 2;
constexpr double kFewestUnhindered = 3;
constexpr double kUnhinderedShare = 0.15;
constexpr Duration kLateAgainWithin = 1s;
constexpr double kUsualFadePerTick = 0.998;
// Pacing makes a full link look clear now and then, often before its capacity has been learnt.
constexpr Duration kSuspectFor = 3s;

constexpr Duration kShortestLesson = 400ms;
// A learnt capacity may be out of date. It is doubted more and more, and dropped once it is plainly wrong or
// idle.
constexpr Duration kTrustedFor = 60s;
constexpr double kDoubtPerSecond = 0.01;
constexpr double kDisprovingUse = 1.15;
constexpr double kIdleUse = 0.5;

}  // namespace

void LinkGauge::add(const Deliveries& deliveries) {
  Deliveries& sum = ticks_.back().deliveries;
  sum.prompt += deliveries.prompt;
  sum.unhindered += deliveries.unhindered;
  sum.late += deliveries.late;
  sum.doubtful_prompt += deliveries.doubtful_prompt;
  sum.doubtful_late += deliveries.doubtful_late;
  sum.bytes_served += deliveries.bytes_served;
  sum.bytes_delivered += deliveries.bytes_delivered;
}

void LinkGauge::update(Instant now) {
  double served = 0;
  for (const Tick& tick : ticks_) {
    if (now - tick.began <= kLoadWindow) served += tick.deliveries.bytes_served;
  }
  bytes_per_second_ = served / to_seconds(kLoadWindow);

  learn(now, now - ticks_.back().began);
  judge(now);
  if (congested_since_ || (ticks_.back().deliveries.doubtful_late != 0 && !has_no_queue() &&
                           too_many_late(recent_verdicts(now, true).value_or(Deliveries{})))) {
    suspected_at_ = now;
  }

  ticks_.push_back({now});
  while (now - ticks_.front().began > kMemory) ticks_.pop_front();
}

std::optional<Deliveries> LinkGauge::recent_verdicts(Instant now, bool doubtful_too) const {
  Deliveries sum;
  for (auto tick = ticks_.rbegin(); tick != ticks_.rend(); ++tick) {
    sum.late += tick->deliveries.late + (doubtful_too ? tick->deliveries.doubtful_late : 0);
    sum.prompt += tick->deliveries.prompt + (doubtful_too ? tick->deliveries.doubtful_prompt : 0);
    if (sum.late + sum.prompt >= kFewestVerdicts && now - tick->began >= kShortestWindow) return sum;
  }
  return std::nullopt;
}

// A full link delays everybody. If many have just passed unhindered, the late ones have troubles of their
// own.
bool LinkGauge::has_no_queue() const {
  double unhindered = 0;
  double verdicts = 0;
  for (auto tick = ticks_.rbegin(); tick != ticks_.rend() && tick - ticks_.rbegin() < kQueueTicks; ++tick) {
    unhindered += tick->deliveries.unhindered;
    verdicts += tick->deliveries.late + tick->deliveries.prompt;
  }
  return unhindered >= std::max(kFewestUnhindered, kUnhinderedShare * verdicts);
}

double LinkGauge::usually_late(const Deliveries& recent) const {
  return (recent.late + recent.prompt) * std::max(kLeastUsualShare, usual_late_ / (usual_verdicts_ + 1));
}

bool LinkGauge::too_many_late(const Deliveries& recent) const {
  const double usual = usually_late(recent);
  return recent.late >= kCongestedShare * (recent.late + recent.prompt) &&
         recent.late >= usual + kDeviations * std::sqrt(usual + 1);
}

bool LinkGauge::is_suspect(Instant now) const {
  return suspected_at_ && now - *suspected_at_ < kSuspectFor;
}

void LinkGauge::judge(Instant now) {
  const Deliveries recent = recent_verdicts(now, false).value_or(Deliveries{});
  const double verdicts = recent.late + recent.prompt;
  const double usual = usually_late(recent);
  const Deliveries& last = ticks_.back().deliveries;
  late_in_a_row_ = last.prompt == 0 ? late_in_a_row_ + last.late : 0;
  if (last.late != 0) late_at_ = now;
  if (has_no_queue() || recent.late <= usual + kClearShare * verdicts || now - late_at_ > kLateAgainWithin) {
    congested_since_.reset();
  } else if (!congested_since_ &&
             (too_many_late(recent) || (late_in_a_row_ >= kTellingRun && usual <= kRarelyLate * verdicts))) {
    congested_since_ = now;
    delivered_while_congested_ = 0;
  }
  if (congested_since_) return;
  usual_late_ = usual_late_ * kUsualFadePerTick + last.late;
  usual_verdicts_ = usual_verdicts_ * kUsualFadePerTick + last.late + last.prompt;
}

// What a full link delivers is its capacity.
void LinkGauge::learn(Instant now, Duration elapsed) {
  if (congested_since_) {
    congested_at_ = now;
    delivered_while_congested_ += ticks_.back().deliveries.bytes_delivered;
    const Duration lesson = now - *congested_since_;
    if (lesson >= kShortestLesson && delivered_while_congested_ > 0) {
      capacity_ = delivered_while_congested_ / to_seconds(lesson);
    }
    return;
  }
  if (!capacity_) return;
  const Duration calm = now - congested_at_;
  if (calm > kTrustedFor) *capacity_ *= 1 + kDoubtPerSecond * to_seconds(elapsed);
  if ((calm > kMemory && *use() > kDisprovingUse) || (calm > kTrustedFor && *use() < kIdleUse))
    capacity_.reset();
}

std::optional<double> LinkGauge::use() const {
  return capacity_ ? std::optional(bytes_per_second_ / *capacity_) : std::nullopt;
}

}  // namespace tidewave::edge
