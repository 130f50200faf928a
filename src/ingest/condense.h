// Fits a playlist to what the ledger knows, before it becomes a fact.
#pragma once

#include "ingest/fact.h"
#include "ingest/notes.h"

namespace tidewave::ingest {

// Drops the segments that are too old to be awaited, which needs no notes. Call it first.
void drop_oldest(MediaPlaylist& playlist);

// Drops the older segments that are already dealt with, so that a fact's size does not grow with the
// packager's window. `notes` may be behind.
void drop_settled(MediaPlaylist& playlist, const Fact& fact, const Notes& notes);

// ffmpeg lists a segment by its bare name even when it uploads it to a folder below the playlist. Corrects
// such a path where only one file can be meant: no other playlist lists it, and this one's earlier segments
// are not where it says. False if no earlier playlist confirms the correction, so that an upload that is on
// its way may yet refute it.
bool find_in_subfolders(MediaPlaylist& playlist, const Fact& fact, const Notes& notes, UploadTime sent);

}  // namespace tidewave::ingest
