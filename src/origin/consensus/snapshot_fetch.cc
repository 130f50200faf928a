#include "origin/consensus/snapshot_fetch.h"

#include "base/log.h"
#include "origin/storage/journal_format.h"

namespace tidewave::origin {
namespace {

constexpr double kSlowestSource = 1e6;  // Bytes a second.
// At this timeout, a source is dropped only for silence.
constexpr Duration kMostTimeout = 10min;
constexpr Duration kShortestSilence = 3s;
constexpr Duration kTimeout = 24h;

}  // namespace

void SnapshotFetch::offered(std::size_t peer) {
  if (active() || (peer == source_ && scheduler_.now() < source_avoided_until_)) return;
  source_ = peer;
  begun_ = moved_at_ = scheduler_.now();
  received_ = 0;
  Call call{.target = std::string(kSnapshotPath),
            .timeout = kTimeout,
            .max_reply_size = SIZE_MAX,  // The transport keeps it to what fits in memory.
            .on_progress = [this](std::size_t received) {
              received_ = received;
              moved_at_ = scheduler_.now();
            }};
  const auto answered = [this](const Result<http::Response>& reply) {
    const Result<Bytes> journal = http::body_of(reply);
    if (!journal) return failed(journal.error());
    const Handle finished = std::move(call_);
    timeout_ = kFirstTimeout;
    install_(journal->view());
  };
  call_ = transport_.send(peers_.member(peer).address, std::move(call), answered);
}

void SnapshotFetch::no_longer_needed() {
  call_.reset();
  failure_.reset();
  timeout_ = kFirstTimeout;
}

void SnapshotFetch::check_progress() {
  const Duration earned = from_seconds(static_cast<double>(received_) / kSlowestSource);
  const Instant now = scheduler_.now();
  const bool is_slow = timeout_ < kMostTimeout && now - begun_ > timeout_ + earned;
  if (active() && (is_slow || now - moved_at_ > std::max(timeout_, kShortestSilence)))
    failed({"it came too slowly"});
}

void SnapshotFetch::failed(const Error& cause) {
  if (!failure_ || failure_->message != cause.message)
    log::warn("no copy of a peer's journal",
              {{"peer", peers_.member(source_).name}, {"cause", cause.message}});
  failure_ = cause;
  timeout_ = std::min(2 * timeout_, kMostTimeout);
  source_avoided_until_ = scheduler_.now() + 2 * kHeartbeat;
  call_.reset();
}

}  // namespace tidewave::origin
