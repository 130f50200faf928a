#include "overload/pacing/slicer.h"

#include <algorithm>
#include <cmath>

namespace tidewave::overload {

void Slicer::let_go(const http::Responder& responder, double bytes) {
  let_go(responder, bytes, loop_.now());
}

void Slicer::let_go(const http::Responder& responder, double left, Instant due) {
  if (!is_too_long(left)) return responder.limit_output(std::nullopt);
  // A reply loses nothing by a timer that is late.
  const Instant now = loop_.now();
  const double slice = left / std::ceil(left / longest_slice());
  const double bytes = slice + rate_ * to_seconds(std::max(now, due) - due);
  if (bytes >= left) return responder.limit_output(std::nullopt);

  responder.limit_output(static_cast<std::size_t>(bytes));
  const Duration pause = from_seconds(slice / rate_);
  const auto timer = timers_.emplace(timers_.end());
  *timer = loop_.after(pause, [=, this] {
    let_go(responder, left - bytes, now + pause);
    timers_.erase(timer);
  });
}

}  // namespace tidewave::overload
