#include "cache/fetch/fill_window.h"

#include <algorithm>

#include "cache/fetch/parent_links.h"

namespace tidewave::cache {

void FillWindow::restart(std::optional<Duration> round_trip) {
  // A distant parent is asked for what a fast link holds, as every doubling costs a round trip.
  constexpr double kBytesPerSecond = 64e6;
  has_met_queue_ = false;
  delivered_.clear();
  first_size_ = size_ =
      round_trip ? kLeast + static_cast<std::size_t>(to_seconds(*round_trip) * kBytesPerSecond) : kUnlimited;
}

void FillWindow::polled(Duration time, bool idle, Instant now) {
  // For a cache that is never idle. A full link has lowered the site by then.
  constexpr Duration kPeriod = 3s;
  if (idle || now >= period_ends_) {
    quickest_poll_ = {time, idle ? time : quickest_poll_[0]};
    period_ends_ = now + kPeriod;
  }
  quickest_poll_[0] = std::min(quickest_poll_[0], time);
}

void FillWindow::transferred(const Address& shield, std::size_t length, Duration time, Duration round_trip,
                             Instant now) {
  delivered_[shield] += length;
  const Duration queued = time - std::max(round_trip, std::ranges::min(quickest_poll_));
  has_met_queue_ = queued > ParentLinks::kQueueTarget / 2;
  if (!has_met_queue_) size_ += length;
  growing_until_ = has_met_queue_ ? Instant::min() : now + 2 * time;
  // A window of far more than this many pieces was never in use, so shrinking starts from here.
  constexpr std::size_t kMostPieces = 16;
  if (queued > ParentLinks::kQueueTarget)
    size_ = std::max(kLeast, std::min(size_ - size_ / 4, kMostPieces * length));
}

// The live segments get a window that completes them in this many round trips, even if other traffic keeps
// the queue full.
std::size_t FillWindow::size(std::size_t demand) const {
  constexpr std::size_t kMostRoundTrips = 16;
  return std::max(size_, demand / kMostRoundTrips);
}

std::size_t FillWindow::largest_piece(const Address& shield) const {
  const auto delivered = delivered_.find(shield);
  return std::max(first_size_, delivered == delivered_.end() ? 0 : delivered->second) / 2;
}

}  // namespace tidewave::cache
