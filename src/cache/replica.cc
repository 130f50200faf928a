#include "cache/replica.h"

#include "base/log.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kHistory = 32;
// A snapshot is large, so another parent is asked only when the first seems stuck.
constexpr Duration kSnapshotPatience = 400ms;
constexpr Duration kSnapshotTimeout = 30s;

const metrics::CounterDef kSnapshots{"tidewave_timeline_snapshots_total",
                                     "Times this cache was too far behind for entries, and took a snapshot."};
const metrics::CounterDef kForks{"tidewave_timeline_forks_refused_total",
                                 "Refresh replies refused because they contradict this cache's timeline."};
const metrics::GaugeDef kPosition{"tidewave_timeline_position", "The newest timeline entry this cache has."};

}  // namespace

Replica::Replica(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, Advanced advanced)
    : scheduler_(scheduler),
      transport_(transport),
      advanced_(std::move(advanced)),
      snapshots_(metrics.counter(kSnapshots)),
      forks_(metrics.counter(kForks)),
      position_(metrics.gauge(kPosition)) {}

const timeline::State* Replica::at(timeline::Position position) const {
  const timeline::Position oldest = history_.front().position();
  return oldest <= position && position <= state().position() ? &history_[position - oldest] : nullptr;
}

Result<> Replica::absorb(const Update& update, const Address& sender) {
  if (update.position - update.entries.size() > state().position()) {
    ask_for_snapshot(sender);
    return {};
  }
  const Result<> applied = apply_entries(update);
  const timeline::State* same = at(update.position);
  if (applied && (same == nullptr || same->chain() == update.chain)) return {};
  return fail(refuse_fork(applied ? fmt::format("by entry {}", update.position) : applied.error().message));
}

Error Replica::refuse_fork(std::string_view evidence) {
  forks_.Increment();
  return {fmt::format(
      "its timeline differs from this node's ({}): if the origins were formed anew, restart this node",
      evidence)};
}

Result<> Replica::apply_entries(const Update& update) {
  while (state().position() < update.position) {
    const Bytes& entry = update.entries[update.entries.size() - (update.position - state().position())];
    auto next = state().apply(entry.view());
    if (!next) return fail(next.error());
    history_.push_back(*std::move(next));
    if (history_.size() > kHistory) history_.pop_front();
    position_.Set(static_cast<double>(state().position()));
    snapshot_calls_.clear();
    if (advanced_) advanced_(entry, state());
  }
  return {};
}

void Replica::ask_for_snapshot(const Address& parent) {
  const Instant now = scheduler_.now();
  if (snapshot_calls_.contains(parent) || (!snapshot_calls_.empty() && now < next_snapshot_call_)) return;
  next_snapshot_call_ = now + kSnapshotPatience * (1 + 4 * snapshot_calls_.size());
  snapshot_calls_[parent] =
      transport_.send(parent, {.target = std::string(kSnapshotPath), .timeout = kSnapshotTimeout},
                      [this, parent](const Result<http::Response>& response) {
                        snapshot_calls_.erase(parent);
                        take_snapshot(response);
                      });
}

void Replica::take_snapshot(const Result<http::Response>& response) {
  auto taken = http::body_of(response).and_then(
      [](const Bytes& body) { return timeline::State::from_snapshot(body.view()); });
  if (!taken) return log::warn("no snapshot of the timeline", {{"reason", taken.error().message}});
  if (taken->position() <= state().position()) return;
  history_ = {*std::move(taken)};
  snapshot_calls_.clear();
  snapshots_.Increment();
  position_.Set(static_cast<double>(state().position()));
  if (advanced_) advanced_(std::nullopt, state());
}

}  // namespace tidewave::cache
