// How many viewers an edge will admit in all, as far as it can tell. Only operators are shown this.
//
// Admission needs no more than to be right as the edge gets full. What a quiet processor could carry is
// extrapolated from its overhead, and can be wrong twentyfold. See journal/true-capacity.md.
// Does no I/O and reads no clock.
#pragma once

#include <optional>

#include "overload/admission/controller.h"

namespace tidewave::overload {

class KnownPlaces {
 public:
  explicit KnownPlaces(std::size_t loops) : loops_(static_cast<double>(loops)) {}

  // Call every tick. `most_bytes` is what a viewer of the highest rendition takes each second, or 0 if no
  // channel is on the air.
  void add(const Decision& decision, double viewers, double most_bytes);

  // None while it is unknown.
  std::optional<double> places() const { return places_; }
  // What sets them.
  Limit limit() const { return limit_; }

 private:
  double loops_;
  double on_processor_ = 0;  // A mean, over so many ticks:
  double samples_ = 0;
  std::optional<double> places_;
  Limit limit_ = Limit::kViewers;
};

}  // namespace tidewave::overload
