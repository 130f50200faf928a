// A named run's first segment, and one after a jump in its numbers, may be a new process's. Requests overtake
// each other, so what has come under its names may still be the last process's, or already the next one's.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::named {

// Forgets what a process has left under the cell's name that died before it had listed anything.
void drop_written_over(ChannelDraft& channel, const Place& place);

// The init segment with which the run began again, if only its first playlist and segment came before that.
const File* overtaken_init(const ChannelDraft& channel, const Place& place);

// Whether a request that is on its way may yet show that these files and the cell are not one process's.
bool awaits_own_files(ChannelDraft& channel, const Place& place, const File& segment,
                      const Table<File>& shared);

}  // namespace tidewave::ingest::named
