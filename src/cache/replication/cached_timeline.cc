#include "cache/replication/cached_timeline.h"

#include "base/log.h"
#include "timeline/lineage.h"

namespace tidewave::cache {
namespace {

constexpr std::size_t kHistory = 32;
constexpr Duration kPauseAfterForkedSnapshot = 5s;
constexpr Duration kLongestBacklogTurn = 2s;

const metrics::CounterDef kSnapshots{"tidewave_timeline_snapshots_total",
                                     "Times this cache was too far behind for entries, and took a snapshot."};
const metrics::CounterDef kForks{"tidewave_timeline_forks_refused_total",
                                 "Refresh replies refused because they contradict this cache's timeline."};
const metrics::GaugeDef kPosition{"tidewave_timeline_position", "The newest timeline entry this cache has."};

}  // namespace

CachedTimeline::CachedTimeline(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics,
                               Advanced advanced)
    : scheduler_(scheduler),
      transport_(transport),
      advanced_(std::move(advanced)),
      snapshots_(metrics.counter(kSnapshots)),
      forks_(metrics.counter(kForks)),
      position_(metrics.gauge(kPosition)) {}

const timeline::State* CachedTimeline::at(timeline::Position position) const {
  const timeline::Position oldest = history_.front().position();
  return oldest <= position && position <= state().position() ? &history_[position - oldest] : nullptr;
}

Query CachedTimeline::query(std::string cluster_id, std::string from) const {
  return {.cluster_id = std::move(cluster_id),
          .from = std::move(from),
          .known = state().position(),
          .chain = state().chain(),
          .collected = catch_up_ ? catch_up_->collected() : 0,
          .epoch = epoch_};
}

bool CachedTimeline::needs_snapshot_for(const Update& update) const {
  return update.after(state().position()).empty() && update.position - update.kept > state().position();
}

Result<> CachedTimeline::absorb(const Update& update, const Address& sender) {
  if (needs_snapshot_for(update)) return await_snapshot(update, sender);
  for (const Bytes& entry : update.after(state().position())) {
    if (const Result<> applied = apply(entry); !applied) return fail(refuse_fork(applied.error().message));
  }
  if (const timeline::State* same = at(update.position); same != nullptr && same->chain() != update.chain)
    return fail(refuse_fork(fmt::format("by entry {}", update.position)));
  note_what_is_missing(update, state().position(), sender);
  return {};
}

Result<> CachedTimeline::await_snapshot(const Update& update, const Address& sender) {
  const Instant now = scheduler_.now();
  if (now < next_snapshot_) return fail(refuse_fork(forked_snapshot_));
  if (!catch_up_) {
    // A parent that has just started keeps fewer entries than the one that is sending them.
    if (now < backlog_.ends && !takes_backlog_from(sender)) return {};
    catch_up_.emplace(scheduler_, transport_, update.oldest_snapshot,
                      std::bind_front(&CachedTimeline::take_snapshot, this), sharing_);
  }
  catch_up_->hear(update, sender);
  note_what_is_missing(update, catch_up_->collected(), sender);
  return {};
}

void CachedTimeline::note_what_is_missing(const Update& update, timeline::Position reached,
                                          const Address& sender) {
  if (update.last() > reached) ++epoch_;
  if (update.position == reached) backlog_ = {};
  if (update.position <= reached || takes_backlog_from(sender)) return;
  if (const Instant now = scheduler_.now(); now >= backlog_.ends) {
    const Duration length = std::min(2 * backlog_.length, kLongestBacklogTurn);
    backlog_ = {sender, now + length, length};
  }
}

Error CachedTimeline::refuse_fork(std::string_view evidence) {
  forks_.Increment();
  return {fmt::format(
      "its timeline differs from this node's ({}): if the origins were formed anew, restart this node",
      evidence)};
}

Result<> CachedTimeline::apply(const Bytes& entry) {
  auto next = state().apply(entry.view());
  if (!next) return fail(next.error());
  history_.push_back(*std::move(next));
  if (history_.size() > kHistory) history_.pop_front();
  position_.Set(static_cast<double>(state().position()));
  catch_up_.reset();
  if (advanced_) advanced_(entry, state());
  return {};
}

void CachedTimeline::take_snapshot(Result<timeline::State> snapshot, const std::deque<Bytes>& entries) {
  catch_up_.reset();
  if (!snapshot) return log::warn("no snapshot of the timeline", {{"reason", snapshot.error().message}});
  if (snapshot->position() <= state().position()) return;
  if (const auto grown = timeline::check_lineage(state(), *snapshot); !grown) {
    forked_snapshot_ = grown.error().message;
    next_snapshot_ = scheduler_.now() + kPauseAfterForkedSnapshot;
    return;
  }
  history_ = {*std::move(snapshot)};
  snapshots_.Increment();
  position_.Set(static_cast<double>(state().position()));
  if (advanced_) advanced_(std::nullopt, state());
  // One that does not apply is of a fork, which the next refresh reports.
  for (const Bytes& entry : entries) {
    if (!apply(entry)) break;
  }
}

}  // namespace tidewave::cache
