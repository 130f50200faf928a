#include "ingest/replay.h"

#include "ingest/files.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {

// A restart has later dates, follows an end or another track's restart, or goes on at the pace of a broadcast
// while the take does not.
bool is_replay(const Claim& claim, std::optional<Copy::Replay>& suspicion) {
  const auto& [channel, track, listing, origin, heard] = claim;
  const auto before = std::exchange(suspicion, {});
  bool all_repeated = true;
  bool starts_over = before || claim.went_back();
  for (Sequence sequence = listing.first; sequence < listing.next(); ++sequence) {
    const FileNote* file = claim.file(sequence);
    const Upload* upload = file == nullptr ? nullptr : unspent(track, *file, origin);
    if (upload == nullptr || upload->is_new() || upload->clock < track.fed) return false;
    if (sequence == claim.newest() && upload->clock + track.moment() < heard) return false;
    const bool is_the_takes = file->is_newest(upload->object.digest);
    const bool is_repeat = upload->novelty == Upload::Novelty::kRepeat;
    if (!is_the_takes && !is_repeat) return false;  // A copy that lags behind a restart.
    all_repeated &= is_repeat;
    starts_over |= !is_the_takes;
  }
  // One segment may be a stale request, unless no other origin could have had it first.
  const bool is_sure = listing.segments.size() > 1 || is_alone(channel, track, origin);
  if (is_sure && claim.dating() == Claim::Dating::kLater) return true;
  if (!all_repeated || !starts_over) return false;
  const Copy::Replay first =
      before && before->since >= track.advanced ? *before : Copy::Replay{heard, listing.next()};
  suspicion = first;
  return (track.copies[origin].ended && !listing.ended) || (is_sure && track.run < channel.note.run) ||
         (listing.next() > first.next && heard >= first.since + track.moment());
}

}  // namespace tidewave::ingest
