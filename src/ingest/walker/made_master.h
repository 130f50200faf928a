// Makes a master from what tracks hold, for a packager that sends none that names them.
#pragma once

#include "timeline/event.h"

namespace tidewave::ingest {

// Each video track is a variant. Audio tracks form a group for each codec, if some video has no audio of its
// own or they are languages of a programme with no video; else they are variants too. Subtitles form a group.
//
// A lone track that cannot be read gets only its bandwidth. The master has no variant if one of several
// cannot be read, as it might be the others' audio, or if all are subtitles.
timeline::Master make_master(const timeline::Event& event);

}  // namespace tidewave::ingest
