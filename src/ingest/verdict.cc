#include "ingest/verdict.h"

#include <algorithm>

#include "ingest/files.h"
#include "ingest/takes.h"

namespace tidewave::ingest {
namespace {

const Upload* just_come(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                        OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return nullptr;
  const auto& upload = file->uploads[origin];
  return upload && channel.now() < upload->clock + track.target_duration / 2 ? &*upload : nullptr;
}

// Whether a listing that was not taken may have overtaken its newest segment.
bool may_have_overtaken(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                        OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  const Upload* upload = just_come(channel, track, path, origin);
  if (copy.held) return upload == nullptr || !channel.file(path)->is_newest(upload->object.digest);
  return copy.standing == Copy::Standing::kStraggling && upload == nullptr;
}

bool was_passed_over(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                     OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return false;
  if (file->missed && file->take == track.take && (file->came_late || !track.copies[origin].held))
    return true;
  // Bytes that nobody has seen, from a copy that is still in an earlier take.
  const auto& upload = file->uploads[origin];
  return track.copies[origin].standing == Copy::Standing::kStraggling && upload &&
         upload->novelty == Upload::Novelty::kNew && !file->is_newest(upload->object.digest);
}

// Whether the bytes that the packager has just sent under this name are missing from the timeline. This asks
// only what came and what was published, so it holds however wrongly the listing was judged.
bool is_unpublished(const ChannelDraft& channel, const TrackNote& track, const std::string& path,
                    OriginIndex origin) {
  const FileNote* file = channel.file(path);
  if (file == nullptr) return false;
  const auto is_recent = [&](const std::optional<Upload>& upload) {
    return upload && channel.now() < upload->clock + track.silence();
  };
  // Another origin's bytes may be another copy's, so they count only if this one has had none.
  const bool has_own = is_recent(file->uploads[origin]);
  const Upload* latest = nullptr;
  for (OriginIndex each = 0; each < kOrigins; ++each) {
    const auto& upload = file->uploads[each];
    if (!upload || !is_recent(upload) || (each != origin && (has_own || is_astray(channel, track, each))))
      continue;
    if (latest == nullptr || upload->clock > latest->clock) latest = &*upload;
  }
  return latest != nullptr && std::ranges::none_of(file->versions, [&](const Version& version) {
           return version.object.digest == latest->object.digest;
         });
}

Verdict verdict_on_awaited(const ChannelDraft& channel, const TrackNote& track, const Listing& listing) {
  const auto first = track.awaited.begin();
  for (auto each = first; each != track.awaited.end() && each->first < listing.next(); ++each) {
    const Awaited& awaited = each->second;
    const auto path = lacking(channel, track, awaited);
    if (!path) continue;
    const Duration limit = *path == awaited.segment.path ? 3 * track.silence() : track.silence();
    if (channel.now() < awaited.listed + limit) {
      return {Verdict::Kind::kAwaitingBytes, fmt::format("waiting for {}", *path)};
    }
    return {Verdict::Kind::kIncomplete,
            fmt::format("{} is listed but was never uploaded, so nothing can be published: upload it to this "
                        "channel under that path",
                        *path)};
  }
  // Uploads that are pipelined behind this one must not wait for the end as well.
  if (track.ended && track.awaited.size() == 1 && first->first == track.head) {
    return {Verdict::Kind::kAwaitingBytes, "the last segment is published when the event ends"};
  }
  return {Verdict::Kind::kUndecided, "waiting for an earlier segment"};
}

}  // namespace

Verdict verdict_on(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                   OriginIndex origin) {
  const Copy& copy = track.copies[origin];
  if (copy.held && copy.astray && opening_of(channel, track, listing, origin).has_bytes) {
    return {Verdict::Kind::kUndecided, "this is either a restart or a copy that has diverged"};
  }
  const std::string& newest = listing.segments.back().path;
  if (copy.standing == Copy::Standing::kRefused && !copy.held) {
    return {Verdict::Kind::kDiverged, "these segments differ from those already published for this playlist"};
  }
  const bool is_awaited = copy.take == track.take && track.awaited.contains(listing.next() - 1);
  if (was_passed_over(channel, track, newest, origin) && !track.awaited.contains(listing.next() - 1)) {
    return {Verdict::Kind::kLate, fmt::format("{} came too late: viewers have gone on without it", newest)};
  }
  if (!is_awaited && is_unpublished(channel, track, newest, origin)) {
    return {
        Verdict::Kind::kDiverged,
        fmt::format("{} is not published: it does not continue this playlist's published segments", newest)};
  }
  if (may_have_overtaken(channel, track, newest, origin)) {
    return {Verdict::Kind::kAwaitingBytes, "waiting for the listed segments"};
  }
  if (copy.take == track.take && !track.awaited.empty() && track.awaited.begin()->first < listing.next()) {
    return verdict_on_awaited(channel, track, listing);
  }
  return {};
}

}  // namespace tidewave::ingest
