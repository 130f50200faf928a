// Segments on a cache's disk: one file each, whose name says all that a restart needs. Nothing is synced.
//
// Invariants: bytes come out only verified; every read is answered within kReadTimeout; a disk that is full,
// broken or hung costs only misses and bounded memory. Belongs to one loop.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <string>

#include "base/fingerprint.h"
#include "base/metrics.h"
#include "base/ports.h"
#include "cache/store/listing.h"

namespace tidewave::cache {

class DiskCache {
 public:
  using Found = std::function<void(const std::optional<VerifiedBody>&)>;

  static constexpr Duration kReadTimeout = 500ms;

  // It works at once, and comes to know the files of an earlier process within moments.
  DiskCache(Scheduler& scheduler, Disk& disk, metrics::Registry& metrics, std::uint64_t limit);

  // Whether read() is worth trying.
  bool can_read(const Digest& digest) const;
  // Only if can_read(). Never calls back before it returns.
  void read(const Digest& digest, Found found);
  // Does nothing if the disk is behind with its writes.
  void put(const VerifiedBody& body, Listing listing);
  // Deletes what `state` no longer lists, also if that has failed before.
  void sweep(const timeline::State& state);

  std::uint64_t bytes() const { return bytes_; }
  // Why the last listing of a folder failed. Otherwise empty.
  const std::string& listing_error() const { return listing_error_; }

 private:
  struct Item {
    ByListing::iterator listed;
    std::uint64_t cost = 0;
    bool is_written = true;
    std::optional<Fingerprint> fingerprint;  // From the first read, which checks the SHA-256.
  };
  using Items = std::list<Item>;  // The next to be evicted comes first.

  void list_from(unsigned first);
  void list_again(unsigned folder, const Error& cause);
  void adopt(const std::string& path, std::uint64_t size);
  void add(Items::iterator before, const Digest& digest, Listing listing, std::uint64_t size,
           bool is_written);
  void evict_down_to(std::uint64_t bytes);
  void erase(const Digest& digest);
  void remove_file(const Digest& digest, Listing listing);
  void complain(std::string_view cause);

  Scheduler& scheduler_;
  Disk& disk_;
  const std::uint64_t limit_;
  metrics::Gauge& bytes_gauge_;
  metrics::Counter& hits_;
  metrics::Counter& errors_;

  Items items_;
  std::map<Digest, Items::iterator> index_;  // A hash table would stop the loop to grow.
  ByListing by_listing_;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_in_writes_ = 0;
  std::size_t reads_ = 0;  // Also those that have timed out.
  std::size_t removals_ = 0;
  std::set<unsigned> unlisted_folders_;  // They may have files that the index lacks.
  std::string listing_error_;
  Instant unread_until_ = Instant::min();
  Instant next_listing_ = Instant::max();
  Instant next_complaint_ = Instant::min();
};

}  // namespace tidewave::cache
