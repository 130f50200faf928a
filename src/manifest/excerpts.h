// What a playlist that reaches into the archive is written from. timeline/archive.h explains PageSource.
#pragma once

#include "manifest/playlist.h"
#include "timeline/clip.h"
#include "timeline/intervals.h"

namespace tidewave::manifest {

// Give its event and view to write_media_playlist().
struct Excerpt {
  Event event;
  View view;
  timeline::Cuts cuts;  // Only for an MPD.
};

// For the rewind window, or else for `range`. None if the track lists nothing in that range. It must exist.
std::optional<Excerpt> excerpt_for(const Event& event, View view,
                                   const std::optional<timeline::TimeRange>& range,
                                   const timeline::PageSource& pages);

// Whether the track has slots in the range, or may yet get some.
bool may_list(const Event& event, TrackId track, const timeline::TimeRange& range,
              const timeline::PageSource& pages);

}  // namespace tidewave::manifest
