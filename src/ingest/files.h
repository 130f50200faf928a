// Matches what playlists list with the bytes that were uploaded. A name is no identity: it comes back after a
// restart, and each origin may receive other bytes under it.
#pragma once

#include <optional>
#include <string>

#include "ingest/draft.h"

namespace tidewave::ingest {

// False if the fact is a duplicate.
bool note_upload(ChannelDraft& channel, const Uploaded& uploaded, const Stamp& stamp);

// Whether the copy contradicts the take. One that falls silent is given a fresh start.
bool is_astray(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// The upload, if it can still be published in this take.
const Upload* unspent(const TrackNote& track, const FileNote& file, OriginIndex origin);

// The path of a file without which the segment cannot be published: its own, or else its init's or a key's.
std::optional<std::string> lacking(const ChannelDraft& channel, const TrackNote& track,
                                   const Awaited& awaited);

// Spends the files of a segment that lacks none. Gives all of the change but the track and the number.
timeline::AddSegment spend(ChannelDraft& channel, TrackNote& track, const Awaited& awaited);

// Notes that the take has gone past this place without the segment.
void note_missed(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                 Sequence sequence);

// Lets go of what `origin` received for the listed segments below `end`, unless it may begin a restart.
void discard_uploads(ChannelDraft& channel, const Listing& listing, OriginIndex origin, Sequence end);

}  // namespace tidewave::ingest
