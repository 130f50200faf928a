// The sources of an object, and what all the fetches of one cache share. Belongs to one loop.
#pragma once

#include <array>
#include <list>
#include <map>
#include <vector>

#include "base/metrics.h"
#include "base/ports.h"
#include "cache/fetch/fill_window.h"
#include "cache/fetch/hedging.h"
#include "cache/fetch/origin_tally.h"
#include "cache/fetch/own_stalls.h"
#include "cache/fetch/parent_links.h"
#include "cache/fetch/shield_health.h"
#include "cache/store/object_ref.h"

namespace tidewave::cache {

struct Source {
  // kOtherRegion: a shield, as those of other regions see it.
  enum class Tier : std::uint8_t { kShield, kOrigin, kNeighbour, kOtherRegion };
  // What must be true of all the sources before it. Unreachable is asked only of the caches among them.
  // Spared: the links are congested, and one of those caches has a fetch to spare.
  // Empty-handed: each has had its time to give a byte, however full the links are.
  enum class When : std::uint8_t { kSlow, kFailed, kUnreachable, kUnreachableOrSpared, kEmptyHanded };

  Address address;
  Tier tier = Tier::kShield;
  When when = When::kSlow;
  bool peek = false;  // As in FillOptions.
  // For a route's first source: the least timeout while the cache does not know how long such fetches take.
  Duration first_timeout{};
  // While an earlier source may still deliver, this one is not asked before the fetch is this old.
  Duration not_before{};
  // That passes a link which loses large packets. If it comes, no origin after this source is asked.
  bool begins_with_a_byte = false;
};
using Route = std::vector<Source>;

class HedgedFetch;

// What the fetches have under way at the shields.
struct WindowUse {
  // For a further piece from this shield.
  std::size_t room(const Address& shield) const;
  // For a fetch that has a piece under way there, so that less urgent ones cannot take its turn.
  void keep_for_next_piece(const Address& shield);

  std::size_t demand = 0;         // The size of the live objects being fetched.
  std::size_t urgent_demand = 0;  // Without what goes last, whose backlog must not widen the window.
  std::size_t size = 0;
  std::size_t share = 0;  // The most for one shield, so that a narrow or silent one holds up no other.
  bool is_full = false;   // The links, and not the window, limit the rate.
  bool keeps_out_the_rest = false;  // Rewinds, and what goes last, since the live end needs a full link.
  std::size_t open = 0;
  std::map<Address, std::size_t> open_at;
};

struct FetchContext {
  FetchContext(Scheduler& scheduler, Transport& transport, metrics::Registry& metrics);
  metrics::Counter& requests_to(Source::Tier tier) const { return *requests[static_cast<std::size_t>(tier)]; }
  // Of objects about as large. The live end is kept apart, because the whole fleet fetches it at once.
  UsualTime& usual_time(const ObjectRef& ref);
  bool congested(Instant now) const { return now < told_congested_until || links.congested(now); }
  // For a shield: both it and a cache below have met queues at several.
  bool shields_links_are_full(Instant now) const {
    return now < silence_excused_until && links.congested(now);
  }
  // Soon gives the room in the window to the fetches that wait for it, the most urgent first.
  void share_window();
  // Finds out whether a silent shield would answer by now: see ParentLinks::last_answered().
  void greet(const Address& shield);
  // A shield has just answered a poll that left at `sent`.
  void note_poll(const Address& shield, Instant sent);

  Scheduler& scheduler;
  Transport& transport;
  HedgeBudget budget;
  OwnStalls stalls{scheduler};
  ParentLinks links;
  ShieldHealth health;
  OriginTally origins;
  bool has_regions = false;
  Duration origins_distance{};                    // For a shield: the round trip to the nearest.
  Duration regions_distance{};                    // And to the farthest.
  Instant told_congested_until = Instant::min();  // By a neighbour that fetches for this cache.
  std::map<Address, Instant> poll_queued_at;      // By shield.
  // It gave the newest refresh, so it goes next when the shields that a fetch has asked are silent.
  std::optional<Address> polled_shield;
  Instant silence_excused_until = Instant::min();
  std::map<std::pair<bool, int>, UsualTime> usual_times;
  FillWindow window;
  std::uint64_t bytes_from_shields = 0;
  Instant parent_lacked_at = Instant::min();  // When one last said that it has no bytes to give yet.
  Instant shield_lacked_at = Instant::min();  // The same, of the shields alone.
  Instant last_answered = Instant::min();     // When the newest piece that has been answered was asked for.
  std::list<HedgedFetch*> fetches;            // Those under way, the oldest first.
  std::array<metrics::Counter*, 4> requests;
  metrics::Counter& hedges;
  metrics::Counter& retries;
  metrics::Counter& rescues;
  metrics::Counter& over_budget;
  metrics::Counter& corrupt;

 private:
  void share_window_now();

  struct Greeting {
    Instant next_at = Instant::min();
    Handle call;
  };

  std::map<Address, Greeting> greetings_;
  Instant busy_at_ = Instant::min();
  bool share_is_due_ = false;
  Handle share_timer_;
};

}  // namespace tidewave::cache
