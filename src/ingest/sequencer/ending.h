// Decides when an event is over. ffmpeg writes EXT-X-ENDLIST on a routine restart too, so an end is held for
// a while, and dropped if the packager or a backup goes on.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// Ends the live event if a packager's end has been held for long enough.
void obey_end_marker(Context& context);

// Lists what has come without waiting for more, and ends the live event, if there is one.
void finish_event(Context& context, std::string reason);

// Ends the event, and goes on in a new one from Context::next_event_from, so that no segment is lost. True if
// it did.
bool go_on_in_next_event(Context& context);

// Forgets the tracks and periods, and passes every entry.
void clear_event(Context& context);

}  // namespace tidewave::ingest::sequencer
