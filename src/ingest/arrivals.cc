#include "ingest/arrivals.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using Dating = Claim::Dating;

// A packager may send a segment to one origin and its playlist to another. A copy gets both.
bool may_borrow(const Claim& claim, const Arrival& arrival) {
  const auto& [channel, track, listing, origin, heard] = claim;
  if (is_refused(channel, track, arrival.origin) || lag_of(channel, track, origin) > 0s) return false;
  if (claim.is_open(arrival.sequence) && claim.fits_take()) return true;
  const Copy& theirs = track.copies[arrival.origin];
  const bool both_are_copies =
      theirs.whole && channel.now() < theirs.heard + kMostLag && feeds(channel, track, origin);
  return !both_are_copies || claim.went_back() || track.run < channel.note.run;
}

// Whether the listing can speak for bytes that do not simply continue the take.
bool may_speak_for(const Claim& claim, const Arrival& arrival) {
  const TrackNote& track = claim.track;
  const bool is_own = arrival.origin == claim.origin;
  const bool came_after = (is_own ? arrival.upload.last_came() : arrival.came()) > claim.heard;

  if (is_own && !came_after) return true;
  // A playlist overtakes only its newest segment, and one that is the take's own begins no other.
  const bool is_newest = arrival.sequence == claim.newest();
  const Dating dates = claim.dating();
  if (came_after && (!is_newest || claim.listing.ended)) return false;
  const bool is_the_takes =
      dates == Dating::kSame || (is_newest && claim.listing.ended && claim.listing.next() == track.arrived);
  if (is_the_takes && (came_after || !claim.was_missed(arrival.sequence))) return false;
  return dates != Dating::kEarlier || claim.channel.now() >= track.fed + 3 * track.silence();
}

// Whether the bytes have lain unlisted, under a name that has been used before, while the take went on.
bool is_left_over(const Claim& claim, const Arrival& arrival, const FileNote& file) {
  const TrackNote& track = claim.track;
  return file.take != 0 && arrival.came() + kMostOvertaking < track.fed &&
         arrival.upload.last_came() + 2 * track.silence() < claim.heard &&
         !claim.was_missed(arrival.sequence);
}

// Whether the bytes came just before the take's first, and the last take had a place for them.
bool is_the_last_takes(const TrackNote& track, const Arrival& arrival) {
  // A restart on the same input makes them again.
  const StreamClock came = track.replays ? arrival.upload.last_came() : arrival.came();
  return track.cut_at > 0 && arrival.sequence >= track.cut_at && arrival.upload.is_new() &&
         came < track.began + kMostOvertaking;
}

// The repeated bytes that the listing's origin has had for this segment, since the take's last.
const Upload* repeat_for(const Claim& claim, Sequence sequence) {
  const FileNote* file =
      sequence >= claim.listing.first && sequence <= claim.newest() ? claim.file(sequence) : nullptr;
  const Upload* upload = file == nullptr ? nullptr : unspent(claim.track, *file, claim.origin);
  return upload != nullptr && may_be_remade(claim.track, *upload) ? upload : nullptr;
}

// A take may have the same bytes as an earlier one in places: silence, say, or empty subtitles. But a request
// that was given up brings the same bytes too, so media must be too old for that, or repeat at the pace of a
// broadcast.
bool comes_again(const Claim& claim, const Arrival& arrival, const FileNote& file) {
  const TrackNote& track = claim.track;
  if (arrival.came() + track.silence() <= claim.heard) return false;
  if (track.replays) return true;
  if (arrival.origin != claim.origin || repeat_for(claim, arrival.sequence) == nullptr ||
      !feeds(claim.channel, track, claim.origin))
    return false;
  const auto is_old = [&](const Version& version) {
    return version.object.digest == arrival.upload.object.digest &&
           version.accepted + kMostDelay < arrival.came();
  };
  const Upload* next = repeat_for(claim, arrival.sequence + 1);
  return claim.listing.at(arrival.sequence).format == timeline::Format::kVtt ||
         std::ranges::any_of(file.versions, is_old) ||
         (next != nullptr && next->clock >= arrival.came() + track.moment());
}

}  // namespace

std::optional<Arrival> find_arrival(const Claim& claim, Sequence sequence, bool replayed) {
  const TrackNote& track = claim.track;
  const FileNote* file = claim.file(sequence);
  if (file == nullptr) return std::nullopt;
  // New bytes before known ones, and the latest first. But of two copies, each has its own.
  const auto rank = [&](const Arrival& arrival) {
    const bool has_copies = track.take == 0 || feeds(claim.channel, track, claim.origin) ||
                            has_rival(claim.channel, track, claim.origin);
    return std::pair(arrival.upload.is_new(),
                     arrival.came() + (arrival.origin == claim.origin && has_copies ? track.moment() : 0s));
  };
  std::optional<Arrival> best;
  for (const OriginIndex from : kEveryOrigin) {
    const Upload* upload = unspent(track, *file, from);
    if (upload == nullptr) continue;
    const Arrival arrival{sequence, from, *upload};
    const bool is_in_take = claim.is_open(sequence) && claim.fits_take();
    const bool counts = upload->is_new() || (is_in_take && comes_again(claim, arrival, *file)) ||
                        (replayed && from == claim.origin && upload->clock >= track.fed);
    if (!counts || is_left_over(claim, arrival, *file) || is_the_last_takes(track, arrival) ||
        (from != claim.origin && !may_borrow(claim, arrival)))
      continue;
    if (!is_in_take && !may_speak_for(claim, arrival)) continue;
    if (!best || rank(arrival) > rank(*best)) best = arrival;
  }
  return best;
}

}  // namespace tidewave::ingest
