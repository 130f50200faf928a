#include "edge/serve/read_barrier.h"

#include <algorithm>

namespace tidewave::edge {

void ReadBarrier::add(const timeline::State& state, Instant began, Instant received) {
  // A parent whose clock has stood still understates its age.
  const bool is_disproved = std::ranges::any_of(receipts_, [&](const Stamped& receipt) {
    return receipt.at < began && receipt.state.position() > state.position();
  });
  if (!is_disproved) add_floor(state, began);
  if (receipts_.empty() || state.position() > newest_.position()) {
    newest_ = state;
    receipts_.push_back({state, receipts_.empty() ? received : std::max(received, receipts_.back().at)});
    note_deltas();
  }
  forget(received);
}

// Keeps a refresh only if no other began as late or later with a position as low or lower.
void ReadBarrier::add_floor(const timeline::State& state, Instant began) {
  const auto as_late = std::ranges::lower_bound(floors_, began, {}, &Stamped::at);
  if (as_late != floors_.end() && as_late->state.position() <= state.position()) return;
  std::erase_if(floors_, [&](const Stamped& other) {
    return other.at <= began && other.state.position() >= state.position();
  });
  floors_.insert(std::ranges::lower_bound(floors_, began, {}, &Stamped::at), {state, began});
}

void ReadBarrier::note_deltas() {
  deltas_.clear();
  for (const auto& [name, channel] : newest_.channels()) deltas_.insert(channel->newest().policy.delta);
}

// Drops what a later state, settled for every channel, makes needless. That can delay no request, and
// forgetting too much could only raise a floor or put off a settling.
void ReadBarrier::forget(Instant now) {
  const Instant horizon = now - settling_time(deltas_.empty() ? 0s : *deltas_.rbegin());
  while (receipts_.size() > 1 && receipts_[1].at <= horizon) receipts_.pop_front();
  if (receipts_.front().at > horizon) return;
  while (floors_.size() > 1 && floors_[1].state.position() <= receipts_.front().state.position()) {
    floors_.pop_front();
  }
}

const timeline::State* ReadBarrier::floor(Duration delta, Instant arrived) const {
  if (delta == 0s) return proven_ >= arrived ? &newest_ : nullptr;
  const auto lowest = std::ranges::find_if(
      floors_, [&](const Stamped& refresh) { return refresh.at >= arrived - delta && refresh.at > thaw_; });
  return lowest == floors_.end() ? nullptr : &lowest->state;
}

const timeline::State* ReadBarrier::settled(Duration delta, Instant now) const {
  const timeline::State* highest = nullptr;
  for (const Stamped& receipt : receipts_) {
    if (receipt.at + settling_time(delta) > now) break;
    highest = &receipt.state;
  }
  return highest;
}

std::optional<Instant> ReadBarrier::next_settling(Duration delta, Instant now) const {
  const auto unsettled = std::ranges::upper_bound(receipts_, now - settling_time(delta), {}, &Stamped::at);
  return unsettled == receipts_.end() ? std::nullopt : std::optional(unsettled->at + settling_time(delta));
}

std::optional<Instant> ReadBarrier::next_settling(Instant now) const {
  std::optional<Instant> next;
  for (const Duration delta : deltas_) {
    if (const auto due = next_settling(delta, now)) next = std::min(next.value_or(*due), *due);
  }
  return next;
}

}  // namespace tidewave::edge
