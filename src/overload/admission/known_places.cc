#include "overload/admission/known_places.h"

#include <algorithm>
#include <cmath>

namespace tidewave::overload {
namespace {

// From this share of its places on, a real core's estimate was within an eighth of what it then admitted.
constexpr double kProcessorShows = 0.8;
constexpr Duration kQuietMean = 30s;

}  // namespace

void KnownPlaces::add(const Decision& decision, double viewers, double most_bytes) {
  using enum Limit;
  const auto on = [&](Limit limit) { return decision.places[static_cast<std::size_t>(limit)]; };
  const bool is_quiet = is_quiet_processor(viewers, on(kProcessor), loops_);
  samples_ = std::min<double>(samples_ + 1, (is_quiet ? kQuietMean : kTrendWindow / 2) / kTick);
  if (!is_quiet && on_processor_ > 2 * on(kProcessor)) samples_ = 1;
  on_processor_ = std::lerp(on_processor_, std::min(on(kProcessor), viewers + kMostFree), 1 / samples_);

  limit_ = decision.allowance.limit;
  if (decision.allowance.places == 0) {
    places_ = 0;
    return;
  }
  const double processor = is_quiet ? std::min(on_processor_, kPlacesOfQuietLoop * loops_) : on_processor_;
  double places = processor;
  limit_ = kProcessor;
  for (const Limit limit : {kLink, kDescriptors, kViewers}) {
    if (on(limit) > places) continue;
    places = on(limit);
    limit_ = limit;
  }
  // The mean bitrate of so many is within a few percent of the whole audience's.
  const bool knows_audience = viewers >= std::min(kFewestViewers, kProcessorShows * places);
  bool is_known = viewers >= kProcessorShows * places;
  if (limit_ == kViewers) {
    // An operator's word stands for a link of unknown rate.
    const bool link_suffices =
        decision.link_bytes == kUnlimited || (most_bytes > 0 && decision.link_bytes >= most_bytes * places);
    is_known = knows_audience || link_suffices;
  } else if (limit_ != kProcessor) {
    is_known |= knows_audience && decision.link_bytes != kUnlimited;
  }
  places_ = is_known ? std::optional(std::max(1.0, std::floor(places))) : std::nullopt;
}

}  // namespace tidewave::overload
