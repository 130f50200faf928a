#include "cache/store/store.h"

#include "base/pages.h"

namespace tidewave::cache {
namespace {

const metrics::GaugeDef kCachedBytes{"tidewave_cache_bytes", "Memory that cached segments take."};
const metrics::CounterDef kEvictions{"tidewave_cache_evictions_total",
                                     "Segments dropped before their time, to keep within the memory limit."};

}  // namespace

// A body that can be lent has whole pages to itself, each with an entry in the kernel's page tables.
std::uint64_t Store::cost(const VerifiedBody& body) {
  constexpr std::uint64_t kPageTableEntry = 8;
  const Bytes& bytes = body.bytes();
  return kOverheadPerBody +
         (bytes.can_be_lent() ? pages_for(bytes.size()) * (page_size() + kPageTableEntry) : bytes.size());
}

Store::Store(metrics::Registry& metrics, std::uint64_t limit)
    : limit_(limit), bytes_gauge_(metrics.gauge(kCachedBytes)), evictions_(metrics.counter(kEvictions)) {}

std::optional<VerifiedBody> Store::find(const Digest& digest, Use use) {
  const auto found = index_.find(digest);
  if (found == index_.end()) return std::nullopt;
  touch(found->second, use);
  return found->second->body;
}

void Store::put(const VerifiedBody& body, Use use, bool spare) {
  if (find(body.digest(), use) || cost(body) > limit_) return;
  age_live_end(use.now);
  while (use.live && !live_.empty() && live_bytes_ + cost(body) > limit_ - limit_ / 8) evict_oldest(live_);
  evict_old(cost(body));
  if (bytes_ + cost(body) > limit_) return;

  Items& items = use.is_guest ? guests_ : old_;
  const auto item = items.insert(items.end(), {body, std::nullopt, spare, use.is_guest,
                                               by_listing_.emplace(use.listing, body.digest())});
  index_.emplace(body.digest(), item);
  bytes_ += cost(body);
  if (use.is_guest) guest_bytes_ += cost(body);
  bytes_gauge_.Set(static_cast<double>(bytes_));
  touch(item, use);
}

bool Store::keep_spare(const Digest& digest) {
  const auto found = index_.find(digest);
  return found != index_.end() && std::exchange(found->second->spare, false);
}

void Store::set_limit(std::uint64_t limit) {
  limit_ = limit;
  evict_old(0);
  while (bytes_ > limit_) evict_oldest(live_);
}

void Store::sweep(const timeline::State& state, Instant now) {
  age_live_end(now);
  for (const Digest& digest : unlisted(by_listing_, state)) {
    if (const auto item = index_.at(digest); !item->live_until) erase(item);
  }
}

void Store::touch(Items::iterator item, Use use) {
  // The same bytes may be listed again.
  if (use.listing.position > item->listed->first.position) {
    by_listing_.erase(item->listed);
    item->listed = by_listing_.emplace(use.listing, item->body.digest());
  }
  if (use.live) {
    move_to_end(item, use.now + kLiveFor);
  } else if (!item->live_until) {
    move_to_end(item, std::nullopt);
  }
}

Store::Items& Store::list_of(const Item& item) {
  return item.live_until ? live_ : item.is_guest ? guests_ : old_;
}

void Store::move_to_end(Items::iterator item, std::optional<Instant> live_until) {
  Items& from = list_of(*item);
  item->live_until = live_until;
  Items& to = list_of(*item);
  if (&from != &old_) (&from == &live_ ? live_bytes_ : guest_bytes_) -= cost(item->body);
  if (&to != &old_) (&to == &live_ ? live_bytes_ : guest_bytes_) += cost(item->body);
  to.splice(to.end(), from, item);
}

void Store::age_live_end(Instant now) {
  while (!live_.empty() && live_.front().live_until <= now) {
    const auto item = live_.begin();
    item->spare ? erase(item) : move_to_end(item, std::nullopt);
  }
}

void Store::evict_old(std::uint64_t room) {
  while (bytes_ > live_bytes_ && bytes_ + room > limit_) evict_oldest(next_to_evict());
}

bool Store::evict_one(Instant now) {
  age_live_end(now);
  if (bytes_ == live_bytes_) return false;
  evict_oldest(next_to_evict());
  return true;
}

Store::Items& Store::next_to_evict() {
  return old_.empty() || guest_bytes_ > limit_ / 16 ? guests_ : old_;
}

void Store::evict_oldest(Items& items) {
  erase(items.begin());
  evictions_.Increment();
}

void Store::erase(Items::iterator item) {
  Items& items = list_of(*item);
  bytes_ -= cost(item->body);
  if (&items != &old_) (&items == &live_ ? live_bytes_ : guest_bytes_) -= cost(item->body);
  bytes_gauge_.Set(static_cast<double>(bytes_));
  index_.erase(item->body.digest());
  by_listing_.erase(item->listed);
  items.erase(item);
}

}  // namespace tidewave::cache
