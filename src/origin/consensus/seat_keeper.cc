#include "origin/consensus/seat_keeper.h"

#include <algorithm>
#include <utility>

namespace tidewave::origin {

// Only time with the other peer counts, or an origin that was itself paused or cut off would blame whichever
// it hears second.
void SeatKeeper::tick(Instant now) {
  const Duration step = std::min(now - std::exchange(ticked_at_, now), kContactTimeout);
  for (const std::size_t peer : peers_.others()) {
    if (was_long_gone(peer)) lost_until_[peer] = now;
    if (peers_.contact(peer)) {
      gone_for_[peer] = {};
    } else if (votes_within_reach(peers_.third(peer))) {
      gone_for_[peer] += step;
    }
  }
}

std::optional<Seats> SeatKeeper::change(Level level) const {
  const Seats& seats = paxos_.seats();
  const Position next = paxos_.mine().committed + 1;
  if (seats.aside) {
    const bool is_back = set_aside_after_ == 0s || votes_within_reach(*seats.aside);
    // Such an entry keeps the partner from starting alone, so it must not lie waiting for that partner.
    return is_back && is_partner(peers_.third(*seats.aside)) ? std::optional(Seats{.since = next})
                                                             : std::nullopt;
  }
  if (level == 0) return std::nullopt;
  for (const std::size_t peer : peers_.others()) {
    if (has_lost(peer) && is_lost_to_third_[peer] && is_partner(peers_.third(peer)))
      return Seats{static_cast<std::uint8_t>(peer), next};
  }
  return std::nullopt;
}

bool SeatKeeper::was_long_gone(std::size_t peer) const {
  return set_aside_after_ > 0s && gone_for_[peer] >= set_aside_after_;
}

bool SeatKeeper::has_lost(std::size_t peer) const {
  return was_long_gone(peer) && !peers_.contact(peer);
}

// The message that shows the third origin to know better also brings any entry that it has proposed.
bool SeatKeeper::may_yet_set_aside(std::size_t peer) const {
  const std::size_t third = peers_.third(peer);
  return was_long_gone(peer) || (peers_.contact(third) && peers_.echoed(third) <= lost_until_[peer]);
}

bool SeatKeeper::votes_within_reach(std::size_t peer) const {
  const auto& theirs = paxos_.peer_states()[peer];
  return peers_.contact(peer) && theirs && theirs->phase == Phase::kVoting;
}

bool SeatKeeper::is_partner(std::size_t peer) const {
  return votes_within_reach(peer) && paxos_.seats().are_held_by(peers_.self(), peer);
}

}  // namespace tidewave::origin
