#include "edge/delivery_sampler.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr std::size_t kTriesPerTick = 8;
constexpr Duration kLongestFollow = 4s;

// The time allowed settles where this share of deliveries is late, between 200 ms and 1.6 s.
constexpr double kUsualLateShare = 0.1;
constexpr Duration kLongestPrompt = 1600ms;
constexpr double kMostStrictness = 8;
// It settles quickly at first, and then too slowly to get used to a link that is filling up.
constexpr double kVerdictsToSettle = 20;
constexpr double kLeastGain = 0.0002;

}  // namespace

void DeliverySampler::sending(const http::Responder& responder, std::size_t size, bool near_live,
                              Instant now) {
  bytes_served_ += static_cast<double>(size);
  const bool has_had_a_segment = std::exchange(responder.connection_note(), 1) != 0;
  if (!near_live || !has_had_a_segment || size == 0 || tries_ == kTriesPerTick) return;
  ++tries_;
  if (responder.undelivered() != 0) return;
  samples_.push_back({responder, now, size});
  ++new_samples_;
}

Deliveries DeliverySampler::tick(Instant now) {
  Deliveries deliveries{.bytes_served = std::exchange(bytes_served_, 0)};
  bytes_unrepresented_ += deliveries.bytes_served;
  weigh_new_samples();
  tries_ = 0;
  std::erase_if(samples_, [&](Sample& sample) { return follow(sample, now, deliveries); });
  if (samples_.empty()) bytes_unrepresented_ = 0;
  adapt(deliveries);
  return deliveries;
}

void DeliverySampler::weigh_new_samples() {
  const std::span fresh = std::span(samples_).last(std::exchange(new_samples_, 0));
  if (fresh.empty()) return;
  double sampled = 0;
  for (const Sample& sample : fresh) sampled += static_cast<double>(sample.undelivered);
  for (Sample& sample : fresh) sample.weight = bytes_unrepresented_ / sampled;
  bytes_unrepresented_ = 0;
}

bool DeliverySampler::follow(Sample& sample, Instant now, Deliveries& deliveries) const {
  const std::size_t undelivered = std::min(sample.undelivered, sample.responder.undelivered());
  deliveries.bytes_delivered += sample.weight * static_cast<double>(sample.undelivered - undelivered);
  sample.undelivered = undelivered;
  if (!sample.judged && (undelivered == 0 || now - sample.sent > kLongestPrompt / strictness_)) {
    sample.judged = true;
    ++(undelivered == 0 ? deliveries.prompt : deliveries.late);
  }
  return undelivered == 0 || now - sample.sent > kLongestFollow;
}

void DeliverySampler::adapt(const Deliveries& deliveries) {
  verdicts_ += deliveries.prompt + deliveries.late;
  const double gain = std::max(kLeastGain, 1 / (kVerdictsToSettle + verdicts_));
  // Lateness that would be a sign of congestion must not teach that it is usual any faster than this.
  const double late = std::min<double>(deliveries.late * (1 / kUsualLateShare - 1), 2.0 * deliveries.prompt);
  strictness_ = std::clamp(strictness_ * std::exp(gain * (deliveries.prompt - late)), 1.0, kMostStrictness);
}

}  // namespace tidewave::edge
