// The life of a run: it is claimed, proved, admitted or refused, and forgotten.
//
// A *sender* is a URL, or one address at a URL that names no source. It has one process at a time, so the
// living run wins: a claim is admitted only once the sender's current run has ended or is overdue.
#pragma once

#include "ingest/binder/fit.h"
#include "ingest/binder/lookup.h"

namespace tidewave::ingest::binder {

// Oldest first.
std::vector<const Run*> runs_of(const ChannelDraft& channel, const Label& label, Route route);
// The newest of them that is admitted, or null.
const Run* current_of(const std::vector<const Run*>& runs);
// The same, or a later restart that is proved.
const Run* newest_start(const std::vector<const Run*>& runs);

// The one origin that has shown the claim, if the current run comes in copies. It may then be a copy that has
// diverged.
std::optional<OriginIndex> lone_origin(const ChannelDraft& channel, const Run& claim, const Run& current);

// A sender's first run, which is admitted at once.
Run& begin_first_run(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);
// `fit` is the playlist's to the previous run.
Run& begin_claim(ChannelDraft& channel, const Run& previous, const Fit& fit, const Arrival& arrival,
                 const MediaPlaylist& playlist);
// For each of a claim's playlists.
void note_claim(const ChannelDraft& channel, Run& run, const Fit& fit, const MediaPlaylist& playlist);
// For each segment that an unproved run binds.
void weigh_proof(ChannelDraft& channel, Run& run, const Place& place, const File& file);
// For a run whose playlist of that path has gone on: the claims against it fail.
void refute_claims(ChannelDraft& channel, Run& run, std::string_view path, const Arrival& arrival);
// For a playlist at a URL that names no source: lets a run have the route if it is plainly its own.
void adopt_route(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);
// A playlist that no run keeps may be all that shows a dead process, whose files its successor must not get.
void note_orphan_playlist(ChannelDraft& channel, const Label& label, UploadTime sent);
// A number that its run has not yet lived up to, by a second segment, stops vouching at a sign of a restart.
// One that an earlier process has used never vouches.
void doubt_numbers(ChannelDraft& channel);
// Gives the walker the claims that are due, and returns them.
std::vector<RunId> admit_due(ChannelDraft& channel);

}  // namespace tidewave::ingest::binder
