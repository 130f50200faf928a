#include "origin/repair.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

const metrics::CounterDef kRepaired{"tidewave_origin_copies_repaired_total",
                                    "Missed, lost or corrupt copies that were fetched from another origin."};

// Each stores one object at a time, so that repair leaves the disk's queue short for rewinds.
constexpr std::size_t kBatchesAtOnce = 16;
constexpr Duration kPauseForDisk = 2s;

}  // namespace

Repair::Repair(Scheduler& scheduler, ObjectStore& store, PeerFetcher& fetcher, metrics::Registry& registry)
    : scheduler_(scheduler), store_(store), fetcher_(fetcher), repaired_(registry.counter(kRepaired)) {}

void Repair::want(const Digest& digest, std::uint64_t size) {
  missing_.insert(digest);
  if (claimed_.insert(digest).second) queue_.emplace_back(digest, size);
}

void Repair::forget(std::uint8_t first_byte) {
  auto at = missing_.lower_bound(Digest{.bytes = {first_byte}});
  while (at != missing_.end() && at->bytes[0] == first_byte) at = missing_.erase(at);
}

void Repair::start_batches() {
  while (batches_ < kBatchesAtOnce && scheduler_.now() >= paused_until_ && fetcher_.has_source()) {
    const auto batch = std::make_shared<Batch>(Batch{take_batch()});
    if (batch->digests.empty()) return;
    ++batches_;
    fetcher_.fetch_batch(batch->digests, [this, batch](PeerFetcher::Bodies bodies) {
      batch->bodies = std::move(bodies);
      continue_batch(batch);
    });
  }
}

std::vector<Digest> Repair::take_batch() {
  std::vector<Digest> digests;
  // A short queue is shared out, so that its objects are still stored side by side.
  const std::size_t most = std::min(queue_.size() / kBatchesAtOnce + 1, kBatchObjects);
  for (std::uint64_t bytes = 0; !queue_.empty() && digests.size() < most && bytes < kBatchBytes;
       queue_.pop_front()) {
    const auto& [digest, size] = queue_.front();
    if (store_.holds(digest)) missing_.erase(digest);
    if (missing_.contains(digest)) {
      digests.push_back(digest);
      bytes += size;
    } else {
      claimed_.erase(digest);
    }
  }
  return digests;
}

void Repair::continue_batch(const Shared& batch) {
  if (batch->next == batch->digests.size() || scheduler_.now() < paused_until_) {
    for (const Digest& digest : batch->digests) claimed_.erase(digest);
    --batches_;
    return start_batches();
  }
  const std::size_t at = batch->next++;
  if (batch->bodies[at]) return store(batch, batch->bodies[at]);
  fetcher_.fetch(batch->digests[at], /*urgent=*/false,
                 [this, batch](const std::optional<VerifiedBody>& body) { store(batch, body); });
}

void Repair::store(const Shared& batch, const std::optional<VerifiedBody>& body) {
  if (!body) return continue_batch(batch);
  store_.put(*body, Disk::Lane::kBackground, [this, batch, digest = body->digest()](const Result<>& stored) {
    if (stored) {
      repaired_.Increment();
      missing_.erase(digest);
    } else {
      paused_until_ = scheduler_.now() + kPauseForDisk;
    }
    continue_batch(batch);
  });
}

}  // namespace tidewave::origin
