// What to answer a media playlist. A 2xx is a statement about the committed timeline, and promises nothing
// about the future.
#pragma once

#include "ingest/ledger/ledger.h"
#include "ingest/request.h"

namespace tidewave::ingest {

// The fact holds the newer part of `whole`. `placed` is the verdict on it, and `waited` the time since then.
// Gives kUndecided while a file that came before the playlist may yet be published.
IngestResult reply_to(const Ledger& ledger, const IngestRequest& fact, const MediaPlaylist& whole,
                      const IngestResult& placed, Duration waited);

}  // namespace tidewave::ingest
