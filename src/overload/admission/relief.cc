#include "overload/admission/relief.h"

#include <algorithm>

#include "overload/tuning.h"

namespace tidewave::overload {
namespace {

// If more than this share of its viewers cannot be redirected, moves relieve an edge too slowly.
constexpr double kMostStaying = 0.25;
// Moves have failed if less than this share of those who must go have gone after kLoadWindow.
constexpr double kLeastProgress = 0.1;

}  // namespace

void Relief::note_reloads(double reloads) {
  if (attempt_) attempt_->reloads += reloads;
}

Relief::Plan Relief::plan(const Audience& audience, double capacity, Instant now) {
  double to_move = 0;
  if (audience.viewers <= (short_since_ ? kAdmissionShare : kFullShare) * capacity) {
    short_since_.reset();
    attempt_.reset();
  } else if (!short_since_) {
    short_since_ = now;
    if (now >= onset_expires_) {
      at_onset_ = audience;
      onset_expires_ = now + kTrendWindow;
    }
  } else if (now - *short_since_ >= kLoadWindow) {  // By then the others have said if they are short too.
    to_move = audience.viewers - kAdmissionShare * capacity;
    follow_moves(audience.viewers, to_move, now);
  }
  return {to_move, usable_room(audience, now)};
}

// Moves can fail for reasons that only trying shows. But playlist requests can come in lumps, and without one
// there has been no try. That may not take long.
void Relief::follow_moves(double viewers, double to_move, Instant now) {
  if (attempt_ && (attempt_->has_failed || now < attempt_->since + kLoadWindow)) return;
  const double least = kLeastProgress * to_move;
  const bool are_too_few = attempt_ && attempt_->viewers - viewers < least;
  if (are_too_few && attempt_->reloads < least && now < attempt_->since + kLongestSilence) return;
  attempt_ = {now, viewers, are_too_few};
}

double Relief::usable_room(const Audience& audience, Instant now) const {
  const bool moves_fail =
      (short_since_ && now - *short_since_ >= kReaction) || (attempt_ && attempt_->has_failed);
  if (moves_fail || audience.cannot_move > kMostStaying) return 0;
  // The neighbours offer nothing while they greet those who were moved. If they fall short, they say so.
  const double moved = at_onset_.viewers - audience.viewers;
  const bool has_shed = now < onset_expires_ && moved >= kLeastProgress * at_onset_.viewers;
  return std::max(audience.room_in_site, has_shed ? at_onset_.room_in_site - moved : 0);
}

}  // namespace tidewave::overload
