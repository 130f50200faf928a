#include "ingest/verdict.h"

#include <algorithm>

#include "ingest/audit.h"
#include "ingest/fate.h"
#include "ingest/files.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

// Whether the listing is held for the sake of bytes that have come.
bool is_pending(const Claim& claim) {
  const Copy& copy = claim.track.copies[claim.origin];
  if (!copy.held) return false;
  if (copy.astray && copy.standing != Copy::Standing::kRefused) return true;
  for (Sequence sequence = claim.listing.first; sequence < claim.listing.next(); ++sequence) {
    const auto arrival = find_arrival(claim, sequence);
    if (arrival && fate_of(claim, *arrival) != Fate::kNotMeant) return true;
  }
  return false;
}

// Whether the listing's newest segment may be still to come.
bool may_have_overtaken(const Claim& claim, const FileNote* file) {
  if (file == nullptr) return true;
  const TrackNote& track = claim.track;
  const Claim::Dating dates = claim.dating();
  const bool is_filled = file->is_at(track.take, claim.newest()) && !file->missed;
  if (dates == Claim::Dating::kLater || (dates == Claim::Dating::kSame && !is_filled)) return true;
  const bool has_just_come = std::ranges::any_of(kEveryOrigin, [&](OriginIndex at) {
    const auto& upload = file->uploads[at];
    const bool is_own = at == claim.origin;
    if (!upload || !file->has_version(upload->object.digest) || !(is_own || is_filled)) return false;
    if (upload->novelty == Upload::Novelty::kRepeat && claim.is_open(claim.newest())) return false;
    return claim.heard < (is_own ? upload->last_came() : file->first_came(*upload)) + track.moment();
  });
  return !has_just_come && (track.copies[claim.origin].held || !is_filled);
}

Verdict verdict_on_awaited(const ChannelDraft& channel, const TrackNote& track, const Listing& listing) {
  const auto first = track.awaited.begin();
  for (auto each = first; each != track.awaited.end() && each->first < listing.next(); ++each) {
    const Awaited& awaited = each->second;
    const auto path = lacking(channel, track, awaited);
    if (!path) continue;
    const StreamClock limit = awaited.bytes ? awaited.listed + track.silence()
                                            : std::max(awaited.listed, track.fed) + 3 * track.silence();
    if (channel.now() < limit) {
      return {Kind::kAwaitingBytes, fmt::format("waiting for {}", *path)};
    }
    return {Kind::kIncomplete,
            fmt::format("{} is listed but was never uploaded, so nothing can be published: upload it to this "
                        "channel under that path",
                        *path)};
  }
  // Uploads that are pipelined behind this one must not wait for the end as well.
  if (track.ended && track.awaited.size() == 1 && first->first == track.head) {
    return {Kind::kAwaitingBytes, "the last segment is published when the event ends"};
  }
  return {Kind::kUndecided, "waiting for an earlier segment"};
}

}  // namespace

Verdict verdict_on(ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  const Claim claim{channel, track, listing, origin, copy.heard};
  if (is_pending(claim)) return {Kind::kUndecided, "it is not yet clear where the listed segments belong"};
  if (copy.standing == Copy::Standing::kRefused && !copy.held) {
    note_refusal(channel, claim);
    return {Kind::kDiverged, "these segments differ from those already published for this playlist"};
  }
  if (const auto unpublished = find_unpublished(claim)) {
    if (unpublished->may_be_claimed) return {Kind::kUndecided, "waiting for another origin's playlist"};
    note_refusal(channel, claim);
    return {Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", unpublished->path)};
  }
  const bool awaits_some =
      copy.take == track.take && !track.awaited.empty() && track.awaited.begin()->first < listing.next();
  if (awaits_some && (track.awaited.contains(claim.newest()) || !copy.held))
    return verdict_on_awaited(channel, track, listing);
  const std::string& newest = listing.segments.back().path;
  if (may_have_overtaken(claim, channel.file(newest)))
    return {Kind::kAwaitingBytes, fmt::format("waiting for {}", newest)};
  return {};
}

}  // namespace tidewave::ingest
