#include "origin/storage/scrubber.h"

namespace tidewave::origin {
namespace {

constexpr Duration kScrubTick = 250ms;
constexpr std::size_t kTicksPerPass = 15s / kScrubTick;
// Small files cost more than their bytes. A pass reads this many in a tick, or more if the rate allows for
// them.
constexpr std::size_t kFilesPerTick = 250;
constexpr std::size_t kCostOfAFile = 512 << 10;
constexpr std::size_t kMaxSyncs = 4;

}  // namespace

void Scrubber::tick() {
  tick_ = scheduler_.after(kScrubTick, [this] { tick(); });
  const std::size_t slowdown = must_yield_() ? 10 : 1;
  const std::size_t bytes = rate_.bytes / (1s / kScrubTick) / slowdown;
  bytes_allowed_ = std::min<std::int64_t>(bytes_allowed_, 0) + static_cast<std::int64_t>(bytes);
  files_allowed_ = std::min((store_.index().size() + kTicksPerPass - 1) / kTicksPerPass,
                            std::max(kFilesPerTick / slowdown, bytes / kCostOfAFile));
  check_next();
}

void Scrubber::check_next() {
  const ObjectStore::Index& index = store_.index();
  // Only the byte rate limits the first pass, which the origin needs in order to count as repaired, and the
  // pass after a bad file, which is seldom the only one.
  const bool files_left = files_allowed_ > 0 || store_.unchecked() > 0 || suspects_ > 0;
  if (reading_ || !files_left || bytes_allowed_ <= 0 || index.empty()) return;
  auto next = index.upper_bound(last_checked_);
  if (next == index.end()) {
    last_checked_ = {};  // The next pass waits for a tick, or a small store would be read over and over.
    return;
  }
  last_checked_ = next->first;
  if (files_allowed_ > 0) --files_allowed_;
  if (suspects_ > 0) --suspects_;
  bytes_allowed_ -= static_cast<std::int64_t>(next->second.size);
  reading_ = true;
  const bool synced = next->second.synced.has_value();
  const bool was_good = next->second.good;
  store_.get(last_checked_, Disk::Lane::kBackground,
             [this, synced, was_good](const std::optional<VerifiedBody>& body) {
               if (body && !synced) sync(*body);
               if (!body && was_good && store_.index().contains(last_checked_))
                 suspects_ = store_.index().size();
               reading_ = false;
               check_next();
             });
}

// An earlier process may have been killed between writing a file and syncing it. Those that a slow disk has
// no time for wait for the next pass.
void Scrubber::sync(const VerifiedBody& body) {
  if (syncs_ == kMaxSyncs) return;
  ++syncs_;
  store_.make_durable(body, [this](const Result<>&) { --syncs_; });
}

}  // namespace tidewave::origin
