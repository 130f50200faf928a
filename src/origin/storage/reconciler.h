// Makes the stored objects match the ledger: fetches the copies that are missing, and deletes the unused.
//
// Bytes are stored before the fact that names them is committed, and no clock bounds how long a half-accepted
// entry may wait. So a copy is deleted only if its last put was 15 s before a barrier: an empty
// submission, whose commit shows that every earlier proposal has been settled. While a page of the
// archive is unread, all copies that are old enough to be named by it are kept.
#pragma once

#include <map>
#include <set>
#include <span>

#include "origin/consensus/replica.h"
#include "origin/storage/page_index.h"
#include "origin/storage/repair.h"

namespace tidewave::origin {

class Reconciler {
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
  explicit Reconciler(const Context& context);

  // Call with each entry, once the ledger has applied it.
  void follow(const LogEntry& entry);
  // Call once the ledger has jumped to a snapshot.
  void survey_now();

  // An object counts from its entry until it is synced here, but for a write's usual time. A copy from before
  // this process counts until it has been checked. Also brings the metric up to date.
  std::size_t count_missing() const;
  // Those of them that the peers have failed to give for so long that they cannot just have expired.
  std::size_t count_unobtainable() const;
  // Those of the missing that no origin has, so that no wait would bring them.
  std::size_t count_lost() const { return repair_.lost(); }
  // Calls `done` once it holds these and the copies that it now knows to be missing, or after a few seconds.
  void complete(std::span<const timeline::Object> objects, std::function<void()> done);

 private:
  // One comparison of the store with the ledger, in steps: by channel and page, then by a checksum's first
  // byte.
  struct Survey {
    Instant begun;
    Instant deletable_before;                   // As it was before the ledger was read.
    std::vector<std::vector<Digest>> in_use;    // The slices that are left.
    std::set<std::string> channels_left;        // Whose objects are not in `in_use` yet.
    std::vector<timeline::PageRef> pages_left;  // The same. The newest is last.
    std::size_t unread_pages = 0;
    Instant kept_through = Instant::min();  // For those pages, by when a copy came.
    bool is_urgent = false;                 // Repair may wait for it.
  };

  // A copy that is probably on its way.
  struct Awaited {
    std::uint64_t size = 0;
    Instant since;
  };

  Duration survey_interval() const;
  bool is_survey_urgent() const;
  void tick();
  void fetch_overdue();
  void begin_survey();
  void expect(std::span<const timeline::Object> objects);
  // Each gives the number of objects.
  std::size_t list_channel(const std::string& name);
  std::size_t list_page(const timeline::PageRef& page);
  void note_in_use(const timeline::Object& object);
  void want_if_missing(const timeline::Object& object, Repair::Urgency urgency);
  void continue_survey(std::size_t budget);
  void delete_unused(std::uint8_t slice, std::span<const Digest> in_use);

  void pass_barrier();
  void await_copies(std::vector<Digest> digests, Instant deadline, std::function<void()> done);

  Scheduler& scheduler_;
  const ingest::Ledger& ledger_;
  Replica& replica_;
  ObjectStore& store_;
  Repair repair_;
  PageIndex pages_;
  metrics::Gauge& missing_gauge_;
  metrics::Gauge& stored_gauge_;

  std::map<Digest, Awaited> awaited_;
  timeline::State before_ = ledger_.state();  // As of the last entry that follow() was given.
  Survey survey_;
  std::size_t unread_pages_ = 0;  // When a survey had last listed all that is in use.
  bool awaits_survey_ = true;     // No survey has listed what the ledger has had since it last jumped.
  Instant deletable_before_ = Instant::min();
  bool barrier_under_way_ = false;
  Handle tick_;
  Handle completion_;
};

}  // namespace tidewave::origin
