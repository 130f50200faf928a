// Which parents an edge probes at each tick: two neighbours in its cell, or two shields. Reads no clock.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cache/replication/subscription.h"
#include "cache/topology/cell.h"

namespace tidewave::cache {

struct KnownParent {
  using Heard = std::function<void(KnownParent& parent, const Result<Frame>& frame)>;

  KnownParent(Scheduler& scheduler, Transport& transport, const Member& member, Heard heard)
      : link(scheduler, transport, member, std::bind_front(std::move(heard), std::ref(*this))) {}

  bool useful(Instant now) const { return now < useful_until; }

  Subscription link;
  Instant useful_until = Instant::min();  // Its last reply was a young refresh, and not long ago.
  bool slow = false;                      // That reply was long on its way.
  bool has_failed = false;                // Its last probe was refused, or timed out.
  // The rest is for neighbours.
  Uplink uplink = Uplink::kSilent;     // As its last reply said.
  std::optional<Instant> trial_until;  // Set once it has been asked.
  std::optional<Instant> called_at;    // When it was asked out of turn, while no neighbour answers.
  Instant retry_at = Instant::min();
};
// In order of preference.
using KnownParents = std::vector<std::unique_ptr<KnownParent>>;

// The two most preferred shields that are useful, and a search for any place left open. One that is slow is
// kept only while there is no other.
//
// An edge that starts may be one of thousands, and each shield that it tries costs a handshake. So it gives
// its own two some time first. If those do not serve it at once, its region's shields may all be starting
// too, and the first of another region stands in until one of them is useful. See journal/region-return.md.
class ShieldChoice {
 public:
  // A search begins with the first `warm` shields, and goes on to the rest only if those fail it. The first
  // `near` are in the edge's region.
  explicit ShieldChoice(std::size_t warm = 0, std::size_t near = 0, bool is_starting = false);

  // Whether the next choice may turn on this shield's first failure.
  bool awaits(const KnownParents& shields, const KnownParent& shield) const;

  // For an edge that is served by others. If it loses them, its search begins at the full rate.
  void rest(std::size_t shields);
  // With `leaves_search_to_others`, it tries only its own two for as long as both answer.
  std::vector<KnownParent*> choose(const KnownParents& shields, bool served_by_neighbour,
                                   bool leaves_search_to_others, Instant now);

 private:
  bool has_stand_in(const KnownParents& shields) const;
  std::size_t search_range(std::size_t shields, bool served);
  double search_pace(std::size_t shields, bool served);

  std::optional<Instant> own_answered_;
  double search_at_ = 0;
  std::size_t warm_;
  std::size_t near_;
  bool is_starting_;  // No shield has been useful yet, nor a neighbour.
  std::optional<Instant> started_;
  bool uses_stand_in_ = false;
  Duration warm_search_left_;
  double sprint_left_ = 0;  // In shields.
  std::uint64_t ticks_ = 0;
};

// The first two neighbours ahead of this edge that are useful, or are still on trial. If it has not got two,
// this edge is a relay. So when a relay fails, only the next in order turns to the shields. An edge that
// hears none of them tries all at once, and passes over those that stay silent.
struct NeighbourChoice {
  static NeighbourChoice of(const KnownParents& ahead, Instant now);

  bool is_relay() const { return followed.size() < Cell::kRelays; }

  std::vector<KnownParent*> followed;
  std::vector<KnownParent*> retried;  // Now and then, those that were passed over.
};

}  // namespace tidewave::cache
