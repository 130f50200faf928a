#include "origin/rejoin.h"

namespace tidewave::origin {
namespace {

// Long enough for a live peer to answer and for every shield to call, on new connections between regions.
constexpr Duration kPatience = 1s;

}  // namespace

Result<> may_rejoin(const PeerStates& peer_states, std::size_t self, const StartUp& start_up) {
  const PeerState& mine = *peer_states[self];
  std::size_t heard = 0;
  std::size_t with_disk = 0;
  std::size_t voting = 0;
  bool any_history = false;
  for (const auto& peer_state : peer_states) {
    if (!peer_state) continue;
    if (peer_state->committed > mine.committed) return fail("catching up with another origin");
    ++heard;
    with_disk += peer_state->phase == Phase::kBlank ? 0 : 1;
    voting += peer_state->phase == Phase::kVoting ? 1 : 0;
    any_history = any_history || peer_state->committed > 0;
  }
  // While the others commit, a shield may simply be ahead of their last messages.
  if (start_up.shields_know_more && voting < kQuorum) {
    return fail(
        "a shield knows entries that the origins heard so far have lost: bring back the origin that has "
        "them, or stop and start the whole cluster to give them up");
  }
  if (heard < kOrigins && mine.phase == Phase::kBlank) {
    return fail("this origin's data folder is empty, damaged or old, so it needs both other origins");
  }
  if (heard < kOrigins && with_disk < kQuorum) return fail("waiting for another origin that has its data");
  const bool certain = heard == kOrigins && (with_disk >= kQuorum || !any_history);
  if (!certain && start_up.waited < kPatience)
    return fail("waiting to hear the other origins and the shields");
  return {};
}

}  // namespace tidewave::origin
