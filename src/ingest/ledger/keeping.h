// Which uploads the origins keep beside the timeline. There is one rule: what a playlist may still name is
// kept, and what is not kept cannot be named.
//
// A file that is bound to a segment is kept for the channel's retention, and any other while its name is
// known. Names are forgotten kFileMemory after their last use. Those of init segments, keys, slates and files
// that no playlist has listed yet last while their run is remembered, within a quota.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest {

// `channel` is null if it has no note.
bool is_kept(const ChannelNote* channel, const NameNote& name, const File& file, StreamClock now);

bool is_kept(const ChannelNote* channel, const BoundFile& file, StreamClock now);

// Whether time alone will only forget the name, unless it is its playlist's newest, and bound_files() tells
// all that is_kept() needs to know.
bool may_be_packed(const NameNote& name, StreamClock now);
std::vector<BoundFile> bound_files(const NameNote& name);

// Zero unless `retention` was raised after that event began.
Duration raised_retention(const ChannelNote* channel, timeline::EventId event);

// Marks the files that are not kept, so that no later change to the name brings them back.
void release_files(const ChannelNote& channel, NameNote& name, StreamClock now);

// Whether the origins are sure to have the bytes of a file of that name.
bool has_bytes_of(const ChannelDraft& channel, const NameNote& name, const File& file);

// For a file that is being bound to a segment.
void keep_for_retention(const ChannelDraft& channel, NameNote& name, const Digest& digest);

// Keeps what may be a slate or an ad: the playlist's segment that follows a discontinuity, and those between
// that and the feed's last one.
void note_break(ChannelDraft& channel, const Run& run, const UploadedPlaylist& feed,
                const MediaPlaylist& playlist, Sequence sequence);

// Renews the names that would be forgotten with this record and are to last.
void renew_names(Draft& draft);

}  // namespace tidewave::ingest
