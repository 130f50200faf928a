// Decides what new sessions are offered: the packager's master, less the renditions that have not come.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest {

void note_master(ChannelDraft& channel, const MasterPlaylist& playlist, const Stamp& stamp,
                 const Arrival& arrival);

// Whether this begins a named run that has sent no master yet, from a source that sends its master after its
// first playlists, as ffmpeg does. That master may name another codec.
bool is_ahead_of_its_master(const Fact& fact, const Notes& notes);

// Gives each track the ladder and bandwidth that the packager's master has for it.
void classify_tracks(ChannelDraft& channel);

// The variants of the run's own master, less those with only sound if others have pictures. ffmpeg offers its
// audio group's playlist as a variant too.
std::set<const Track*> main_variants(const ChannelDraft& channel, const Run& run);

// Whether the run on air has another codec than the event's sessions were offered.
bool brings_another_codec(ChannelDraft& channel);

// Sets the event's master if that is due.
void publish_master(ChannelDraft& channel, bool may_wait);

}  // namespace tidewave::ingest
