// Fits a playlist to what the ledger knows, before it becomes a fact.
#pragma once

#include "ingest/ledger/notes.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// Drops the segments that are too old to be awaited, which needs no notes. Call it first.
void drop_oldest(MediaPlaylist& playlist);

// Drops the older segments that are already dealt with, so that a fact's size does not grow with the
// packager's window. `notes` may be behind.
void drop_settled(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes);

// Whether a playlist that came to another origin has listed this file, or this playlist's last segment.
bool is_listed_through_another_origin(const IngestRequest& fact, const Notes& notes);

// GStreamer's hlssink slides its last playlist's window without raising EXT-X-MEDIA-SEQUENCE. A name has one
// number, so the names show by how much.
void correct_sequence(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes);

}  // namespace tidewave::ingest
