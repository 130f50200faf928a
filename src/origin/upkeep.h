// Makes the stored objects match the ledger: fetches the copies that are missing, and deletes the unused.
//
// Bytes are stored before the fact that names them is committed, and no clock bounds how long a half-accepted
// entry may wait. So a copy is deleted only if its last put was a minute before a barrier: an empty
// submission, whose commit shows that every earlier proposal has been settled.
#pragma once

#include <set>
#include <span>

#include "origin/repair.h"
#include "origin/replica.h"

namespace tidewave::origin {

class Upkeep {
 public:
  struct Context {
    Scheduler& scheduler;
    const ingest::Ledger& ledger;
    Replica& replica;
    ObjectStore& store;
    PeerFetcher& fetcher;
    metrics::Registry& registry;
  };

  // Make it once the replica has joined: before that, the ledger does not say what is in use.
  explicit Upkeep(const Context& context);

  // A copy from before this process counts as missing until it has been checked.
  std::size_t copies_missing() const { return repair_.missing() + store_.unchecked(); }

 private:
  // One comparison of the store with the ledger, in steps: by channel, then by a checksum's first byte.
  struct Survey {
    Instant begun;
    Instant deletable_before;                           // As it was before the ledger was read.
    std::vector<std::vector<timeline::Object>> in_use;  // The slices that are left.
    std::set<std::string> channels_left;                // Whose objects are not in `in_use` yet.
  };

  void tick();
  void begin_survey();
  void note_in_use(const timeline::Object& object);
  void continue_survey(std::size_t budget);
  void find_missing(std::uint8_t slice, std::span<const timeline::Object> in_use);
  void delete_unused(std::uint8_t slice, std::span<const timeline::Object> in_use);

  void pass_barrier();

  Scheduler& scheduler_;
  const ingest::Ledger& ledger_;
  Replica& replica_;
  ObjectStore& store_;
  Repair repair_;
  metrics::Gauge& missing_gauge_;
  metrics::Gauge& stored_gauge_;

  Survey survey_;
  Instant deletable_before_ = Instant::min();
  bool barrier_under_way_ = false;
  Handle tick_;
};

}  // namespace tidewave::origin
