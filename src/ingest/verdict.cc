#include "ingest/verdict.h"

#include <algorithm>

#include "ingest/arrivals.h"
#include "ingest/files.h"
#include "ingest/limits.h"
#include "ingest/rivals.h"

namespace tidewave::ingest {
namespace {

using Kind = Verdict::Kind;

// The bytes that the packager last sent under this name. New ones outrank those of a stale request.
const Upload* last_sent(const ChannelDraft& channel, const TrackNote& track, const FileNote& file,
                        OriginIndex origin) {
  const auto& own = file.uploads[origin];
  const Upload* latest = own ? &*own : nullptr;
  // Another origin's bytes may be another copy's.
  const bool has_own = own && channel.now() < own->last_came() + 2 * track.silence();
  const bool lags = channel.now() < channel.note.lags[origin].seen + kMostLag;
  if (has_own && (lags || has_rival(channel, track, origin))) return latest;
  for (const OriginIndex other : kEveryOrigin) {
    const auto& upload = file.uploads[other];
    if (!upload || is_astray(channel, track, other)) continue;
    if (latest == nullptr || file.first_came(*upload) > file.first_came(*latest)) latest = &*upload;
  }
  return latest;
}

// Whether the listing is held for the sake of bytes that have come.
bool is_pending(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  if (!copy.held) return false;
  if (copy.astray && copy.standing != Copy::Standing::kRefused) return true;
  const Arrivals arrivals(channel, track, listing, origin, copy.heard);
  for (Sequence sequence = listing.first; sequence < listing.next(); ++sequence) {
    const auto arrival = arrivals.find(sequence);
    if (arrival && arrivals.fate_of(*arrival) != Fate::kNotMeant) return true;
  }
  return false;
}

Verdict verdict_on_awaited(const ChannelDraft& channel, const TrackNote& track, const Listing& listing) {
  const auto first = track.awaited.begin();
  for (auto each = first; each != track.awaited.end() && each->first < listing.next(); ++each) {
    const Awaited& awaited = each->second;
    const auto path = lacking(channel, track, awaited);
    if (!path) continue;
    const Duration limit = *path == awaited.segment.path ? 3 * track.silence() : track.silence();
    if (channel.now() < awaited.listed + limit) {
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

std::optional<Digest> bytes_meant(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                                  OriginIndex origin) {
  const Sequence newest = listing.next() - 1;
  const Arrivals arrivals(channel, track, listing, origin, channel.now());
  if (const auto arrival = arrivals.find(newest)) return arrival->upload.object.digest;
  const FileNote* file = channel.file(listing.at(newest).path);
  const Upload* sent = file == nullptr ? nullptr : last_sent(channel, track, *file, origin);
  if (sent == nullptr) return std::nullopt;
  // A listing that may have overtaken its segment does not mean what an earlier take left under the name.
  const bool continues = newest >= track.head && arrivals.fits_take();
  const StreamClock came = continues ? file->first_came(*sent) : sent->last_came();
  const bool may_overtake = continues || (newest <= kLastYoung && file->first_came(*sent) < track.fed);
  if (may_overtake && came + 2 * track.silence() < channel.now()) return std::nullopt;
  return sent->object.digest;
}

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  if (is_pending(channel, track, listing, origin)) {
    return {Kind::kUndecided, "it is not yet clear where the listed segments belong"};
  }
  if (copy.standing == Copy::Standing::kRefused && !copy.held) {
    return {Kind::kDiverged, "these segments differ from those already published for this playlist"};
  }
  // This asks only what came and what was accepted, so it holds however wrongly the bytes were judged.
  const std::string& newest = listing.segments.back().path;
  const FileNote* file = channel.file(newest);
  const bool is_awaited = track.awaited.contains(listing.next() - 1) && copy.take == track.take;
  if (copy.meant && (file == nullptr || !file->has_version(*copy.meant))) {
    return {Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", newest)};
  }
  if (copy.standing == Copy::Standing::kTooLate) {
    return {
        Kind::kLate,
        "a segment that this playlist is the first to list came too late: viewers have gone on without it"};
  }
  if (copy.take == track.take && !track.awaited.empty() && track.awaited.begin()->first < listing.next() &&
      (is_awaited || !copy.held)) {
    return verdict_on_awaited(channel, track, listing);
  }
  const bool has_just_come = file != nullptr && std::ranges::any_of(file->uploads, [&](const auto& upload) {
                               return upload &&
                                      copy.heard < upload->last_came() + track.target_duration / 2 &&
                                      file->has_version(upload->object.digest);
                             });
  const bool lacks_newest = file == nullptr || !file->is_at(track.take, listing.next() - 1) || file->missed;
  if (!has_just_come && (copy.held || lacks_newest))
    return {Kind::kAwaitingBytes, fmt::format("waiting for {}", newest)};
  return {};
}

}  // namespace tidewave::ingest
