// Turns uploads and playlists into runs and bound segments, and gives those to the sequencer. It decides
// which run a playlist belongs to and which upload each name means, by the contract in
// docs/reference/ingest.md.
//
// Every call may be repeated with no further effect. advance() must follow each.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest::resolve {

// How and when a request came.
struct Arrival {
  Label label;
  Times times;
  Stamp stamp;
  bool is_unique = false;  // These two are as in Sender.
  Duration age{};
};

IngestResult take_file(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded);
// Gives kPlaced, with its run, if the playlist has segments and is not refused outright.
IngestResult take_playlist(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);
IngestResult take_master(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master);

// For uploads that the channel refuses. A file is noted without its bytes if its name has had others, and a
// master is kept if it is that of a new numbered run.
void note_refused(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded);
void note_refused(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master);

// Binds the entries whose files have come.
void advance(ChannelDraft& channel);
// Forgets the entries that wait for files.
void drop_waiting(ChannelDraft& channel);
// An operator has ended the event.
void note_end(ChannelDraft& channel);
// Forgets the runs and labels that are long over.
void forget_stale(ChannelDraft& channel);
// Only the labels.
void forget_labels(ChannelDraft& channel);

}  // namespace tidewave::ingest::resolve
