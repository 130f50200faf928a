// Verified bodies in memory, by checksum.
//
// Invariants: what is stored never costs more than the limit, and making room for a rewind never evicts the
// live end. A body belongs to the live end for kLiveFor after its last live use. It leaves an eighth of the
// limit to the rest, so that a rewind that has just been fetched stays for those who ask next. A guest is a
// body that another edge of the site keeps. Beyond the live end, guests are evicted first, down to a
// sixteenth of the limit. Belongs to one loop.
#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <unordered_map>

#include "base/digest.h"
#include "base/metrics.h"
#include "base/time.h"
#include "cache/store/listing.h"

namespace tidewave::cache {

class Store {
 public:
  static constexpr Duration kLiveFor = 20s;
  static constexpr std::uint64_t kOverheadPerBody = 768;  // Its entries here, and its owners' counts.

  // The memory that a stored body takes.
  static std::uint64_t cost(const VerifiedBody& body);

  struct Use {
    bool live = false;
    Instant now;
    Listing listing;
    bool is_guest = false;  // Only put() reads it.
  };

  Store(metrics::Registry& metrics, std::uint64_t limit);

  std::optional<VerifiedBody> find(const Digest& digest, Use use);
  // Does nothing if there is no room. A `spare` copy is dropped when it leaves the live end.
  void put(const VerifiedBody& body, Use use, bool spare = false);
  // Lets a spare copy stay. False if there is none.
  bool keep_spare(const Digest& digest);

  void set_limit(std::uint64_t limit);
  // Evicts one body that is not of the live end. False if there is none.
  bool evict_one(Instant now);
  // Drops spare copies that are no longer live, and whatever `state` does not list.
  void sweep(const timeline::State& state, Instant now);

  std::uint64_t bytes() const { return bytes_; }

 private:
  struct Item {
    VerifiedBody body;
    std::optional<Instant> live_until;  // Set exactly while the item is in live_.
    bool spare = false;
    bool is_guest = false;
    ByListing::iterator listed;
  };
  using Items = std::list<Item>;  // The next to be evicted comes first.

  void touch(Items::iterator item, Use use);
  void age_live_end(Instant now);
  Items& list_of(const Item& item);
  void move_to_end(Items::iterator item, std::optional<Instant> live_until);
  void evict_old(std::uint64_t room);
  Items& next_to_evict();
  void evict_oldest(Items& items);
  void erase(Items::iterator item);

  std::uint64_t limit_;
  std::uint64_t bytes_ = 0;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t guest_bytes_ = 0;
  Items live_;
  Items guests_;
  Items old_;
  std::unordered_map<Digest, Items::iterator> index_;
  ByListing by_listing_;
  metrics::Gauge& bytes_gauge_;
  metrics::Counter& evictions_;
};

}  // namespace tidewave::cache
