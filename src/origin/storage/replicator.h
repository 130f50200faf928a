// Puts an upload on two disks. It goes to all three at once, so no single origin can delay it.
//
// Small objects share a call, so that many channels need few connections however far apart the origins are.
// What an encoder sends to all origins is offered by its checksum, and sent only to a peer that asks for it.
// An origin also tells distant peers what it has synced. A peer that was sent the same then knows of two
// copies after one crossing, and need not wait for the reply to its own call.
//
// The gateway counts an upload's memory until it is on two disks. Those that then lack only their third copy
// may hold a quarter of the store's write limit. Beyond that the copy is left to repair.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <memory>

#include "base/memory_tally.h"
#include "base/metrics.h"
#include "ingest/gateway/publisher.h"
#include "origin/consensus/vote.h"
#include "origin/storage/object_store.h"

namespace tidewave::origin {

class Replicator {
 public:
  // Gives the holders: bit i for origin i.
  using Done = std::function<void(Result<std::uint8_t>)>;
  // A copy that a peer has told of was put there at most this long before the call of replicate().
  static constexpr Duration kOldestCopy = 600ms;

  // `fleet` must outlive this.
  Replicator(Scheduler& scheduler, Transport& transport, const Fleet& fleet, std::size_t self,
             ObjectStore& store, metrics::Registry& registry);

  // Calls back once, later, within a few seconds. The third copy goes on after that. One with priority never
  // waits for the others' calls.
  void replicate(VerifiedBody body, bool has_priority, Done done, const ingest::CopyHints& hints = {});
  // Drops the calls to `peer`, and makes those anew that an upload still waits for.
  void resend(std::size_t peer);
  // Whether an upload waits for its copies.
  bool is_busy() const { return !unfinished_.empty(); }

  // Called when this origin has synced an upload. Gives the peers that are about to be told so.
  std::function<std::bitset<kOrigins>()> on_synced = [] { return std::bitset<kOrigins>(); };
  // The uploads that have just been synced here, each once. It does no harm to lose them.
  std::vector<Digest> take_news_for(std::size_t peer);
  // What the peer's take_news_for() gave, at some time after `sent_after`.
  void hear_news(std::size_t peer, std::span<const Digest> synced, Instant sent_after);

 private:
  struct Queue;
  struct Upload {
    std::uint64_t number = 0;
    Digest digest;
    std::optional<VerifiedBody> body;  // None once its third copy is left to repair.
    bool has_priority = false;
    Instant deadline;
    Done done;  // Empty once called.
    std::uint8_t holders = 0;
    // These have probably been sent the bytes before, so at first they get only the checksum.
    std::array<bool, kOrigins> may_hold{};
    std::array<std::string, kOrigins> troubles;
    std::array<Handle, kOrigins> retries;
    Handle timeout;
    Bytes list_of_parts;  // Empty if it has none.
    bool is_sent_to_all = false;
    int offers_missed = 0;  // Of the third copy.
    bool has_sent_bytes = false;
    MemoryTally::Charge charge;  // In `third_copies_`.
    // The last call to each peer that it was in.
    std::array<std::pair<Queue*, std::uint64_t>, kOrigins> carried_by{};

    bool is_expected_by(std::size_t peer) const { return is_sent_to_all && may_hold[peer]; }
    Bytes bytes_for(std::size_t peer) const { return may_hold[peer] ? list_of_parts : body.value().bytes(); }
  };
  using Shared = std::shared_ptr<Upload>;
  struct Transfer {
    std::vector<Shared> uploads;
    bool has_bytes = false;
    Handle call;
  };
  // For the copies to one peer on the same CopyTerms. A reply waits for all objects of its call.
  struct Queue {
    std::deque<std::pair<Shared, std::size_t>> waiting;  // With the bytes that each adds to a call.
    std::size_t waiting_bytes = 0;
    std::map<std::uint64_t, Transfer> transfers;  // By the first upload.
    Handle gathering;
  };

  void copy_to(std::size_t origin, const Shared& upload);
  void spread_news(const Digest& digest, Instant put_at);
  void pump(std::size_t peer, Queue& queue);
  void send(std::size_t peer, Queue& queue);
  void answered(std::size_t peer, const Transfer& transfer, const Result<http::Response>& reply);
  void hear_of_lack(std::size_t peer, const Shared& upload);
  void copied(std::size_t origin, const Shared& upload, const Result<>& result);
  void time_out(const Shared& upload);
  void finish(Upload& upload, Result<std::uint8_t> result);
  void bound_third_copy(Upload& upload);

  Scheduler& scheduler_;
  Transport& transport_;
  const Fleet& fleet_;
  std::size_t self_;
  ObjectStore& store_;
  metrics::Counter& bytes_sent_;
  std::array<std::array<Queue, 4>, kOrigins> queues_;
  std::map<std::pair<Digest, std::uint64_t>, Shared> unfinished_;
  std::array<std::vector<std::pair<Digest, Instant>>, kOrigins> untold_;  // With the time of the put.
  // What each peer has synced, and until when an upload that comes here may count on that.
  std::array<std::map<Digest, Instant>, kOrigins> told_;
  Instant swept_at_;
  MemoryTally third_copies_;
  std::uint64_t uploads_ = 0;
};

}  // namespace tidewave::origin
