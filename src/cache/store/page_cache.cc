#include "cache/store/page_cache.h"

#include <algorithm>
#include <map>

namespace tidewave::cache {
namespace {

// Decoding makes a page less than twice as large.
std::uint64_t cost_of_page(const timeline::Object& object) {
  return 2 * std::uint64_t{object.size};
}

}  // namespace

void PageCache::size_by(std::uint64_t cache_memory, std::uint64_t spare_memory) {
  const std::lock_guard lock(mutex_);
  limit_ = std::max<std::uint64_t>(cache_memory / 16, 96 << 20);
  limit_in_use_ = std::max(limit_, spare_memory);
}

PageCache::Shared PageCache::find(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(digest);
  if (found == index_.end()) return nullptr;
  items_.splice(items_.end(), items_, found->second);
  return found->second->page;
}

MemoryTally::Charge PageCache::reserve(const timeline::Object& object) {
  const std::lock_guard lock(mutex_);
  if (const auto found = reserved_.find(object.digest); found != reserved_.end()) {
    if (MemoryTally::Charge room = found->second.lock()) return room;
  }
  const std::uint64_t cost = cost_of_page(object);
  evict_for(cost);
  if (held_.bytes() + cost > limit_in_use_) return nullptr;
  if (reserved_.size() + 1 >= reserved_.bucket_count())
    std::erase_if(reserved_, [](const auto& each) { return each.second.expired(); });
  MemoryTally::Charge room = held_.charge(cost);
  reserved_[object.digest] = room;
  return room;
}

PageCache::Shared PageCache::put(const timeline::Object& object, timeline::Page page,
                                 MemoryTally::Charge room) {
  const auto both =
      std::make_shared<std::pair<MemoryTally::Charge, timeline::Page>>(std::move(room), std::move(page));
  Shared shared(both, &both->second);
  const std::lock_guard lock(mutex_);
  reserved_.erase(object.digest);
  if (const auto found = index_.find(object.digest); found != index_.end()) return found->second->page;
  index_.emplace(object.digest, items_.insert(items_.end(), {object.digest, cost_of_page(object), shared}));
  cached_ += cost_of_page(object);
  evict_for(0);
  return shared;
}

void PageCache::evict_for(std::uint64_t cost) {
  for (; !items_.empty() && (cached_ > limit_ || held_.bytes() + cost > limit_in_use_); items_.pop_front()) {
    cached_ -= items_.front().cost;
    index_.erase(items_.front().digest);
  }
}

// It holds on to its pages, so that it ends however little the cache can keep.
struct PageReader::Reading {
  // Gives the pages that were missed.
  std::map<Digest, timeline::PageRef> try_with(PageCache& cache) {
    std::map<Digest, timeline::PageRef> missed;
    attempt([&](const timeline::PageRef& ref) {
      PageCache::Shared& page = pages[ref.object.digest];
      if (!page) page = cache.find(ref.object.digest);
      if (!page) missed.emplace(ref.object.digest, ref);
      return page.get();
    });
    return missed;
  }

  Attempt attempt;
  std::string channel;
  timeline::EventId event = 0;
  Done done;
  std::unordered_map<Digest, PageCache::Shared> pages;
  std::unordered_map<Digest, MemoryTally::Charge> rooms;  // Of those that it has asked for.
  std::size_t awaited = 0;
  Result<> outcome;
};

void PageReader::read(std::string channel, timeline::EventId event, Attempt attempt, Done done) {
  run(std::make_shared<Reading>(Reading{std::move(attempt), std::move(channel), event, std::move(done)}));
}

bool PageReader::read_at_once(Attempt attempt) {
  return Reading{std::move(attempt)}.try_with(cache_).empty();
}

void PageReader::run(const std::shared_ptr<Reading>& reading) {
  const std::map<Digest, timeline::PageRef> missed = reading->try_with(cache_);
  if (missed.empty()) return reading->done({});
  // It does not wait for room, as two readings could each hold what the other waits for.
  for (const auto& [digest, page] : missed) {
    MemoryTally::Charge room = cache_.reserve(page.object);
    if (!room) return reading->done(fail("this node has no memory for the archive's pages that it takes"));
    reading->rooms[digest] = std::move(room);
  }
  reading->awaited = missed.size();
  for (const auto& [digest, page] : missed) {
    fetch_({reading->channel, reading->event, name_of(page), location_of(page)},
           [this, reading, ref = page](const Result<VerifiedBody>& body) {
             take(*reading, ref, body);
             if (--reading->awaited == 0) reading->outcome ? run(reading) : reading->done(reading->outcome);
           });
  }
}

void PageReader::take(Reading& reading, const timeline::PageRef& ref, const Result<VerifiedBody>& body) {
  MemoryTally::Charge room = std::move(reading.rooms.extract(ref.object.digest).mapped());
  PageCache::Shared& page = reading.pages[ref.object.digest];
  page = cache_.find(ref.object.digest);  // Another reading may have waited for the same fetch.
  if (page) return;
  auto decoded =
      body.and_then([&](const VerifiedBody& verified) { return decode_page(verified.bytes().view(), ref); });
  if (!decoded) {
    reading.outcome = fail(decoded.error());
    return;
  }
  page = cache_.put(ref.object, *std::move(decoded), std::move(room));
}

}  // namespace tidewave::cache
