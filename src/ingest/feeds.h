// Enters what a run's playlists list and what its uploads hold. Which run they belong to is for named.h and
// derived.h to say.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// How and when a fact's request came.
struct Arrival {
  Label label;
  RouteId route = 0;
  Times times;
  Stamp stamp;
  bool via_proxy = false;
};

Run& add_run(ChannelDraft& channel, const Arrival& arrival, std::string source);

// Adds the file to its name's note. False if it is there already.
bool note_file(ChannelDraft& channel, const Label& label, const std::string& path, const File& file);

// Makes cells for what is new in the playlist. The run must have a feed for it, with its shift.
void describe(ChannelDraft& channel, Run& run, const MediaPlaylist& playlist, const Arrival& arrival);

// Gives a feed that has published nothing to another run.
void move_feed(ChannelDraft& channel, Run& from, const std::string& path, Run& to);
// The same, where that run has the rendition too.
void merge_feed(ChannelDraft& channel, Run& from, const std::string& path, Run& to);
// Raises the positions of all its segments.
void shift_positions(Feed& feed, Position by);

// The newest segment that follows a discontinuity.
std::optional<Sequence> last_tag(const MediaPlaylist& playlist);
// The length of its segments from that one on.
Duration duration_from(const MediaPlaylist& playlist, Sequence from);
Duration longest_segment(const MediaPlaylist& playlist);

// Whether several routes were each bringing the whole feed at that time.
bool comes_in_copies(const Feed& feed, UploadTime time);
// Whether it was uploaded under a named run's label before the numbers began again.
bool is_of_earlier_life(const File& file, const Run& run);
// Whether the run has listed the name at a lower number too.
bool was_listed_before(const NameNote& name, const Run& run, Sequence sequence);

// Its init segment and its stored keys.
std::vector<std::string_view> shared_paths(const ListedSegment& segment);

// One cell, and where it is.
struct Place {
  Run& run;
  const std::string& path;
  Feed& feed;
  Position position;
  Cell& cell;

  Sequence sequence() const { return position + feed.shift; }
};

// Whether the feed has these bytes at another place, so that they cannot be this cell's own upload.
bool is_spent(const Place& place, const NameNote& name, const File& file);
// The upload that a name means when it is listed again with no new bytes: a replay, empty subtitles, or the
// same bytes uploaded once more.
const File* reused_file(const Place& place, const NameNote& name);

// Makes the cell whole, unless one of the files is no longer kept. With no file, takes its bytes away again.
void fill(ChannelDraft& channel, const Place& place, std::optional<File> file, const Table<File>& shared);
void note_published(ChannelDraft& channel, const Place& place);

// Gives up the feed's cells below `floor`. Date ranges go on to the next segment, and so do other markers if
// they are `wanted`.
void pass_below(Feed& feed, Position floor, bool wanted);

}  // namespace tidewave::ingest
