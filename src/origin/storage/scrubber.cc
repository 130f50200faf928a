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
// Reads come in a burst at each tick, and the disk has until the next for their syncs.
constexpr std::size_t kMostUnsyncedBytes = 16 << 20;
constexpr std::size_t kReadsInFirstPass = 8;  // At once. Later passes read one file at a time.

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
  const ObjectIndex& index = store_.index();
  // Only the byte rate limits the first pass, which the origin needs in order to count as repaired, and the
  // pass after a bad file, which is seldom the only one.
  const auto may_read = [this] {
    if (store_.unchecked() > 0) return reads_ < kReadsInFirstPass;
    return reads_ == 0 && (files_allowed_ > 0 || suspects_ > 0);
  };
  while (!store_.is_listing() && bytes_allowed_ > 0 && may_read()) {
    const bool is_live = !live_.empty();
    if (!is_live && !list_next_slice()) {
      // The next pass waits for a tick, or a small store would be read over and over.
      if (reads_ == 0) next_slice_ = 0;
      return;
    }
    std::vector<Digest>& left = is_live ? live_ : left_of_slice_;
    const Digest digest = left.back();
    left.pop_back();
    const ObjectStore::Copy* copy = index.find(digest);
    if (copy != nullptr && (!copy->checked || (!is_live && store_.unchecked() == 0))) check(digest, *copy);
  }
}

// Unless some of the last are left. False at the end of a pass.
bool Scrubber::list_next_slice() {
  while (left_of_slice_.empty() && next_slice_ < ObjectIndex::kSlices) {
    left_of_slice_ = store_.index().list(static_cast<std::uint8_t>(next_slice_++));
    std::ranges::reverse(left_of_slice_);
  }
  return !left_of_slice_.empty();
}

void Scrubber::check(const Digest& digest, const ObjectStore::Copy& copy) {
  if (files_allowed_ > 0) --files_allowed_;
  if (suspects_ > 0) --suspects_;
  bytes_allowed_ -= static_cast<std::int64_t>(copy.size);
  ++reads_;
  store_.get(digest, Disk::Lane::kBackground,
             [this, digest, was = copy](const std::optional<VerifiedBody>& body) {
               if (body && !was.synced) sync(*body);
               if (!body && was.good && store_.index().contains(digest)) suspects_ = store_.index().size();
               --reads_;
               check_next();
             });
}

// An earlier process may have been killed between writing a file and syncing it. Those that a slow disk has
// no time for wait for the next pass.
void Scrubber::sync(const VerifiedBody& body) {
  if (unsynced_.size() == kFilesPerTick || unsynced_bytes_ > kMostUnsyncedBytes) return;
  unsynced_.push_back(body);
  unsynced_bytes_ += body.bytes().size();
  start_syncs();
}

void Scrubber::start_syncs() {
  for (; syncs_ < kMaxSyncs && !unsynced_.empty(); unsynced_.pop_front()) {
    ++syncs_;
    unsynced_bytes_ -= unsynced_.front().bytes().size();
    store_.make_durable(unsynced_.front(), [this](const Result<>&) {
      --syncs_;
      start_syncs();
    });
  }
}

}  // namespace tidewave::origin
