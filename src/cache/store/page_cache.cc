#include "cache/store/page_cache.h"

#include <algorithm>
#include <map>

namespace tidewave::cache {

void PageCache::size_by(std::uint64_t cache_memory) {
  const std::lock_guard lock(mutex_);
  limit_ = std::max<std::uint64_t>(cache_memory / 16, 96 << 20);
}

PageCache::Shared PageCache::find(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(digest);
  if (found == index_.end()) return nullptr;
  items_.splice(items_.end(), items_, found->second);
  return found->second->page;
}

void PageCache::put(const timeline::Object& object, Shared page) {
  const std::lock_guard lock(mutex_);
  if (index_.contains(object.digest)) return;
  // Decoding makes a page less than twice as large.
  const std::uint64_t cost = 2 * std::uint64_t{object.size};
  index_.emplace(object.digest, items_.insert(items_.end(), {object.digest, cost, std::move(page)}));
  for (bytes_ += cost; bytes_ > limit_; items_.pop_front()) {
    bytes_ -= items_.front().cost;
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
  PageCache::Shared& page = reading.pages[ref.object.digest];
  page = cache_.find(ref.object.digest);  // Another reading may have waited for the same fetch.
  if (page) return;
  auto decoded =
      body.and_then([&](const VerifiedBody& verified) { return decode_page(verified.bytes().view(), ref); });
  if (!decoded) {
    reading.outcome = fail(decoded.error());
    return;
  }
  page = std::make_shared<timeline::Page>(*std::move(decoded));
  cache_.put(ref.object, page);
}

}  // namespace tidewave::cache
