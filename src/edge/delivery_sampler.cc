#include "edge/delivery_sampler.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr std::size_t kTriesPerTick = 12;
constexpr Duration kLongestFollow = 4s;

constexpr Duration kShortestPrompt = 150ms;
constexpr Duration kBatchTime = 2s;
constexpr std::size_t kLeastBatch = 20;
constexpr std::size_t kBatchesKept = 15;

Duration quantile(std::vector<UsualDelivery> values, Duration UsualDelivery::*kind, double share) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size()));
  std::ranges::nth_element(values, nth, {}, kind);
  return (*nth).*kind;
}

}  // namespace

void PromptTime::add(Duration at_least, Duration at_most, Instant now) {
  if (batch_.empty()) batch_began_ = now;
  batch_.push_back({at_least, at_most});
  if (batch_.size() < kLeastBatch || now - batch_began_ < kBatchTime) return;
  batches_.push_back(
      {quantile(batch_, &UsualDelivery::quick, 0.3), quantile(batch_, &UsualDelivery::slow, 0.9)});
  batch_.clear();
  if (batches_.size() > kBatchesKept) batches_.erase(batches_.begin());
  usual_ = {quantile(batches_, &UsualDelivery::quick, 0.5),
            std::min(quantile(batches_, &UsualDelivery::slow, 0.5), kLongestPrompt)};
}

Duration PromptTime::limit() const {
  return std::clamp(usual_.slow * 3 / 2, kShortestPrompt, kLongestPrompt);
}

void DeliverySampler::sending(const http::Responder& responder, const http::Response& response, bool keeps_up,
                              Instant now) {
  bytes_served_ += static_cast<double>(response.body.size());
  if (!keeps_up || tries_ == kTriesPerTick) return;
  ++tries_;
  if (responder.undelivered() != 0) return;
  samples_.push_back({Delivery(responder, response), now});
  ++new_samples_;
}

Deliveries DeliverySampler::tick(Instant now) {
  Deliveries deliveries{.bytes_served = std::exchange(bytes_served_, 0)};
  bytes_unrepresented_ += deliveries.bytes_served;
  weigh_new_samples();
  tries_ = 0;
  std::erase_if(samples_, [&](Sample& sample) { return follow(sample, now, deliveries); });
  if (samples_.empty()) bytes_unrepresented_ = 0;
  return deliveries;
}

void DeliverySampler::weigh_new_samples() {
  const std::span fresh = std::span(samples_).last(std::exchange(new_samples_, 0));
  if (fresh.empty()) return;
  double sampled = 0;
  for (const Sample& sample : fresh) sampled += static_cast<double>(sample.delivery.left());
  for (Sample& sample : fresh) sample.weight = bytes_unrepresented_ / sampled;
  bytes_unrepresented_ = 0;
}

bool DeliverySampler::follow(Sample& sample, Instant now, Deliveries& deliveries) {
  deliveries.bytes_delivered += sample.weight * static_cast<double>(sample.delivery.advance());
  const std::size_t undelivered = sample.delivery.left();
  if (!sample.judged && (undelivered == 0 || now - sample.sent > prompt_.limit())) {
    sample.judged = true;
    ++(undelivered == 0 ? deliveries.prompt : deliveries.late);
    if (undelivered == 0 && sample.at_least <= usual().quick) ++deliveries.unhindered;
  }
  if (undelivered != 0) sample.at_least = now - sample.sent;
  if (undelivered != 0 && sample.at_least < kLongestFollow) return false;
  prompt_.add(sample.at_least, now - sample.sent, now);
  return true;
}

}  // namespace tidewave::edge
