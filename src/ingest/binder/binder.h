// Turns uploads and playlists into runs and bound segments, and gives those to the walker. It decides which
// run a playlist belongs to and which upload each name means, by the contract in docs/reference/ingest.md.
//
// Every call may be repeated with no further effect. advance() must follow each.
#pragma once

#include "ingest/ledger/draft.h"

namespace tidewave::ingest::binder {

// How and when a request came.
struct Arrival {
  Label label;
  Route route;
  Times times;
  Stamp stamp;
  bool via_proxy = false;  // These three are as in Sender.
  bool is_unique = false;
  UploadTime handled{};
  bool begins_at_tag = false;  // Its playlist has been cut there: see read_back.h.
};

// False if it is there already.
bool take_file(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded);
// Gives kPlaced, with its run, if the playlist has segments and is not refused outright.
Verdict take_playlist(ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist);
void take_master(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master);

// For uploads that the channel refuses. A file is noted without its bytes if its name has had others, and a
// master is kept if it is that of a new numbered run.
void note_refused(ChannelDraft& channel, const Arrival& arrival, const Uploaded& uploaded);
void note_refused(ChannelDraft& channel, const Arrival& arrival, const MasterPlaylist& master);

// Binds the entries whose files have come, and admits the runs that are due.
void advance(ChannelDraft& channel);
// Gives the walker a master that was held until its run went on air. False if there is none.
bool release_master(ChannelDraft& channel);
// Forgets the entries that wait for files.
void drop_waiting(ChannelDraft& channel);
// Forgets the runs and labels that are long over.
void forget_stale(ChannelDraft& channel);

}  // namespace tidewave::ingest::binder
