#include "cache/store/store.h"

namespace tidewave::cache {
namespace {

const metrics::GaugeDef kCachedBytes{"tidewave_cache_bytes", "Memory that cached segments take."};
const metrics::CounterDef kEvictions{"tidewave_cache_evictions_total",
                                     "Segments dropped before their time, to keep within the memory limit."};

std::uint64_t cost(const VerifiedBody& body) {
  return body.bytes().size() + Store::kOverheadPerBody;
}

}  // namespace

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
  evict_from(old_, cost(body));
  if (bytes_ + cost(body) > limit_) return;

  const auto item = old_.insert(old_.end(), Item{.body = body, .spare = spare});
  index_.emplace(body.digest(), item);
  bytes_ += cost(body);
  bytes_gauge_.Set(static_cast<double>(bytes_));
  touch(item, use);
}

void Store::set_limit(std::uint64_t limit) {
  limit_ = limit;
  evict_from(old_, 0);
  evict_from(live_, 0);
}

void Store::sweep(const timeline::State& state, Instant now) {
  age_live_end(now);
  if (old_.empty()) return;
  for (Item& item : old_) item.listed = false;
  state.for_each_object([&](const timeline::Object& object) {
    if (const auto found = index_.find(object.digest); found != index_.end()) found->second->listed = true;
  });
  for (auto next = old_.begin(); next != old_.end();) {
    const auto item = next++;
    if (!item->listed) erase(item);
  }
}

void Store::touch(Items::iterator item, Use use) {
  if (use.live) {
    if (!item->live_until) live_bytes_ += cost(item->body);
    live_.splice(live_.end(), item->live_until ? live_ : old_, item);
    item->live_until = use.now + kLiveFor;
  } else if (!item->live_until) {
    old_.splice(old_.end(), old_, item);
  }
}

void Store::age_live_end(Instant now) {
  while (!live_.empty() && live_.front().live_until <= now) {
    const auto item = live_.begin();
    item->live_until.reset();
    live_bytes_ -= cost(item->body);
    old_.splice(old_.end(), live_, item);
    if (item->spare) erase(item);
  }
}

void Store::evict_from(Items& items, std::uint64_t room) {
  while (!items.empty() && bytes_ + room > limit_) evict_oldest(items);
}

void Store::evict_oldest(Items& items) {
  erase(items.begin());
  evictions_.Increment();
}

void Store::erase(Items::iterator item) {
  bytes_ -= cost(item->body);
  if (item->live_until) live_bytes_ -= cost(item->body);
  bytes_gauge_.Set(static_cast<double>(bytes_));
  index_.erase(item->body.digest());
  (item->live_until ? live_ : old_).erase(item);
}

}  // namespace tidewave::cache
