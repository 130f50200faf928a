// Follows a few of the segments that a loop sends, to see how soon viewers acknowledge them.
//
// A slow viewer is late by itself, and a full link makes everybody late. So only viewers who have been
// keeping up are sampled, and "late" is measured against what is usual for this audience.
#pragma once

#include <vector>

#include "edge/delivery.h"
#include "edge/signals.h"

namespace tidewave::edge {

// The time within which a delivery counts as prompt. It follows the audience's slower deliveries, but only
// over tens of seconds, and so does not get used to a link that is filling up.
class PromptTime {
 public:
  // A delivery ended between these two times after it began.
  void add(Duration at_least, Duration at_most, Instant now);
  Duration limit() const;
  const UsualDelivery& usual() const { return usual_; }

 private:
  static constexpr Duration kLongestPrompt = 1600ms;

  std::vector<UsualDelivery> batch_;
  Instant batch_began_;
  std::vector<UsualDelivery> batches_;
  UsualDelivery usual_{.slow = kLongestPrompt};
};

class DeliverySampler {
 public:
  // Call just before sending a segment.
  void sending(const http::Responder& responder, const http::Response& response, bool keeps_up, Instant now);
  // What has been learnt since the last tick.
  Deliveries tick(Instant now);
  const UsualDelivery& usual() const { return prompt_.usual(); }

 private:
  struct Sample {
    Delivery delivery;
    Instant sent;
    Duration at_least{};  // It was last seen under way this long after.
    double weight = 0;    // How many bytes of all segments each of its bytes stands for.
    bool judged = false;
  };

  void weigh_new_samples();
  // Says whether the sample is finished with.
  bool follow(Sample& sample, Instant now, Deliveries& deliveries);

  std::vector<Sample> samples_;  // The last `new_samples_` were taken in this tick.
  std::size_t new_samples_ = 0;
  std::size_t tries_ = 0;
  double bytes_served_ = 0;
  double bytes_unrepresented_ = 0;
  PromptTime prompt_;
};

}  // namespace tidewave::edge
