// Which run is on air: a source's later run replaces its earlier one, and another source takes over from one
// that falls silent.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

bool is_same_source(const Run& one, const Run& other);
// Whether `run` is a later process of the same source.
bool follows(const Run& run, const Run& other);
// What operators call a source.
std::string display_name(std::string_view source);
// For a stream that comes by `route` beside this run, under the same label.
std::string forked_source(const Run& run, RouteId route);

// Whether a later run of its source has been on air.
bool is_superseded(const ChannelDraft& channel, const Run& run);
// Whether it may be a process that was alive when an operator ended its event.
bool is_barred(const ChannelDraft& channel, const Run& run);
// For the playlist that has just begun a run: whether it takes up the numbers of one that is barred. The
// answer is kept, as lengths that vary, or a ring's next turn, would later pass for a restart.
bool goes_on_from_a_barred_run(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist);
// For a run's first playlist: whether its process may be older than an operator's end.
bool began_before_the_end(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist,
                          UploadTime sent);
void bar_runs(ChannelDraft& channel);
// What they sent meanwhile was refused, and stays unpublished.
void lift_bars(ChannelDraft& channel);
// Until when it counts as supplying segments, so that it could go on air.
StreamClock alive_until(const ChannelDraft& channel, const Run& run);
// Whether the run on air gives way to the source that an operator has asked for.
bool is_giving_way(ChannelDraft& channel);

// Begins a period of another run, if one is due. True if it did.
bool splice(ChannelDraft& channel);

// Forgets the cells that can no longer be published, and the runs and routes that are long over.
void forget_stale(ChannelDraft& channel);

}  // namespace tidewave::ingest
