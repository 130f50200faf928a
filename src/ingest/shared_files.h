// Which upload of an init segment or a key goes with a segment, as either may be replaced under its name.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest {

// `uploads` are the run's under that path, and `segment` is the cell's own file. Gives the last that was sent
// before the cell's playlist, or else the first. Null if there is none, or if the segment may as well belong
// to the one before.
const File* shared_file_of(const ChannelDraft& channel, const Place& place, std::string_view path,
                           std::vector<const File*> uploads, const File& segment);

}  // namespace tidewave::ingest
