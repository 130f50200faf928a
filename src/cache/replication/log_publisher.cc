#include "cache/replication/log_publisher.h"

#include <cassert>
#include <utility>

#include "base/codec.h"
#include "cache/replication/entry_signatures.h"

namespace tidewave::cache {

void LogPublisher::reset(timeline::State state) {
  state_ = std::move(state);
  entries_.clear();
  snapshot_.reset();
}

void LogPublisher::add_signature(timeline::Position position, std::string signature) {
  signatures_[position] = std::move(signature);
}

void LogPublisher::append(Bytes encoded_entry, timeline::State after) {
  assert(after.position() == state_.position() + 1);
  state_ = std::move(after);
  const std::uint64_t offset = std::exchange(appended_, appended_ + encoded_entry.size());
  entries_.push_back({std::move(encoded_entry), state_.clock(), offset});
  while ((entries_.size() > kFewEntries && state_.clock() - entries_.front().clock > kKeptFor) ||
         (entries_.size() > 1 && bytes_after(kept_after()) + entries_.size() * sizeof(Kept) > kMaxBytes)) {
    entries_.pop_front();
  }
  signatures_.erase(signatures_.begin(), signatures_.upper_bound(kept_after()));
  drop_old_snapshot();
}

void LogPublisher::drop_old_snapshot() {
  if (snapshot_ && snapshot_->position < oldest_snapshot()) snapshot_.reset();
}

void LogPublisher::Cursor::acknowledge(const Query& query) {
  if (query.epoch != epoch_) *this = {};
  known_ = query.known;
  collected_ = query.collected;
  wants_backlog_ = query.wants_backlog;
  epoch_ = query.epoch;
}

std::uint64_t LogPublisher::bytes_after(timeline::Position position) const {
  return position >= state_.position() ? 0 : appended_ - entries_[position - kept_after()].offset;
}

// A snapshot is reused while it is only a few entries old. The rest of the kept ones cover the time until its
// receiver has asked for those that follow. Every receiver is sent all entries from here on, so they must
// also be small beside the snapshot.
timeline::Position LogPublisher::oldest_snapshot() const {
  const std::uint64_t most =
      std::max<std::uint64_t>(kWindow / 4, snapshot_ ? snapshot_->outline.size / 16 : 0);
  const auto few = entries_.end() - static_cast<std::ptrdiff_t>(std::min(entries_.size(), kFewEntries) / 2);
  const auto first = std::partition_point(few, entries_.end(),
                                          [&](const Kept& kept) { return appended_ - kept.offset > most; });
  const timeline::Position by_size = state_.position() - (entries_.end() - first);
  // Its size is not known while it is encoded.
  if (!snapshot_ || snapshot_->whole) return by_size;
  return std::clamp<timeline::Position>(snapshot_->position, state_.position() - (entries_.end() - few),
                                        by_size);
}

Update LogPublisher::next(Cursor& cursor) const {
  Update update{state_.position(), state_.chain()};
  update.kept = cursor.known_ == 0 ? std::min(entries_.size(), kFewEntries) : entries_.size();
  const bool needs_snapshot = cursor.known_ < update.position - update.kept;
  if (needs_snapshot) update.oldest_snapshot = oldest_snapshot();
  const timeline::Position acknowledged = needs_snapshot ? cursor.collected_ : cursor.known_;
  timeline::Position& sent = cursor.sent_;
  sent = std::min(std::max(sent, acknowledged), update.position);

  const bool can_follow_on = sent >= kept_after() && (!needs_snapshot || cursor.collected_ != 0);
  if (can_follow_on && (cursor.wants_backlog_ || cursor.keeps_up_ || bytes_after(sent) <= kFrameSize)) {
    const std::uint64_t before = bytes_after(sent);
    const std::uint64_t unacknowledged = bytes_after(std::max(acknowledged, kept_after())) - before;
    const std::uint64_t room = std::min(kFrameSize, kWindow - std::min(kWindow, unacknowledged));
    while (sent < update.position && before - bytes_after(sent) < room)
      update.entries.push_back(entries_[sent++ - kept_after()].entry);
    if (!update.entries.empty()) end_with_signature(update, sent);
    // A burst that takes several frames is no backlog, until it has filled the window.
    cursor.keeps_up_ = sent == update.position || (cursor.keeps_up_ && room > 0);
  }
  update.unsent = update.position - sent;
  return update;
}

void LogPublisher::end_with_signature(Update& update, timeline::Position& sent) const {
  if (signer_ != nullptr && !signatures_.contains(sent))
    signatures_[sent] = sign_entry(*signer_, update.entries.back());
  const auto next = signatures_.lower_bound(sent);
  if (next == signatures_.end() || next->first > state_.position()) return;
  while (sent < next->first) update.entries.push_back(entries_[sent++ - kept_after()].entry);
  update.signature = next->second;
}

Update LogPublisher::since(const Query& query) const {
  Cursor cursor;
  cursor.acknowledge(query);
  return next(cursor);
}

void LogPublisher::send_snapshot(Scheduler& scheduler, http::Responder responder, bool if_small) {
  drop_old_snapshot();
  if (!snapshot_) {
    snapshot_ = std::make_shared<Snapshot>(
        Snapshot{state_.position(), {.history = state_.history(), .oldest = kept_after()}});
    scheduler.offload(Scheduler::Lane::kLong, [state = state_, snapshot = snapshot_,
                                               signer = signer_]() mutable {
      const Bytes bytes(state.snapshot());
      std::optional<Digest> to_sign;
      if (signer != nullptr && bytes.size() > kSmallSnapshot) to_sign = Digest::of(bytes.view());
      return [bytes, to_sign, signer, snapshot = std::move(snapshot)] {
        snapshot->outline.size = bytes.size();
        snapshot->whole = {.headers = to_sign ? signature_line(sign_snapshot(*signer, *to_sign)) : Bytes(),
                           .body = bytes};
        for (const auto& [waiting, only_small] : std::exchange(snapshot->waiting, {}))
          snapshot->send(waiting, only_small);
      };
    });
  }
  snapshot_->send(std::move(responder), if_small);
}

void LogPublisher::Snapshot::send(http::Responder responder, bool if_small) {
  if (!whole) {
    waiting.emplace_back(std::move(responder), if_small);
  } else if (if_small && outline.size > kSmallSnapshot) {
    responder.send({.status = kSnapshotIsLarge, .body = Bytes(codec::encode(outline))});
  } else {
    responder.send(*whole);
  }
}

}  // namespace tidewave::cache
