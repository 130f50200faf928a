// Holes and leaps in a packager's input. Each packager misstates them in its own way, and they are settled
// here: entries get the length of their media, and run time leaves out what every feed has skipped.
// See journal/holes.md.
#pragma once

#include <span>

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

// MPEG-TS does not say how long a segment's only picture lasts. If that is stated to be over the target
// duration, and the track's last segment had several, this marks it as one that may have swallowed a hole.
void measure_lone_picture(const Context& context, std::string_view path, const InputPlaylist& feed,
                          Duration stated, Segment& segment);

// Gives an entry, and the segment that has come for it, the length that its media has. False if players will
// still find a hole within one of its fMP4 samples.
bool take_true_length(const Feeds& feeds, InputPlaylist& feed, Sequence sequence, Segment& segment);

// WebVTT has no length of its own. If it is cut with the pictures, it has their false one too, and this gives
// it their true one. False while the entry, which is longer than the one before, waits for those pictures.
bool correct_subtitles(const Context& context, const Feeds& feeds, InputPlaylist& feed, Sequence sequence);

// How long the input stood still while the feed's first entry was being made. A leap takes no time.
struct Pause {
  Duration length{};
  // It is shorter than the entry's step, which may be a leap, while a hole in the next one's first frames
  // held it up.
  bool may_be_next_ones = false;
};
Pause pause_within(const InputPlaylist& feed, const timeline::AirClock& clock);

// Another feed of the run, with the entries that it has placed lately.
struct Witness {
  const InputPlaylist* feed = nullptr;
  std::vector<SegmentTimes> marks;
};

// For an entry whose timestamps begin over kLongestStep after those of the one before it end.
struct Step {
  Duration from{};  // In run time: where the one before it ends,
  Duration to{};    // and where its timestamps put it.
  SegmentTimes mark;
  StreamClock since{};  // As in Pending.
};

// Where it begins: between `from` and `to`, by how much of that time other feeds have had. None: it waits for
// one of them to show that.
std::optional<Duration> start_after_step(const Context& context, const InputPlaylist& feed, const Step& step,
                                         std::span<const Witness> witnesses);

// Players add up lengths. This gives what the length of the feed's next segment must make up for, if that
// begins `step` after the last one ended. It never takes a segment over the target duration.
Duration take_padding(const Context& context, InputPlaylist& feed, Duration step, Duration length);

}  // namespace tidewave::ingest::sequencer
