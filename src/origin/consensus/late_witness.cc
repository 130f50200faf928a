#include "origin/consensus/late_witness.h"

namespace tidewave::origin {

void LateWitness::hear_shield(timeline::Position position, const Digest& chain, Instant now) {
  if (!first_call_) first_call_ = now;
  position_ = position;
  chain_ = chain;
}

std::optional<timeline::HistoryId> LateWitness::final_name(const timeline::State& state, bool has_heard_all,
                                                           Instant now) const {
  const auto& former = state.former_history();
  if (!former) return std::nullopt;
  if (position_ > 0) {
    const bool vouches =
        position_ < former->position || (position_ == former->position && chain_ == former->chain);
    return vouches ? former->name : state.history();
  }
  const bool has_waited = has_heard_all || (first_call_ && now - *first_call_ >= kWaitForWitness);
  return has_waited ? std::optional(state.history()) : std::nullopt;
}

}  // namespace tidewave::origin
