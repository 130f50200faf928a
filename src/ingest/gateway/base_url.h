// A packager may list its uploads by the URLs at which it expects viewers to get them.
#pragma once

#include "ingest/ledger/notes.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// Gives each such entry the path of its upload, and clears its URLs. The base is what is left of a URL
// without the longest uploaded path that it ends with. False if nothing shows the newest entry's base, so
// that it is only taken to be beside the playlist.
bool follow_base_urls(MediaPlaylist& playlist, const IngestRequest& fact, const Notes& notes);

}  // namespace tidewave::ingest
