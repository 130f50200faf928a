// Finds how much load to offer, from what the edge makes of it.
#pragma once

#include "bench/rig.h"

namespace tidewave::bench {

// Moves the pace towards the one at which the edge is as busy as asked, or the load as busy as it can be.
Result<> find_pace(const Controls& load, const Cell& cell, Measure measure, std::size_t connections,
                   double busy);

// Viewers who join as their number is raised.
class Growth {
 public:
  static constexpr Duration kTick = from_seconds(kSecondsPerTick);

  // The method must outlive it.
  Growth(Controls load, const Method& method, std::size_t edge_cores, std::size_t connections)
      : load_(std::move(load)),
        method_(method),
        cores_(static_cast<double>(edge_cores)),
        connections_(connections) {}

  double viewers() const { return viewers_; }
  // Returns when the newcomers have had their first tick. Those who were refused get a few more tries.
  Result<> grow_to(double wanted);
  // To the method's number, or until the edge is as busy as it asks or the load or the path as busy as it can
  // be. Gives the last window, which is `length` long.
  Result<Window> grow_as_asked(Duration length = kTick);
  Result<Window> play(Duration length) const { return load_.watch(length); }

 private:
  Controls load_;
  const Method& method_;
  double cores_;
  std::size_t connections_;  // Beyond so many viewers, a connection stands for more than one.
  double viewers_ = 0;
};

}  // namespace tidewave::bench
