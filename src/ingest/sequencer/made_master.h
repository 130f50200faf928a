// Makes a master from what tracks hold, for a packager that sends none that names them.
#pragma once

#include "timeline/event.h"

namespace tidewave::ingest {

// Each video track is a variant. Audio tracks form a group for each codec, if some video has no audio of its
// own or they are languages of a programme with no video; else they are variants too. Subtitles form a group.
//
// A track that cannot be read gets only its bandwidth. Beside media that can be read, or is in another
// container, it is likely to be half of a variant. The master then has no variant, as when all tracks are
// subtitles.
timeline::Master make_master(const timeline::Event& event);

// Whether it offers tracks that could not be read, and may not be whole variants.
bool is_guessed(const timeline::Master& master);

}  // namespace tidewave::ingest
