#include "origin/storage/repair.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

const metrics::CounterDef kRepaired{"tidewave_origin_copies_repaired_total",
                                    "Missed, lost or corrupt copies that were fetched from another origin."};

constexpr std::size_t kBatchesAtOnce = 16;
// Of each batch. Files that are written together share the cost of their syncs, but rewinds queue behind
// them.
constexpr std::size_t kStoredAtOnce = 16;
// Or they would share a slow link so thinly that none ended.
constexpr std::uint64_t kBytesAtOnce = 32 << 20;
constexpr Duration kPauseForDisk = 2s;

}  // namespace

Repair::Repair(Scheduler& scheduler, ObjectStore& store, PeerFetcher& fetcher,
               std::function<bool()> must_yield, metrics::Registry& registry)
    : scheduler_(scheduler),
      store_(store),
      fetcher_(fetcher),
      must_yield_(std::move(must_yield)),
      repaired_(registry.counter(kRepaired)) {}

void Repair::want(const Digest& digest, std::uint64_t size, Urgency urgency) {
  missing_[digest].wanted_at = scheduler_.now();
  if (claimed_.insert(digest).second)
    queue_.emplace(urgency == Urgency::kLive ? queue_.begin() : queue_.end(), digest, size);
}

void Repair::forget(std::uint8_t first_byte, Instant wanted_before) {
  auto at = missing_.lower_bound(Digest{.bytes = {first_byte}});
  while (at != missing_.end() && at->first.bytes[0] == first_byte)
    at = at->second.wanted_at < wanted_before ? missing_.erase(at) : std::next(at);
}

std::size_t Repair::unobtainable_since(Instant time) const {
  if (!fetcher_.has_source()) return 0;
  return std::ranges::count_if(missing_, [&](const auto& one) { return one.second.failing_since < time; });
}

std::size_t Repair::lost() const {
  return std::ranges::count_if(missing_, [](const auto& one) { return one.second.is_lost; });
}

std::vector<Digest> Repair::obtainable() const {
  std::vector<Digest> digests;
  for (const auto& [digest, missing] : missing_) {
    if (!missing.is_lost) digests.push_back(digest);
  }
  return digests;
}

bool Repair::has_backlog() const {
  return queue_.size() > kBatchesAtOnce * kBatchObjects;
}

void Repair::start_batches() {
  while (batches_ < kBatchesAtOnce && bytes_in_batches_ < kBytesAtOnce && scheduler_.now() >= paused_until_ &&
         fetcher_.has_source() && (batches_ == 0 || !must_yield_())) {
    const auto batch = std::make_shared<Batch>(take_batch());
    if (batch->digests.empty()) return;
    ++batches_;
    bytes_in_batches_ += batch->bytes;
    if (batch->bytes > kBatchBytes) {
      batch->bodies.resize(1);
      continue_batch(batch);
      continue;
    }
    fetcher_.fetch_batch(batch->digests, [this, batch](PeerFetcher::Bodies bodies) {
      batch->bodies = std::move(bodies);
      continue_batch(batch);
    });
  }
}

// Up to kBatchBytes, or else one object alone.
Repair::Batch Repair::take_batch() {
  Batch batch;
  // A short queue is shared out, so that its objects are still stored side by side.
  const std::size_t most = std::min(queue_.size() / kBatchesAtOnce + 1, kBatchObjects);
  for (; !queue_.empty() && batch.digests.size() < most; queue_.pop_front()) {
    const auto& [digest, size] = queue_.front();
    if (!batch.digests.empty() && batch.bytes + size > kBatchBytes) break;
    if (store_.holds(digest)) missing_.erase(digest);
    if (missing_.contains(digest)) {
      batch.digests.push_back(digest);
      batch.bytes += size;
    } else {
      claimed_.erase(digest);
    }
  }
  return batch;
}

void Repair::continue_batch(const Shared& batch) {
  if (batch->next == batch->digests.size() || scheduler_.now() < paused_until_) {
    for (const Digest& digest : batch->digests) claimed_.erase(digest);
    --batches_;
    bytes_in_batches_ -= batch->bytes;
    return start_batches();
  }
  // What the batch has not brought takes a request, and those go one at a time.
  const std::size_t first = batch->next;
  std::size_t end = first + 1;
  while (end < std::min(first + kStoredAtOnce, batch->digests.size()) && batch->bodies[end]) ++end;
  batch->next = end;
  batch->under_way = end - first;
  for (std::size_t at = first; at < end; ++at) obtain(batch, at);
}

void Repair::finish_one(const Shared& batch) {
  if (--batch->under_way == 0) continue_batch(batch);
}

void Repair::obtain(const Shared& batch, std::size_t at) {
  if (batch->bodies[at]) return store(batch, batch->bodies[at]);
  fetcher_.seek(batch->digests[at],
                [this, batch, at](const std::optional<VerifiedBody>& body, bool both_lack_it) {
                  if (const auto one = missing_.find(batch->digests[at]); one != missing_.end()) {
                    one->second.is_lost = both_lack_it;
                    one->second.failing_since =
                        body ? Instant::max() : std::min(one->second.failing_since, scheduler_.now());
                  }
                  store(batch, body);
                });
}

void Repair::store(const Shared& batch, const std::optional<VerifiedBody>& body) {
  if (!body) return finish_one(batch);
  store_.put(*body, Disk::Lane::kBackground, [this, batch, digest = body->digest()](const Result<>& stored) {
    if (stored) {
      repaired_.Increment();
      missing_.erase(digest);
    } else {
      paused_until_ = scheduler_.now() + kPauseForDisk;
    }
    finish_one(batch);
  });
}

}  // namespace tidewave::origin
