// Turns any number of requests for an object into one fetch, and keeps the result. Shields and edges differ
// only in the route and the policy that they give it.
//
// Invariants: an object has at most one fetch, which belongs to the cache and not to a request. Every waiter
// is answered exactly once, by that fetch. Rewinds queue for as many places as the path needs, and
// live fetches never queue. A body counts against the node's memory from its place in a queue until its last
// reply has gone, also after eviction, and a rewind gets no place while there is no room.
// A segment that has just had parts is made of those. One that is only announced gets one try, is kept as a
// spare copy, and says nothing of the links. All that changes once the timeline lists it.
// Belongs to one loop.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/node.h"
#include "cache/fetch/hedged_fetch.h"
#include "cache/fetch/path_probe.h"
#include "cache/replication/readiness.h"
#include "cache/store/disk_cache.h"
#include "cache/store/page_cache.h"
#include "cache/store/spare_memory.h"
#include "cache/store/store.h"

namespace tidewave::cache {

enum class Lookup : std::uint8_t { kHit, kMiss, kCollapsed };

struct FillPolicy {
  // How long a source may be silent on a quick network, while a request waits and while none does.
  Duration timeout{};
  Duration prefetch_timeout{};
  // After every source has failed, the next try starts no sooner than this. It doubles each time.
  Duration pause{};
  // Waiters sit through failed hedged fetches for this long. If zero, they are refused during the pause too.
  Duration keep_trying{};
  std::size_t rewind_places = 0;  // With a parent that is near. A distant one gets more.
  // While no link is full. Places cap the rate at their number over a fetch's time, which a busy parent
  // stretches just when the rate is needed. So these are many, and only small segments can fill them.
  std::size_t small_rewind_places = 0;
};

class Filler {
 public:
  using Done = std::function<void(Result<VerifiedBody>)>;
  // Each queue of rewinds has places of its own. A fetch that waits for another cache of its tier must not
  // hold a place which that cache's fetches wait for in turn.
  enum class Queue : std::uint8_t {
    kTierAbove,
    kDisk,
    kTopShield,     // Of the second keeper.
    kOtherShields,  // Of a shield that is no keeper.
    kSite,          // The owner queues it for the uplink, so only memory limits these.
  };
  struct Plan {
    Route route;
    bool spare = false;  // As in Store::put.
    bool last = false;   // Of the live objects, as the first plan for a fetch says, or demote().
    Queue queue = Queue::kTierAbove;
  };
  struct Want {
    bool awaited = true;   // A player is waiting, here or further down.
    bool insists = false;  // A cache further down has tried every way in vain.
  };
  using Planner = std::function<Plan(const ObjectRef&)>;

  static constexpr std::size_t kMaxQueuedRewinds = 8192;

  Filler(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, FillPolicy policy,
         Planner planner, std::uint64_t memory_limit);

  // Calls `done` before it returns on a hit, and on a refusal. Otherwise later. Once `is_wanted` gives false,
  // `done` may be dropped.
  void get(const ObjectRef& ref, std::function<void(Result<VerifiedBody>, Lookup)> done,
           Want want = {true, false}, std::function<bool()> is_wanted = nullptr);
  // Calls `done`, if given, as get() does. It does not count as a lookup.
  void prefetch(const ObjectRef& ref, Done done = nullptr);
  // The same for what nobody has asked for yet.
  void fetch_ahead(const ObjectRef& ref, Done done);
  std::optional<VerifiedBody> stored(const ObjectRef& ref);
  // In memory or on disk.
  bool holds(const ObjectRef& ref) { return stored(ref) || (disk_ && disk_->can_read(ref.digest())); }
  // Begins each fetch that is under way again, on a new route.
  void reroute();
  // The same, for those that are waiting for this source to begin its reply.
  void reroute_from(const Address& source);
  // The same, for those that have asked a neighbour and got nothing from a shield.
  void reroute_from_neighbours();

  // `fetched` is called after each fetch that succeeds.
  void on_fetched(std::function<void()> fetched) { fetched_ = std::move(fetched); }
  // `wanted` is told of each live object that get() or prefetch() is called for.
  void on_wanted(std::function<void(const ObjectRef&)> wanted) { wanted_ = std::move(wanted); }
  // Lets the fetches under way go last if a new plan says so. Those that no player waits for stop.
  void demote();

  // Call with each new state. It gives up on, and now and then frees, what the timeline no longer lists.
  void follow(const timeline::State& state);
  // Bodies and pages that are under way or in use may take `spare` bytes beyond the store's `limit`. If they
  // need more, the store shrinks.
  void set_memory_limit(std::uint64_t limit, std::uint64_t spare = kUsualSpareMemory);
  // `disk` must outlive this. Call it once, before any fetch.
  void use_disk(Disk& disk, std::uint64_t limit) {
    disk_ = std::make_unique<DiskCache>(context_.scheduler, disk, metrics_, limit);
  }
  void add_problems(NodeStatus& status) const {
    if (disk_ && !disk_->listing_error().empty())
      status.problems.push_back({.text = "cannot use its `cache_dir`: " + disk_->listing_error()});
  }
  // `should_keep` says of each fetched object whether this cache is the one to keep it once it is old.
  void share_keeping(std::function<bool(const Digest&)> should_keep) {
    should_keep_ = std::move(should_keep);
  }
  void set_origins_distance(Duration round_trip) { context_.origins_distance = round_trip; }
  // For a shield, whose fetches of old segments mostly cross regions.
  void set_regions_distance(Duration round_trip) { context_.regions_distance = round_trip; }
  void reconfigure(const Fleet& fleet, std::string_view own_name, std::string_view region) {
    context_.has_regions =
        std::ranges::any_of(fleet.shields, [&](const Member& shield) { return shield.region != region; });
    context_.links.reconfigure(fleet, region);
    context_.health.reconfigure(fleet, own_name, region);
  }

  // Whether transfers from the shields are queueing.
  bool congested() const { return context_.links.congested(context_.scheduler.now()); }
  // Whether no shield has lately answered a poll or sent a byte, which a full link would still allow.
  bool is_out_of_contact() const { return context_.links.is_out_of_contact(context_.scheduler.now()); }
  // Whether polls have met queues within that time at so many shields, or at the only one.
  bool polls_have_queued(Duration within, int shields) const;
  // Whether that holds up the live end for so long that lower renditions are needed.
  bool late() const;
  // A live object that has not come for `span`, while less than half of its size has come in all. No
  // parent has said that it lacks bytes too, so the fault is on the way to this cache.
  std::optional<ObjectRef> stuck_for(Duration span) const;
  // When a shield last said that it has no bytes to give.
  Instant shield_lacked_at() const { return context_.shield_lacked_at; }
  // Whether many rewinds take so long that more viewers of them would stall.
  bool rewinds_are_late() const;
  // Whether a further rewind would begin at once while these were under way.
  bool uplink_takes_more_than(std::size_t rewinds, std::uint64_t bytes) const;
  // If the live end is about to be late: how a neighbour can tell whether it would do better.
  std::optional<ProbeRequest> falls_behind() const;
  // The same, if a live fetch has taken long on a link that seems to lose packets, whose rate is no guide.
  std::optional<ProbeRequest> is_overdue() const;
  // Of the slots after that position. What goes last does not count.
  Backlog backlog_after(timeline::Position position) const;
  // The channels whose live end has been wanted lately, and when it last was.
  const std::map<std::string, Instant>& live_channels();
  // Whether bytes have lately come slowly. If none come, it is silence that holds up the fills.
  bool trickles() const;
  void note_poll(const Address& shield, Instant sent) { context_.note_poll(shield, sent); }
  void set_polled_shield(const Address& shield) { context_.polled_shield = shield; }
  // A neighbour that fetches for this cache has said that it is congested().
  void hear_of_congestion();
  // Many caches below have said so. For a while, a parent that is silent is then not taken for gone.
  void excuse_silence();

  // Cumulative.
  double lookups(Lookup kind) const { return lookups_[static_cast<std::size_t>(kind)]->Value(); }
  std::uint64_t verified_bytes() const { return verified_bytes_; }
  double requests_to(Source::Tier tier) const { return context_.requests_to(tier).Value(); }
  ShieldHealth& shield_health() { return context_.health; }
  const ShieldHealth& shield_health() const { return context_.health; }
  const Store& store() const { return store_; }
  PageCache& pages() { return pages_; }
  const ParentLinks& links() const { return context_.links; }
  const OriginTally& origin_tally() const { return context_.origins; }

 private:
  struct Waiter {
    Done done;
    std::function<bool()> is_wanted;
  };
  struct Fetch {
    ObjectRef ref;
    Instant began;
    std::uint64_t bytes_before = 0;  // FetchContext::bytes_from_shields at that time.
    std::uint64_t verified_before = 0;
    Duration pause{};
    std::vector<Waiter> waiters;
    Want want{.awaited = false};
    std::optional<bool> last;
    bool queued = false;          // It has yet to start, and is not waiting for its timer.
    bool is_stopped = false;      // By demote(). Only a player can start it again.
    bool awaits_listing = false;  // It is announced, and its one try has failed.
    std::optional<Queue> place;
    std::uint64_t place_size = 0;  // `ref` may be replaced meanwhile.
    MemoryTally::Charge room;      // While it has a place.
    bool reads_disk = false;
    std::vector<ObjectRef> parts;  // If it waits for these, and asks no parent itself.
    std::optional<Error> failure;  // Set while it is kept only to refuse requests.
    std::unique_ptr<HedgedFetch> running;
    Handle timer;
  };

  struct Rewinds {
    std::deque<Digest> waiting;  // May name fetches that have since left it.
    std::size_t running = 0;
    std::uint64_t bytes_running = 0;
  };

  void note_wanted(const ObjectRef& ref);
  void join(const ObjectRef& ref, Waiter waiter, Want want);
  std::vector<ObjectRef> parts_to_join(const ObjectRef& ref);
  void fetch_parts(Fetch& fetch);
  void on_joined(const Digest& digest, const Result<VerifiedBody>& body);
  void read_from_disk(Fetch& fetch);
  void ask_parents(Fetch& fetch);
  void queue_rewind(Fetch& fetch);
  void enqueue(Fetch& fetch, Queue queue);
  std::size_t queued_rewinds() const;
  bool has_rewind_place(Queue queue) const;
  bool make_room(std::uint64_t size);
  void queue_after(Duration wait, Fetch& fetch);
  void start_fetch(Fetch& fetch);
  // Ends the fetch, which must have left its place. The caller answers the waiters.
  std::vector<Waiter> remove_fetch(Fetch& fetch);
  void follow_announced();
  void on_listed(Fetch& fetch, const ObjectRef& listed);
  void keep(const ObjectRef& ref, const VerifiedBody& body);
  void begin_timing(Fetch& fetch);
  void drop_unlisted(const timeline::State& state);
  void give_up(Fetch& fetch, const Error& error);
  void give_up_unless_asked(Fetch& fetch);
  const Fetch* oldest_live_fetch() const;
  std::optional<ProbeRequest> probe_for(const Fetch& oldest, Instant now) const;
  bool is_late(const Fetch& fetch, Instant now) const;
  void note_if_late(const Fetch& fetch, Instant now);
  bool round_takes_too_long(const Fetch& fetch, Instant since, Instant now) const;
  void start_queued_rewinds();
  void take_rewind_place(Fetch& fetch, Queue queue);
  void leave_rewind_place(Fetch& fetch);
  void on_success(Fetch& fetch, const VerifiedBody& verified, bool spare);
  void on_failure(Fetch& fetch, const Error& error);
  HedgedFetch::Urgency urgency_of(const Fetch& fetch) const;

  FetchContext context_;
  FillPolicy policy_;
  Planner planner_;
  std::function<void()> fetched_ = [] {};
  std::function<void(const ObjectRef&)> wanted_ = [](const ObjectRef&) {};
  std::function<bool(const Digest&)> should_keep_ = [](const Digest&) { return true; };
  metrics::Registry& metrics_;
  Store store_;
  std::unique_ptr<DiskCache> disk_;
  PageCache pages_;
  std::array<metrics::Counter*, 3> lookups_;
  metrics::Counter& fills_;
  metrics::Counter& failures_;
  metrics::Counter& rewinds_refused_;
  metrics::Histogram& fill_time_;

  timeline::State state_;
  std::map<Digest, Fetch> fetches_;
  std::deque<std::pair<ObjectRef, Instant>> announced_;  // Stored, and not listed. With when each came.
  std::map<Queue, Rewinds> rewinds_;
  MemoryTally bodies_;  // Stored or not, and the rewinds that have a place.
  std::uint64_t store_limit_ = 0;
  std::uint64_t spare_memory_ = 0;
  Handle room_timer_;
  Instant next_sweep_;
  std::map<std::string, Instant> live_channels_;
  std::uint64_t verified_bytes_ = 0;  // Of all fetches.
  Instant late_until_ = Instant::min();
};

}  // namespace tidewave::cache
