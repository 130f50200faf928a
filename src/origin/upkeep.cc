#include "origin/upkeep.h"

#include <algorithm>

namespace tidewave::origin {
namespace {

const metrics::CounterDef kRepaired{"tidewave_origin_copies_repaired_total",
                                    "Missed, lost or corrupt copies that were fetched from another origin."};
const metrics::GaugeDef kMissing{"tidewave_origin_copies_missing",
                                 "Objects in use of which this origin has no good copy. Normally zero."};
const metrics::GaugeDef kStored{"tidewave_origin_stored_bytes",
                                "The size of the objects on this origin's disk."};

// One slice of the checksums is surveyed each tick, and all of them in 4 s.
constexpr Duration kTick = 500ms;
constexpr std::uint8_t kSliceWidth = 32;

// Longer than from a put to the last moment at which its fact can be proposed.
constexpr Duration kGrace = 60s;
constexpr std::size_t kRepairsAtOnce = 16;
constexpr Duration kPauseForDisk = 2s;

std::uint8_t first_byte(const Digest& digest) {
  return digest.bytes[0];
}

Digest lowest_with(std::uint8_t first_byte) {
  return {.bytes = {first_byte}};
}

}  // namespace

Upkeep::Upkeep(const Context& context)
    : scheduler_(context.scheduler),
      ledger_(context.ledger),
      replica_(context.replica),
      store_(context.store),
      fetcher_(context.fetcher),
      repaired_(context.registry.counter(kRepaired)),
      missing_gauge_(context.registry.gauge(kMissing)),
      stored_gauge_(context.registry.gauge(kStored)),
      tick_(scheduler_.after(0s, [this] { tick(); })) {
  store_.on_damage = [this](const Digest& digest) { want(digest); };
  survey(0, UINT8_MAX);
}

void Upkeep::tick() {
  tick_ = scheduler_.after(kTick, [this] { tick(); });
  survey(next_slice_, next_slice_ + kSliceWidth - 1);
  next_slice_ += kSliceWidth;
  start_repairs();
  missing_gauge_.Set(static_cast<double>(missing_.size()));
  stored_gauge_.Set(static_cast<double>(store_.bytes()));
}

std::vector<Digest> Upkeep::in_use(std::uint8_t first, std::uint8_t last) const {
  std::vector<Digest> digests;
  ledger_.for_each_object([&](const timeline::Object& object) {
    if (first <= first_byte(object.digest) && first_byte(object.digest) <= last)
      digests.push_back(object.digest);
  });
  std::ranges::sort(digests);
  return digests;
}

void Upkeep::survey(std::uint8_t first, std::uint8_t last) {
  const std::vector<Digest> used = in_use(first, last);
  for (auto at = missing_.lower_bound(lowest_with(first)); at != missing_.end() && first_byte(*at) <= last;) {
    at = missing_.erase(at);
  }
  for (const Digest& digest : used) {
    if (!store_.holds(digest) && !store_.writing(digest)) want(digest);
  }
  const ObjectStore::Index& index = store_.index();
  for (auto at = index.lower_bound(lowest_with(first)); at != index.end() && first_byte(at->first) <= last;) {
    const auto [digest, copy] = *at++;
    if (std::ranges::binary_search(used, digest)) continue;
    store_.discard(digest, deletable_before_);
    if (copy.touched >= deletable_before_ && scheduler_.now() - copy.touched > kGrace) pass_barrier();
  }
}

void Upkeep::pass_barrier() {
  if (std::exchange(barrier_under_way_, true)) return;
  replica_.submit(std::nullopt, [this, begun = scheduler_.now()](const Result<ingest::Verdict>& passed) {
    barrier_under_way_ = false;
    if (passed) deletable_before_ = begun - kGrace;
  });
}

void Upkeep::want(const Digest& digest) {
  missing_.insert(digest);
  if (claimed_.insert(digest).second) queue_.push_back(digest);
}

void Upkeep::start_repairs() {
  while (!queue_.empty() && repairs_ < kRepairsAtOnce && scheduler_.now() >= paused_until_) {
    const Digest digest = queue_.front();
    queue_.pop_front();
    if (store_.holds(digest)) missing_.erase(digest);
    if (missing_.contains(digest)) {
      repair(digest);
    } else {
      claimed_.erase(digest);
    }
  }
}

void Upkeep::repair(const Digest& digest) {
  ++repairs_;
  fetcher_.fetch(digest, /*urgent=*/false, [this, digest](const std::optional<VerifiedBody>& body) {
    if (!body) return repair_ended(digest, false);
    store_.put(*body, Disk::Lane::kBackground, [this, digest](const Result<>& stored) {
      if (!stored) paused_until_ = scheduler_.now() + kPauseForDisk;
      repair_ended(digest, stored.has_value());
    });
  });
}

// A copy that could not be had is queued again by the next survey.
void Upkeep::repair_ended(const Digest& digest, bool success) {
  --repairs_;
  claimed_.erase(digest);
  if (!success) return;
  repaired_.Increment();
  missing_.erase(digest);
  start_repairs();
}

}  // namespace tidewave::origin
