#include "ingest/verdict.h"

#include <algorithm>

#include "ingest/fate.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

// Whether the origin gets a copy of its own, so that other origins' bytes are not what its listings mean.
bool is_a_copy(const Claim& claim) {
  return lag_of(claim.channel, claim.track, claim.origin) > 0s ||
         has_rival(claim.channel, claim.track, claim.origin);
}

// Whether what has come to `other` is a diverged copy's, beside this one.
bool is_beside(const Claim& claim, OriginIndex other) {
  return other != claim.origin && claim.listing.next() >= claim.track.arrived &&
         is_astray(claim.channel, claim.track, other) && feeds(claim.channel, claim.track, claim.origin);
}

// The bytes that the packager last sent under this name. A stale request counts as of its first coming.
const Upload* last_sent(const Claim& claim, const FileNote& file) {
  const auto& own = file.uploads[claim.origin];
  const Upload* latest = own ? &*own : nullptr;
  if (own && is_a_copy(claim)) {
    const bool may_be_earlier = file.has_version(own->object.digest) && !claim.listing.ended;
    if (claim.heard < own->last_came() + (may_be_earlier ? claim.track.moment() : 2 * claim.track.silence()))
      return latest;
  }
  for (const OriginIndex other : kEveryOrigin) {
    const auto& upload = file.uploads[other];
    if (!upload || is_beside(claim, other)) continue;
    if (latest == nullptr || file.first_came(*upload) > file.first_came(*latest)) latest = &*upload;
  }
  return latest;
}

// A listing that may have overtaken its segment does not mean what an earlier take left under the name.
bool may_be_ahead_of(const Claim& claim, const FileNote& file, const Upload& sent) {
  const TrackNote& track = claim.track;
  if (is_a_copy(claim) && sent.stamp.origin == claim.origin && !sent.spent &&
      claim.was_missed(claim.newest()))
    return false;
  const bool continues = claim.newest() >= track.head && claim.fits_take();
  const bool restarts = claim.newest() <= kLastYoung && file.first_came(sent) < track.fed;
  const StreamClock came = continues || !is_a_copy(claim) ? file.first_came(sent) : sent.last_came();
  return (continues || restarts) && came + 2 * track.silence() < claim.heard;
}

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

// Whether new bytes have only just come under the name, so that another listing may yet publish them.
bool awaits_its_listing(const Claim& claim, const FileNote& file) {
  return std::ranges::any_of(file.uploads, [&](const auto& upload) {
    return upload && upload->is_new() && !upload->spent &&
           claim.channel.now() < std::min(upload->clock, claim.heard) + kDoubt;
  });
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

std::vector<std::uint64_t> bytes_meant(const Claim& claim) {
  const FileNote* file = claim.file(claim.newest());
  if (file == nullptr) return {};
  std::vector<std::uint64_t> meant;
  if (const auto arrival = find_arrival(claim, claim.newest())) {
    meant.push_back(arrival->upload.object.digest.prefix());
  } else if (const Upload* sent = last_sent(claim, *file); sent && !may_be_ahead_of(claim, *file, *sent)) {
    meant.push_back(sent->object.digest.prefix());
  }
  if (is_a_copy(claim)) return meant;
  // Of two runs' bytes that have both just come under the name, it may mean either.
  for (const auto& seen : file->seen) {
    const auto is_another_copys = [&](OriginIndex other) {
      const auto& upload = file->uploads[other];
      return upload && upload->object.digest.prefix() == seen.checksum && is_beside(claim, other);
    };
    const bool is_recent = !seen.refused && claim.heard < seen.first_came + claim.track.silence() + kDoubt;
    if (is_recent && std::ranges::count(meant, seen.checksum) == 0 &&
        std::ranges::none_of(kEveryOrigin, is_another_copys))
      meant.push_back(seen.checksum);
  }
  return meant;
}

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  const Claim claim{channel, track, listing, origin, copy.heard};
  if (is_pending(claim)) return {Kind::kUndecided, "it is not yet clear where the listed segments belong"};
  if (copy.standing == Copy::Standing::kRefused && !copy.held) {
    return {Kind::kDiverged, "these segments differ from those already published for this playlist"};
  }
  const std::string& newest = listing.segments.back().path;
  const FileNote* file = channel.file(newest);
  const auto is_accepted = [&](std::uint64_t checksum) {
    return file != nullptr && file->has_version(checksum);
  };
  if (!std::ranges::all_of(copy.meant, is_accepted)) {
    if (file != nullptr && awaits_its_listing(claim, *file))
      return {Kind::kUndecided, "waiting for another origin's playlist"};
    return {Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", newest)};
  }
  if (copy.standing == Copy::Standing::kTooLate) {
    return {Kind::kLate, "a newly listed segment came too late: viewers have gone on without it"};
  }
  const bool awaits_some =
      copy.take == track.take && !track.awaited.empty() && track.awaited.begin()->first < listing.next();
  if (awaits_some && (track.awaited.contains(claim.newest()) || !copy.held))
    return verdict_on_awaited(channel, track, listing);
  if (may_have_overtaken(claim, file)) return {Kind::kAwaitingBytes, fmt::format("waiting for {}", newest)};
  return {};
}

}  // namespace tidewave::ingest
