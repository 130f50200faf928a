#include "cache/replication/snapshot_download.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::cache {
namespace {

// A snapshot is large, so another parent is asked only when the first is slow, and a third when one is stuck.
constexpr Duration kTimeout = 400ms;
constexpr std::ptrdiff_t kMostMoving = 2;
constexpr Duration kMovingFor = 5s;
// This includes the time that the parent takes to encode it.
constexpr Duration kSnapshotIdleTimeout = 30s;
constexpr Duration kLongestDownload = 1h;

}  // namespace

void SnapshotDownload::offer(const Address& parent, std::string_view target) {
  const Instant now = scheduler_.now();
  const auto moving = std::ranges::count_if(
      downloads_, [&](const auto& one) { return one.second.moved_at > now - kMovingFor; });
  if (downloads_.contains(parent) || now < next_download_ || moving >= kMostMoving) return;
  next_download_ = now + kTimeout * (1 + 4 * downloads_.size());
  download(parent, target);
}

void SnapshotDownload::download(const Address& parent, std::string_view target) {
  const auto moved = [this, parent](std::size_t received) {
    received_ = std::max(received_, received);
    downloads_[parent].moved_at = scheduler_.now();
    await_bytes();
  };
  downloads_[parent].call = transport_.send(parent,
                                            {.target = std::string(target),
                                             .timeout = kLongestDownload,
                                             .max_reply_size = kLargest,
                                             .on_progress = moved},
                                            std::bind_front(&SnapshotDownload::on_response, this, parent));
  if (!silence_) await_bytes();
}

void SnapshotDownload::await_bytes() {
  silence_ = scheduler_.after(kSnapshotIdleTimeout, [this] {
    std::exchange(done_, {})(fail("no parent has sent any of it for {} s", kSnapshotIdleTimeout / 1s));
  });
}

void SnapshotDownload::on_response(const Address& parent, const Result<http::Response>& response) {
  const Result<Bytes> body = http::body_of(response);
  downloads_.erase(parent);
  if (body || (response && response->status == kSnapshotIsLarge)) return std::exchange(done_, {})(response);
  // The next download then waits its turn. At every frame, each would cost the parent a socket's worth.
  log::warn("no snapshot of the timeline", {{"reason", body.error().message}});
}

}  // namespace tidewave::cache
