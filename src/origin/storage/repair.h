// Fetches the copies that this origin lacks from its peers, and stores them.
//
// Small objects travel in batches, so that a round trip between regions is not paid for each. Large ones, and
// what a batch fails to bring, are asked for singly, of both peers.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "origin/storage/peer_fetcher.h"

namespace tidewave::origin {

class Repair {
 public:
  // The live window, and the pages that the state names, are fetched before the rest of the archive.
  enum class Urgency : std::uint8_t { kLive, kArchived };

  // While `must_yield`, it fetches one batch at a time.
  Repair(Scheduler& scheduler, ObjectStore& store, PeerFetcher& fetcher, std::function<bool()> must_yield,
         metrics::Registry& registry);

  // One that could not be had stays missing, and is tried again when it is next wanted.
  void want(const Digest& digest, std::uint64_t size, Urgency urgency = Urgency::kLive);
  // Forgets the missing objects whose checksums begin with this byte, and that were last wanted before then.
  void forget(std::uint8_t first_byte, Instant wanted_before);
  bool is_missing(const Digest& digest) const { return missing_.contains(digest); }
  std::size_t missing() const { return missing_.size(); }
  // Those that no peer has given since before then, though it was asked.
  std::size_t unobtainable_since(Instant time) const;
  // Those that both peers have said that they lack.
  std::size_t lost() const;
  // The missing that are not lost.
  std::vector<Digest> obtainable() const;
  // Whether more is wanted than it can fetch at once.
  bool has_backlog() const;
  // Call a few times a second.
  void start_batches();

 private:
  struct Missing {
    Instant wanted_at;
    Instant failing_since = Instant::max();
    bool is_lost = false;
  };
  struct Batch {
    std::vector<Digest> digests;
    PeerFetcher::Bodies bodies;  // By place in `digests`.
    std::size_t next = 0;
    std::size_t under_way = 0;
    std::uint64_t bytes = 0;
  };
  using Shared = std::shared_ptr<Batch>;

  Batch take_batch();
  void continue_batch(const Shared& batch);
  void obtain(const Shared& batch, std::size_t at);
  void finish_one(const Shared& batch);
  void store(const Shared& batch, const std::optional<VerifiedBody>& body);

  Scheduler& scheduler_;
  ObjectStore& store_;
  PeerFetcher& fetcher_;
  std::function<bool()> must_yield_;
  metrics::Counter& repaired_;
  std::map<Digest, Missing> missing_;
  std::set<Digest> claimed_;                            // Queued or in a batch.
  std::deque<std::pair<Digest, std::uint64_t>> queue_;  // With their sizes.
  std::size_t batches_ = 0;
  std::uint64_t bytes_in_batches_ = 0;
  Instant paused_until_;
};

}  // namespace tidewave::origin
