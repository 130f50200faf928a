// Compares a listing, and the bytes that came with it, with what its track has published.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

struct Evidence {
  // Under some segment that the take has passed, there are now other bytes, or another date.
  bool conflicts = false;
  bool first_conflicts = false;  // As after a restart, when even the oldest listed segment is new.
  bool overwrites = false;       // In such a case this origin had itself received the published bytes.
  bool repeats = false;          // This origin has received every listed segment once more, unchanged.
  bool agrees = false;           // The newest segment that can be compared has the published bytes.
  bool confirmed = false;        // The newest listed segment has just come here, with the published bytes.
  bool straggles = false;        // It comes from an earlier take, and its bytes were published then.
  bool went_back = false;        // It lists less than this origin's last listing.
  bool premature = false;  // It lists more than the take can have made by now, under an earlier take's names.
  bool jumps = false;      // It does not connect with what has been listed.
};

// Whether the name was last listed with another date: equal bytes, but another broadcast.
bool redated(const FileNote& file, const ListedSegment& segment);

// Whether another origin is receiving a whole copy of the take.
bool has_rival(const ChannelDraft& channel, const TrackNote& track, OriginIndex origin);

// Whether the origin gets all of the stream: as one of several copies, or as the only origin that gets any.
bool is_whole(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
              OriginIndex origin);

Evidence examine(const ChannelDraft& channel, const TrackNote& track, const Listing& listing,
                 OriginIndex origin);

}  // namespace tidewave::ingest
