#include "ingest/claim.h"

#include <algorithm>
#include <bit>

#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/numbering.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

// Whether the origin's bytes under the name are an earlier take's, and came to another origin at the same
// time.
bool had_copy_of_older(const FileNote* file, OriginIndex origin) {
  if (file == nullptr) return false;
  const auto& upload = file->uploads[origin];
  if (!upload || file->is_newest(upload->object.digest)) return false;
  const Seen* seen = file->find_seen(upload->object.digest);
  return seen != nullptr && std::popcount(seen->came_at_once) > 1;
}

}  // namespace

bool Claim::is_open(Sequence sequence) const {
  const auto awaited = track.awaited.find(sequence);
  if (awaited != track.awaited.end()) return !awaited->second.bytes;
  return sequence >= std::max(track.head, track.slid_out);
}

bool Claim::was_missed(Sequence sequence) const {
  if (is_open(sequence)) return false;
  const FileNote* note = file(sequence);
  if (note != nullptr && note->is_at(track.take, sequence)) return note->missed && !note->came_late;
  return sequence >= std::min(track.unlisted, track.arrived);
}

bool Claim::is_out_of_reach(Sequence sequence) const {
  const Sequence skipped = sequence - std::max(track.arrived, track.head + numbers_owed(channel, track));
  if (skipped <= 1 || sequence == listing.first || heard >= track.fed + track.silence()) return false;
  const FileNote* before = file(sequence - 1);
  if (before == nullptr || before->take == 0 || before->take == track.take) return false;
  return std::ranges::none_of(kEveryOrigin, [&](OriginIndex from) {
    const Upload* upload = unspent(track, *before, from);
    return upload != nullptr && upload->is_new();
  });
}

bool Claim::connects() const {
  return listing.first <= std::max(track.unlisted, track.head + numbers_owed(channel, track));
}

bool Claim::went_back() const {
  const Copy& copy = track.copies[origin];
  return copy.take == track.take && listing.next() < copy.next;
}

Claim::Dating Claim::dating() const {
  if (!listing.segments.back().date) return Dating::kUnknown;
  // A segment's own date may have come from a stale listing, so the run's counts first.
  const auto run = newest_run(channel);
  if (run && track.number && has_date_of(*run, {listing, listing.first})) {
    if (run->id == track.run) return Dating::kSame;
    if (track.arrived > listing.first) return Dating::kLater;
  }
  for (Sequence sequence = std::min(listing.next(), track.unlisted); sequence-- > listing.first;) {
    const auto& date = listing.at(sequence).date;
    const FileNote* note = file(sequence);
    if (!date || note == nullptr || !note->date || note->missed || !note->is_at(track.take, sequence))
      continue;
    if (std::chrono::abs(*date - *note->date) <= kDateTolerance) return Dating::kSame;
    return *date < *note->date ? Dating::kEarlier : Dating::kLater;
  }
  return Dating::kUnknown;
}

bool Claim::is_redated() const {
  const Dating dates = dating();
  return dates == Dating::kEarlier || dates == Dating::kLater;
}

bool Claim::fits_take() const {
  if (!connects() || is_redated() || is_out_of_reach(newest()) || is_refused(channel, track, origin))
    return false;
  const Duration lag = lag_of(channel, track, origin);
  // It was sent before the take's first bytes, so it can only have overtaken those.
  const bool precedes = track.began > 0s && heard - lag < track.began + kMostOvertaking;
  if (precedes && (lag > 0s || listing.ended || newest() >= track.arrived)) return false;
  const auto rivals = count_rivals(channel, track, origin);
  // A copy that has yet to show that it is in this take must not end it.
  const auto is_live = [&](const Copy& copy) {
    return copy.take == track.take && channel.now() < copy.heard + track.silence();
  };
  const bool is_copy =
      rivals > 1 || (std::ranges::any_of(track.copies, is_live) && had_copy_of_older(file(newest()), origin));
  if (listing.ended && track.copies[origin].take != track.take && is_copy) return false;
  return rivals == 0 || !disagrees_before(channel, track, listing, newest(), origin);
}

}  // namespace tidewave::ingest
