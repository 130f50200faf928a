#include "origin/consensus/late_witness.h"

namespace tidewave::origin {

void LateWitness::renamed(const timeline::State& before) {
  former_ = {before.history(), before.position(), before.chain()};
}

void LateWitness::hear_shield(timeline::Position position, const Digest& chain, bool has_heard_all,
                              Instant now) {
  if (!first_call_) first_call_ = now;
  if (!former_) return;
  const bool knows_more =
      position > former_->position || (position == former_->position && chain != former_->chain);
  has_come_ = has_come_ || position > 0;
  if (knows_more || (has_heard_all && !has_come_)) stop();
}

// It may have told shields of the new name, and sessions may have begun under that.
void LateWitness::hear_none_awaited(timeline::Position position) {
  if (former_ && position > former_->position) stop();
}

void LateWitness::tick(Instant now) {
  if (first_call_ && now - *first_call_ >= kWaitForWitness) stop();
}

std::optional<timeline::HistoryId> LateWitness::name_to_resume() const {
  return former_ && has_come_ ? std::optional(former_->name) : std::nullopt;
}

}  // namespace tidewave::origin
