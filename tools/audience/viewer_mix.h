// Turns a crowd's description into viewers.
#pragma once

#include <random>
#include <vector>

#include "audience/player.h"
#include "base/result.h"

namespace tidewave::audience {

std::uint64_t viewers_at(const std::vector<CurvePoint>& curve, Duration time);
// The first time after `now` at which the curve has no place for a viewer who came after `earlier` others.
Duration time_to_leave(const std::vector<CurvePoint>& curve, Duration now, std::uint64_t earlier);

class ViewerMix {
 public:
  // Fails if the crowd has no edge, or one of its edges has no channel.
  static Result<ViewerMix> make(const Plan& plan, const Crowd& crowd);

  Viewer draw(std::mt19937_64& random);

 private:
  using Choice = std::discrete_distribution<std::size_t>;

  Choice edge_;
  std::vector<Choice> channel_by_edge_;
  Choice rendition_;
  Choice habit_;
  double library_ = 0;
};

}  // namespace tidewave::audience
