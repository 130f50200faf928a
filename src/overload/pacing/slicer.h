// Lets a long reply go in slices, at the rate of the link, whose queue may not hold all of it.
//
// On a fast link every reply goes whole. Belongs to one loop.
#pragma once

#include <list>

#include "base/http.h"
#include "base/ports.h"
#include "overload/signals.h"

namespace tidewave::overload {

class Slicer {
 public:
  explicit Slicer(Scheduler& loop) : loop_(loop) {}

  void set_rate(double bytes_per_second) { rate_ = bytes_per_second; }
  bool is_too_long(double bytes) const { return bytes > longest_slice(); }
  // Ends by lifting the reply's limit on output.
  void let_go(const http::Responder& responder, double bytes);

 private:
  static constexpr Duration kLongestSlice = 15ms;

  double longest_slice() const { return rate_ * to_seconds(kLongestSlice); }
  void let_go(const http::Responder& responder, double left, Instant due);

  Scheduler& loop_;
  double rate_ = kUnlimited;
  std::list<Handle> timers_;
};

}  // namespace tidewave::overload
