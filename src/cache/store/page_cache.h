// The archive's pages that a cache has lately used, decoded, and the way to read any others.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/memory_tally.h"
#include "cache/store/object_ref.h"
#include "timeline/archive.h"

namespace tidewave::cache {

// Any thread may use it.
class PageCache {
 public:
  using Shared = std::shared_ptr<const timeline::Page>;

  // Takes a sixteenth of the memory that segments may, but enough for the playlist of a whole day. Pages in
  // use may take `spare_memory`, if that is more.
  void size_by(std::uint64_t cache_memory, std::uint64_t spare_memory);
  Shared find(const Digest& digest);
  // Room for a page that is to be fetched, the same for all who want it. Null if pages in use leave none.
  MemoryTally::Charge reserve(const timeline::Object& object);
  Shared put(const timeline::Object& object, timeline::Page page, MemoryTally::Charge room);
  // Of the pages that are cached, awaited or in use.
  std::uint64_t bytes() const { return held_.bytes(); }

 private:
  struct Item {
    Digest digest;
    std::uint64_t cost = 0;
    Shared page;
  };

  void evict_for(std::uint64_t cost);

  std::mutex mutex_;
  std::uint64_t limit_ = 0;
  std::uint64_t limit_in_use_ = 0;
  std::uint64_t cached_ = 0;
  MemoryTally held_;
  std::unordered_map<Digest, std::weak_ptr<const void>> reserved_;
  std::list<Item> items_;  // The next to be evicted comes first.
  std::unordered_map<Digest, std::list<Item>::iterator> index_;
};

// Belongs to one loop.
class PageReader {
 public:
  using Fetch = std::function<void(const ObjectRef&, std::function<void(const Result<VerifiedBody>&)>)>;
  using Attempt = std::function<void(const timeline::PageSource&)>;
  using Done = std::function<void(const Result<>&)>;

  PageReader(PageCache& cache, Fetch fetch) : cache_(cache), fetch_(std::move(fetch)) {}

  // Runs `attempt`, fetches the event's pages that it missed, and runs it again, until it misses none. Calls
  // `done` before it returns if all were at hand.
  void read(std::string channel, timeline::EventId event, Attempt attempt, Done done);
  // Runs `attempt` once, and fetches nothing. False if it missed a page.
  bool read_at_once(Attempt attempt);

 private:
  struct Reading;

  void run(const std::shared_ptr<Reading>& reading);
  void take(Reading& reading, const timeline::PageRef& ref, const Result<VerifiedBody>& body);

  PageCache& cache_;
  Fetch fetch_;
};

}  // namespace tidewave::cache
