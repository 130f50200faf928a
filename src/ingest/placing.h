// Where a feed's segments lie in their run's media time. notes.h defines the terms.
//
// A segment's place comes from the lengths before it. Where those are not known it comes from its date, and
// only with no date from when it was sent.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Audio is cut at its own frames, up to one of them from the video's.
inline constexpr Duration kLongestFrame = 65ms;
inline constexpr Duration kTolerance = 100ms;

// Where a playlist ends in its run's media time.
struct Placing {
  Duration end{};
  bool by_arrival = false;
  bool skips_time = false;  // Its numbers go on where they left off, but the rendition has been away.
};
Placing place_playlist(const ChannelDraft& channel, const Run& run, const Feed& feed,
                       const MediaPlaylist& playlist, UploadTime sent);
// For a playlist whose newest segment is the feed's newest.
void note_placing(Feed& feed, const Placing& placing, const MediaPlaylist& playlist, UploadTime sent);
// For a feed of another run, which began at sequence `first`.
void place_in(const ChannelDraft& channel, const Run& run, Feed& feed, Sequence first);
// Where the feed would end if it lagged no more than the others.
Duration live_end(const ChannelDraft& channel, const Run& run, const Feed& feed);

// Whether the cell's or the row's start is only an estimate.
bool is_guess(const Feed& feed, const Cell& cell, const Row& row);
bool has_other_date(const Cell& cell, const Row& row);
// Whether the two cover the same time.
bool fits(const Feed& feed, const Cell& cell, const Row& row);

void move_in_time(Feed& feed, Duration by);
// Moves all that the family has of the run: its feeds and its rows.
void move_in_time(ChannelDraft& channel, Run& run, Family& family, Duration by);
// Whether nothing but the time of its uploads says where the family is in the run.
bool is_placed_by_arrival(const ChannelDraft& channel, const Run& run, FamilyId family);

}  // namespace tidewave::ingest
