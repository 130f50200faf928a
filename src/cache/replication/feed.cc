#include "cache/replication/feed.h"

#include <cassert>
#include <utility>

namespace tidewave::cache {

void Feed::reset(timeline::State state) {
  *this = Feed();
  state_ = std::move(state);
}

void Feed::append(Bytes encoded_entry, timeline::State after) {
  assert(after.position() == state_.position() + 1);
  state_ = std::move(after);
  entry_bytes_ += encoded_entry.size();
  entries_.push_back(std::move(encoded_entry));
  while (entries_.size() > kMaxEntries || (entry_bytes_ > kMaxBytes && entries_.size() > 1)) {
    entry_bytes_ -= entries_.front().size();
    entries_.pop_front();
  }
  if (snapshot_ && snapshot_->position < oldest_snapshot()) snapshot_.reset();
}

Update Feed::since(const Query& query) const {
  Update update{state_.position(), state_.chain()};
  const timeline::Position kept_after = update.position - entries_.size();
  if (query.known < kept_after) update.oldest_snapshot = oldest_snapshot();
  const timeline::Position after = query.known < kept_after ? query.collected : query.known;
  if (kept_after <= after && after < update.position)
    update.entries.assign(entries_.begin() + static_cast<std::ptrdiff_t>(after - kept_after), entries_.end());
  return update;
}

void Feed::send_snapshot(Scheduler& scheduler, http::Responder responder) {
  if (!snapshot_) {
    snapshot_ = std::make_shared<Snapshot>(Snapshot{state_.position()});
    scheduler.offload(Scheduler::Lane::kLong, [state = state_, snapshot = snapshot_]() mutable {
      return [bytes = Bytes(state.snapshot()), snapshot = std::move(snapshot)] {
        snapshot->bytes = bytes;
        for (const http::Responder& waiting : std::exchange(snapshot->waiting, {}))
          waiting.send({.body = bytes});
      };
    });
  }
  if (const std::optional<Bytes>& bytes = snapshot_->bytes) return responder.send({.body = *bytes});
  snapshot_->waiting.push_back(std::move(responder));
}

}  // namespace tidewave::cache
