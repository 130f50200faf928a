// An edge's segments: the live end comes from its cell's relays, old ones from their owners in the site, and
// both else from the shields. An edge never contacts an origin. Belongs to one loop.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cache/early_fetcher.h"
#include "cache/fetch/filler.h"
#include "cache/replication/follower.h"
#include "cache/site_pool.h"
#include "cache/topology/handover.h"
#include "cache/topology/ranking.h"

namespace tidewave::cache {

// Whether the track is a variant above the ceiling, and not the lowest. Zero is no ceiling.
bool exceeds_ceiling(const timeline::Event& event, timeline::TrackId track, std::uint64_t ceiling);

class SegmentCache {
 public:
  using Done = std::function<void(Result<VerifiedBody>, Lookup)>;

  // Failed fetches are repeated for this long before their waiters get an error.
  static constexpr Duration kKeepTrying = 15s;
  // Longer than a fetch takes to pass silent relays and shields, and shorter than a player's buffer.
  static constexpr Duration kStuckAfter = 3s;

  // `follower` must outlive the cache. It says which parents are known to be within reach.
  SegmentCache(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics, const Fleet& fleet,
               std::string_view edge_name, Follower& follower, std::uint64_t memory_limit);

  void reconfigure(const Fleet& fleet, std::uint64_t memory_limit,
                   std::uint64_t spare_memory = kUsualSpareMemory);
  // Call with each refresh's state.
  void follow(const timeline::State& state);

  // Calls `done` before it returns on a hit, and on a refusal. ObjectRef::live() decides the priority.
  void get(const ObjectRef& ref, Done done) { filler_.get(ref, std::move(done)); }
  void prefetch(const ObjectRef& ref, Filler::Done done = nullptr) { filler_.prefetch(ref, std::move(done)); }
  // Whether a full link above this edge makes the live end late, so that its site must be lowered.
  bool late() const;
  // Whether live segments do not reach this edge, though no parent lacks them.
  bool is_stuck() const { return stuck_.has_value(); }
  // This edge has been polled by that one.
  void hear_from(std::string_view edge) { handover_.hear_from(edge); }
  Filler& filler() { return filler_; }
  const Filler& filler() const { return filler_; }

 private:
  void note_changed_channels(const timeline::State& next);
  void watch_fills();
  void watch_for_stuck_fills();
  void follow_relays();
  std::optional<Ready> vouch();
  void vouch_if_news();
  bool fetches_early() const;
  void await_cells_requests();
  bool is_late_itself() const;
  bool shares_full_link() const;
  bool is_above_ceiling(const ObjectRef& ref) const;
  Filler::Plan plan(const ObjectRef& ref);
  Route route(const ObjectRef& ref) const;
  Route route_to_shields(const ObjectRef& ref) const;

  Scheduler& scheduler_;
  Follower& follower_;
  std::string name_;
  std::string site_;
  std::string region_;
  timeline::State state_;
  Ranking shields_;
  SitePool pool_;
  Filler filler_;
  EarlyFetcher early_{filler_, [this] { follower_.hurry(); }};
  Instant no_early_fetches_until_ = Instant::min();
  Readiness readiness_;
  Handover handover_;
  bool has_neighbour_ = false;
  std::set<std::string> unreleased_;    // Channels with slots that the site may have yet to list.
  timeline::ChannelPositions awaited_;  // The watched slots that are ready and not yet released.
  bool has_news_ = false;               // No query has told of some of them.
  std::optional<ObjectRef> stuck_;
  Handle vouch_timer_;
  Handle timer_;
};

}  // namespace tidewave::cache
