#include "overload/admission/relief.h"

#include <algorithm>
#include <cmath>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// If more than this share of its viewers cannot be redirected, moves relieve an edge too slowly.
constexpr double kMostStaying = 0.25;
// A smaller share of the audience may have left by itself.
constexpr double kFewestMoved = 0.1;

}  // namespace

void Relief::note_reloads(double reloads) {
  if (attempt_) attempt_->chances += std::min(reloads, std::floor(to_move_));
}

Relief::Plan Relief::plan(const Audience& audience, double capacity, Instant now) {
  to_move_ = 0;
  if (audience.viewers <= (short_since_ ? kAdmissionShare : kFullShare) * capacity) {
    short_since_.reset();
    attempt_.reset();
  } else if (!short_since_) {
    short_since_ = now;
    if (now >= onset_expires_) {
      at_onset_ = audience;
      onset_expires_ = now + kReaction;
    }
  } else if (now - *short_since_ >= kLoadWindow) {  // By then the others have said if they are short too.
    to_move_ = audience.viewers - kAdmissionShare * capacity;
    follow_moves(audience.viewers, now);
  }
  return {to_move_, usable_room(audience, now), now - short_since_.value_or(now)};
}

// Moves can fail for reasons that only trying shows: viewers reload and stay. Time alone shows nothing once
// some have gone, because those who are left reload in bursts. But the first try cannot be awaited for long.
void Relief::follow_moves(double viewers, Instant now) {
  if (!attempt_) attempt_ = {now, viewers};
  if (attempt_->has_failed || now < attempt_->since + kLoadWindow) return;
  const double gone = attempt_->viewers - viewers;
  if (2 * gone > attempt_->chances) {
    attempt_ = {now, viewers};
    worked_at_ = now;
  } else {
    attempt_->has_failed = attempt_->chances >= kFewestVotes ||
                           (now >= worked_at_ + kCooldown && now >= attempt_->since + kLongestSilence);
  }
}

double Relief::usable_room(const Audience& audience, Instant now) const {
  if ((attempt_ && attempt_->has_failed) || audience.cannot_move > kMostStaying) return 0;
  // The neighbours offer nothing while they greet those who were moved. If they fall short, they say so.
  const double moved = at_onset_.viewers - audience.viewers;
  const bool has_shed = now < onset_expires_ && moved >= kFewestMoved * at_onset_.viewers;
  return std::max(audience.room_in_site, has_shed ? at_onset_.room_in_site - moved : 0);
}

}  // namespace tidewave::overload
