#include "cache/fill_window.h"

#include <algorithm>

#include "cache/parent_links.h"

namespace tidewave::cache {

void FillWindow::restart(std::optional<Duration> round_trip) {
  // A distant parent is asked for what a fast link holds, as every doubling costs a round trip.
  constexpr double kBytesPerSecond = 64e6;
  size_ =
      round_trip ? kLeast + static_cast<std::size_t>(to_seconds(*round_trip) * kBytesPerSecond) : kUnlimited;
}

void FillWindow::transferred(std::size_t length, Duration queued) {
  if (queued <= ParentLinks::kQueueTarget / 2) size_ += length;
  // Pieces are a good part of any window that matters, so a far larger one has never been tried.
  constexpr std::size_t kMostPieces = 16;
  if (queued > ParentLinks::kQueueTarget)
    size_ = std::max(kLeast, std::min(size_ - size_ / 4, kMostPieces * length));
}

// A queue that others keep full must not starve the live end, which thus takes so many round trips at most.
std::size_t FillWindow::size(std::size_t demand) const {
  constexpr std::size_t kMostRoundTrips = 16;
  return std::max(size_, demand / kMostRoundTrips);
}

}  // namespace tidewave::cache
