#include "cache/replication/catch_up.h"

#include <algorithm>

#include "base/log.h"

namespace tidewave::cache {
namespace {

// A snapshot is large, so another parent is asked only when the first is slow, and a third when one is stuck.
constexpr Duration kPatience = 400ms;
constexpr std::ptrdiff_t kMostMoving = 2;
constexpr Duration kMovingFor = 5s;
// This includes the time that the parent takes to encode it.
constexpr Duration kSnapshotIdleTimeout = 30s;
constexpr Duration kLongestDownload = 1h;

}  // namespace

void CatchUp::hear(const Update& update, const Address& sender) {
  if (entry_bytes_ > snapshot_bytes_ + kMostExtraEntryBytes) return give_up();
  const std::span<const Bytes> fresh = update.after(collected_);
  entries_.insert(entries_.end(), fresh.begin(), fresh.end());
  collected_ += fresh.size();
  for (const Bytes& entry : fresh) entry_bytes_ += sizeof(Bytes) + entry.size();
  const Instant now = scheduler_.now();
  const auto moving = std::ranges::count_if(
      downloads_, [&](const auto& one) { return one.second.moved_at > now - kMovingFor; });
  if (decoding_ || downloads_.contains(sender) || now < next_download_ || moving >= kMostMoving) return;
  next_download_ = now + kPatience * (1 + 4 * downloads_.size());
  download(sender);
}

void CatchUp::give_up() {
  if (decoding_) return;
  downloads_.clear();
  silence_ = scheduler_.after(0s, [this] { finish(fail("it comes more slowly than the timeline grows")); });
}

void CatchUp::download(const Address& parent) {
  const auto moved = [this, parent](std::size_t received) {
    snapshot_bytes_ = std::max(snapshot_bytes_, received);
    downloads_[parent].moved_at = scheduler_.now();
    await_bytes();
  };
  downloads_[parent].call = transport_.send(parent,
                                            {.target = std::string(kSnapshotPath),
                                             .timeout = kLongestDownload,
                                             .max_reply_size = kLargestSnapshot,
                                             .on_progress = moved},
                                            std::bind_front(&CatchUp::on_response, this, parent));
  if (!silence_) await_bytes();
}

void CatchUp::await_bytes() {
  silence_ = scheduler_.after(kSnapshotIdleTimeout, [this] {
    finish(fail("no parent has sent any of it for {} s", kSnapshotIdleTimeout / 1s));
  });
}

void CatchUp::on_response(const Address& parent, const Result<http::Response>& response) {
  const Result<Bytes> body = http::body_of(response);
  downloads_.erase(parent);
  // The next download then waits its turn. At every frame, each would cost the parent a socket's worth.
  if (!body) return log::warn("no snapshot of the timeline", {{"reason", body.error().message}});
  downloads_.clear();
  silence_.reset();
  decoding_ = std::make_shared<CatchUp*>(this);
  scheduler_.offload(Scheduler::Lane::kLong, [body = *body, self = std::weak_ptr(decoding_)] {
    return [self, snapshot = timeline::State::from_snapshot(body.view())] {
      if (const auto alive = self.lock()) (*alive)->finish(snapshot);
    };
  });
}

void CatchUp::finish(Result<timeline::State> snapshot) {
  const std::size_t later =
      snapshot && snapshot->position() < collected_ ? collected_ - snapshot->position() : 0;
  // If they do not reach back to the snapshot, none is of use.
  entries_.erase(entries_.begin(),
                 entries_.end() - static_cast<std::ptrdiff_t>(later <= entries_.size() ? later : 0));
  std::exchange(done_, {})(std::move(snapshot), std::move(entries_));
}

}  // namespace tidewave::cache
