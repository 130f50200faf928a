// Groups renditions whose segments are cut at the same times into families. regrouping.h moves out one that
// proves not to be. notes.h defines the terms.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// For a feed's first playlist: gives a new track its family, and notes whether the feed's numbers fit it.
void choose_family(ChannelDraft& channel, Run& run, const std::string& path);
// Notes whether the feed's numbers mean the same times as those of the others in its family.
void check_numbers(ChannelDraft& channel, Run& run, const std::string& path);
// For the first playlist since an earlier release, which took equal numbers for equal times, had the feed.
void review_place(ChannelDraft& channel, Run& run, const std::string& path);
// For each later playlist that adds something, `pause` after the last. A feed that stays far behind the
// others has left and come back, and goes on at the live end. One that has caught up is no longer doubted.
void watch_lag(ChannelDraft& channel, Run& run, const std::string& path, Duration pause);

// One that began later, and counted from the same number, would not have got to the others' last.
void lift_doubts_at_the_end(ChannelDraft& channel);

// Whether the feed must wait until it has been renumbered, or its track has left its family.
bool is_out_of_place(const ChannelDraft& channel, std::string_view path, const Feed& feed);
// Until when a run that has no playlist for the track may only be making its first segment.
StreamClock first_playlist_due(const ChannelDraft& channel, const Run& run, std::string_view path);

// Whether one of the family's feeds keeps coming, but has yet to list its next row, or a position before
// `ready`.
bool has_laggard(const ChannelDraft& channel, const Run& run, FamilyId family, Position ready);

// Makes room for new tracks: forgets those that viewers never got, and that have long listed nothing.
void forget_idle_tracks(ChannelDraft& channel);

Family& add_family(ChannelDraft& channel, Number first);
// Where a family begins that joins late. Players that change variant look for a number near their last.
Number joining_number(const Family& beside);
std::size_t size_of(const ChannelDraft& channel, FamilyId family);
// Whether they are two variants, of which one might be listed in place of the other.
bool share_ladder(const Track& track, const Track& other);
// Whether they are also in one family.
bool are_siblings(const Track& track, const Track& other);
// Whether the run has a feed for a sibling of the track, and that has the family's numbers.
bool has_sibling_in_place(const ChannelDraft& channel, const Run& run, const Track& track);
// Whether two feeds of a run show, with no row to judge by, that their tracks are cut at different times.
bool is_cut_apart(const ChannelDraft& channel, const Run& run, const std::string& path,
                  const std::string& other_path);

bool lacks_variants(const ChannelDraft& channel, const Run& run);
bool has_variants(const ChannelDraft& channel, FamilyId family);
// Whether the family's rows show that a source is alive: subtitles and audio alone do not.
bool shows_health(const ChannelDraft& channel, FamilyId family);

}  // namespace tidewave::ingest
