// Sound and pictures whose timestamps have parted, as when ffmpeg closes a long hole in one stream alone.
// Nothing tells how they belong together any more. So the pictures go on, and the sound is put where it will
// be passed, which leaves silence. See journal/parted-clocks.md.
#pragma once

#include <optional>

#include "ingest/sequencer/holes.h"

namespace tidewave::ingest::sequencer {

// Both are for an entry that has no step of its own. None: it follows the one before it.

// Where sound begins that would lie beyond a hole in the pictures, but is not on their clock.
std::optional<Duration> start_of_parted_sound(const Context& context, RunId run, const InputPlaylist& feed,
                                              const Step& step);

// Where pictures resume, with a discontinuity, if they keep coming for a time that all variants have given
// up.
std::optional<Duration> start_of_parted_pictures(const Context& context, RunId run, const InputPlaylist& feed,
                                                 const SegmentTimes& last, const Step& step);

}  // namespace tidewave::ingest::sequencer
