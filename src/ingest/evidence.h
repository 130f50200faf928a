// For packagers that do not name their runs: the evidence that one has restarted between two uploads, and for
// which senders are the same encoder. notes.h defines the terms.
#pragma once

#include <functional>

#include "ingest/feeds.h"
#include "ingest/limits.h"

namespace tidewave::ingest::derived {

// Records an upload against its route, and gives that route's note. Valid until the next call. One that only
// brings the middle of a run once more is no sign that uploads have resumed.
Route& hear(ChannelDraft& channel, const Arrival& arrival, bool is_repeat);
// The last playlist that the feed has had by this route, if any.
const PlaylistSummary* newest_by(const Feed& feed, RouteId route);
bool has_brought(RouteId route, const NameNote& name, std::uint64_t checksum);
// Whether a run has those bytes or awaits some, and not as its first, with which a restart would begin.
bool is_from_midway(const ChannelDraft& channel, const NameNote& name, std::uint64_t checksum);
// The sender of a request in the run's life was alive when that request's connection was opened. A connection
// that is older than another run's last playlist is a proxy's.
void extend_life(const ChannelDraft& channel, Run& run, UploadTime to);
// Behind a proxy nothing shows when a request was sent. So after a sign of another process, a run takes no
// file until all that the proxy may be holding has come.
UploadTime in_doubt_until(const ChannelDraft& channel, const Run& run);
// Whether an earlier run of its source was alive at that time or later.
bool was_another_alive(const ChannelDraft& channel, const Run& run, UploadTime since);
// Notes which routes have brought the bytes that runs were given under this name.
void note_suppliers(ChannelDraft& channel, const Label& label, const NameNote& name);
// Whether what comes by this route belongs to the run's source.
bool feeds(const ChannelDraft& channel, RouteId route, const Run& run);

// A fence is proof of a restart. A new one applies to every segment that is not yet published.
void add_fence(ChannelDraft& channel, const Label& label, Fence fence);
const std::vector<Fence>& fences_of(const ChannelDraft& channel, const Run& run);
// Whether a restart is proved between `since` and the run's end, by something that was sent after `after`.
// The run may have lived for `beyond` after its last playlist.
bool is_fenced(const ChannelDraft& channel, const Run& run, UploadTime since, UploadTime after,
               const std::function<bool(const Fence&)>& counts, Duration beyond = kSlack);
inline bool any_fence(const Fence& /*fence*/) {
  return true;
}
bool has_bytes(const ChannelDraft& channel, const Run& run, const Fence& fence, const Fence::Post& post);
// Whether its two uploads may be two turns of a segment's name, as the run's names are known to go round.
bool is_of_a_ring(const ChannelDraft& channel, const Run& run, const Fence& fence);

// The run of the same source that was alive last before this one, or else the one that it diverged from.
const Run* run_before(const ChannelDraft& channel, const Run& run);

// Whether the feed has an init segment or key from before its life, and proof of a restart may be on its way.
bool is_init_in_doubt(const ChannelDraft& channel, const Run& run, const Feed& feed);

// Whether `run` is surely another process than `before`. If not, the packager may only have paused.
bool has_begun_again(const ChannelDraft& channel, const Run& run, const Run& before);
// The same, or `run` counts from a discontinuity of its own. Either way it repeats nothing of `before`.
bool has_restarted(const ChannelDraft& channel, const Run& run, const Run& before);

// The run goes on by `route`. Other routes that have brought other bytes during its life, or another run all
// the while, become a source of their own.
void separate_sources(ChannelDraft& channel, const Run& run, const Arrival& arrival);
// The route has brought the run's very bytes, so its address is one more of that encoder's.
void share_source(ChannelDraft& channel, const Run& run, RouteId route);
// Makes one source again of those at one address that have long shown no difference.
void merge_sources(ChannelDraft& channel, const Label& label);

}  // namespace tidewave::ingest::derived
