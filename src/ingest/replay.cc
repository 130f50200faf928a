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
  bool repeats_the_take = true;
  bool all_redated = true;
  for (Sequence sequence = listing.first; sequence < listing.next(); ++sequence) {
    const FileNote* file = claim.file(sequence);
    const Upload* upload = file == nullptr ? nullptr : unspent(track, *file, origin);
    if (upload == nullptr || upload->is_new() || upload->clock < track.fed) return false;
    if (sequence == claim.newest() && upload->clock + track.moment() < heard) return false;
    const bool is_the_takes = file->is_newest(upload->object.digest);
    const bool is_repeat = may_be_remade(track, *upload);
    if (!is_the_takes && !is_repeat) return false;  // A copy that lags behind a restart.
    const auto& date = listing.at(sequence).date;
    const bool is_a_copy = !is_repeat && upload->clock < file->first_came(*upload) + track.moment();
    all_redated &= !is_a_copy && date && file->date && *date > *file->date + kDateTolerance;
    all_repeated &= is_repeat;
    repeats_the_take &= is_the_takes;
  }
  // One segment may be a stale request, unless it is the take's and no other origin could have had it first.
  const bool is_sure = listing.segments.size() > 1 || (repeats_the_take && is_alone(channel, track, origin));
  const bool starts_over = before || claim.went_back() || !repeats_the_take;
  if (is_sure && all_redated && claim.dating() == Claim::Dating::kLater) return true;
  if (!all_repeated || !starts_over) return false;
  const Copy::Replay first =
      before && before->since >= track.advanced ? *before : Copy::Replay{heard, listing.next()};
  suspicion = first;
  const bool follows_end = track.ended && track.copies[origin].ended && !listing.ended;
  return follows_end || (is_sure && track.run < channel.note.run) ||
         (listing.next() > first.next && heard >= first.since + track.moment());
}

}  // namespace tidewave::ingest
