#include "edge/delivery_sampler.h"

#include <algorithm>
#include <span>
#include <utility>

namespace tidewave::edge {
namespace {

constexpr std::size_t kTriesPerTick = 12;
constexpr Duration kLongestFollow = 4s;

constexpr Duration kUnhindered = 40ms;
constexpr Duration kShortestPrompt = 150ms;
constexpr Duration kLongestPrompt = 1600ms;
constexpr Duration kBatchTime = 2s;
constexpr std::size_t kLeastBatch = 20;
constexpr std::size_t kBatchesKept = 15;

Duration quantile(std::vector<Duration> values, double share) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size()));
  std::ranges::nth_element(values, nth);
  return *nth;
}

}  // namespace

void PromptTime::add(Duration delivery, Instant now) {
  if (batch_.empty()) batch_began_ = now;
  batch_.push_back(delivery);
  if (batch_.size() < kLeastBatch || now - batch_began_ < kBatchTime) return;
  slow_of_batches_.push_back(quantile(std::exchange(batch_, {}), 0.9));
  if (slow_of_batches_.size() > kBatchesKept) slow_of_batches_.pop_front();
  usual_slow_ = quantile({slow_of_batches_.begin(), slow_of_batches_.end()}, 0.5);
}

Duration PromptTime::limit() const {
  return std::clamp(usual_slow() * 3 / 2, kShortestPrompt, kLongestPrompt);
}

Duration PromptTime::usual_slow() const {
  return std::min(usual_slow_.value_or(kLongestPrompt), kLongestPrompt);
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
    if (undelivered == 0 && now - sample.sent <= kUnhindered) ++deliveries.unhindered;
  }
  if (undelivered != 0 && now - sample.sent < kLongestFollow) return false;
  prompt_.add(now - sample.sent, now);
  return true;
}

}  // namespace tidewave::edge
