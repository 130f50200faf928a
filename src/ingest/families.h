// Groups renditions whose segments are cut at the same times into families. One that drifts from its family's
// cuts is moved out. notes.h defines the terms.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// For a feed's first playlist: gives a new track its family, and notes whether the feed's numbers fit it.
void choose_family(ChannelDraft& channel, Run& run, const std::string& path);
// For each later one that adds something, `pause` after the last. A feed that stays far behind the others
// has left and come back, and goes on at the live end.
void watch_lag(ChannelDraft& channel, Run& run, const std::string& path, Duration pause);

// Whether the feed must wait until its track has left its family.
bool is_out_of_place(const ChannelDraft& channel, std::string_view path, const Feed& feed);
// Moves a track that no longer fits its family. True if one moved.
bool regroup(ChannelDraft& channel);

// Makes room for new tracks: forgets those that viewers never got, and that have long listed nothing.
void forget_idle_tracks(ChannelDraft& channel);

bool has_variants(const ChannelDraft& channel, FamilyId family);
// Whether the family's rows show that a source is alive: subtitles and audio alone do not.
bool shows_health(const ChannelDraft& channel, FamilyId family);

}  // namespace tidewave::ingest
