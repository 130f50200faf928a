#include "origin/snapshot_fetch.h"

#include "origin/journal_format.h"

namespace tidewave::origin {
namespace {

constexpr double kSlowestSource = 1e6;  // Bytes a second.
constexpr Duration kTimeout = 10min;

}  // namespace

void SnapshotFetch::offered(std::size_t peer) {
  if (active() || (peer == source_ && scheduler_.now() < source_avoided_until_)) return;
  source_ = peer;
  begun_ = scheduler_.now();
  received_ = 0;
  Call call{.target = fmt::format("{}?version={}", kSnapshotPath, kStorageVersion),
            .timeout = kTimeout,
            .max_reply_size = std::size_t{2} << 30,
            .on_progress = [this](std::size_t received) { received_ = received; }};
  const auto answered = [this](const Result<http::Response>& reply) {
    const Result<Bytes> journal = http::body_of(reply);
    if (!journal) return drop();
    const Handle finished = std::move(call_);
    patience_ = kFirstPatience;
    install_(journal->view());
  };
  call_ = transport_.send(peers_.member(peer).address, std::move(call), answered);
}

void SnapshotFetch::no_longer_needed() {
  call_.reset();
  patience_ = kFirstPatience;
}

void SnapshotFetch::check_progress() {
  const Duration earned = from_seconds(static_cast<double>(received_) / kSlowestSource);
  if (active() && scheduler_.now() - begun_ > patience_ + earned) drop();
}

void SnapshotFetch::drop() {
  patience_ = std::min(2 * patience_, kTimeout);
  source_avoided_until_ = scheduler_.now() + 2 * kHeartbeat;
  call_.reset();
}

}  // namespace tidewave::origin
