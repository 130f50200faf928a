// Matches what playlists list with the bytes that were uploaded. A name is no identity: it comes back after a
// restart, and each origin may receive other bytes under it.
#pragma once

#include <optional>
#include <string>

#include "ingest/draft.h"

namespace tidewave::ingest {

// False if the fact is a duplicate.
bool note_upload(ChannelDraft& channel, const Uploaded& uploaded, const Stamp& stamp);

// The upload, if it can still be published in this take.
const Upload* unspent(const TrackNote& track, const FileNote& file, OriginIndex origin);

// Whether the packager may have made these published bytes again: the origin had them before the take's last
// bytes, and again since. Two requests that both came since then are one upload and its retry, and so
// are two that came together.
bool may_be_remade(const TrackNote& track, const Upload& upload);

// The path of a file without which the segment cannot be published: its own, or else its init's or a key's.
std::optional<std::string> lacking(const ChannelDraft& channel, const TrackNote& track,
                                   const Awaited& awaited);

// Whether the path is that of the segment's init segment, or of one of its keys.
bool needs(const ListedSegment& segment, const std::string& path);

// Makes the track's awaited segments keep what they now have for that path, whatever comes under it later.
void pin(const ChannelDraft& channel, TrackNote& track, const std::string& path);

// Gives all of the change for a segment that lacks no file, but the track and the number.
timeline::AddSegment spend(ChannelDraft& channel, TrackNote& track, const Awaited& awaited);

// Notes that the take has these bytes in this place. They are no longer new, wherever they come again.
void note_accepted(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                   Sequence sequence, const timeline::Object& bytes);

// Notes that the take has gone past this place without the segment, even if it had accepted `bytes` for it.
void note_missed(ChannelDraft& channel, const TrackNote& track, const ListedSegment& segment,
                 Sequence sequence, const std::optional<timeline::Object>& bytes = {});

// Notes that these bytes will never be published.
void note_late(ChannelDraft& channel, const std::string& path, const Digest& digest);

// Lets go of what `origin` received under the name. The same bytes may still count at another origin.
void discard_upload(ChannelDraft& channel, const std::string& path, OriginIndex origin);

}  // namespace tidewave::ingest
