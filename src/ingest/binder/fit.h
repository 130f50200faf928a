// Holds a media playlist against one run: is it that run's, or does it claim to be another's?
#pragma once

#include "ingest/binder/binder.h"
#include "ingest/limits.h"

namespace tidewave::ingest::binder {

struct Fit {
  enum class Kind : std::uint8_t {
    kCopy,     // It brings what the run has, by a way that lags.
    kExtends,  // It has new entries.
    kKnown,    // It has none.
    kJoins,    // The run has no playlist of that name.
    // The rest claim another run.
    kRepeats,  // It lists the run's beginning again, as a retry does too.
    kResumes,  // It goes on after a pause in which a new process could have counted as far.
    kBreaks,   // It goes on at a discontinuity, after a silence in which a process may have lived unseen.
    kJumps,    // The run cannot have reached its numbers.
    kDiffers,  // It has another name, content or date at one of the run's numbers.
  };

  Kind kind = Kind::kJoins;
  // A process that started after the run's last segment had the time to send it, within half a segment.
  bool is_young = false;
  bool is_start = false;         // A claim shows the beginning of its process, or is young.
  bool goes_back = false;        // Its origin has had a higher number.
  bool is_usual_origin = false;  // Its origin has had that playlist from the run.
  bool repeats_date = false;     // It dates an entry exactly as the run has.
  // How far it is from the run's next playlist, in segments and in time.
  Sequence distance = 0;
  Duration drift{};
  Duration off_turn = kMostLag;  // From the nearest of the run's turns (turns.h), whatever its number.
  // A new process has had all the time to make this joiner, and the run may yet show that it is alive.
  bool awaits_run = false;
  bool is_untied = false;     // Nothing shows that the run's process was alive while this joiner was made.
  bool has_diverged = false;  // Its route has brought only a rival's content for the run's newest segment.

  bool is_claim() const { return kind >= Kind::kRepeats; }
};

Fit fit_of(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
           const MediaPlaylist& playlist);

// Bounded, so that no number overflows a time.
Duration length_of(Sequence segments, Duration each);
// The length of its segments from that one on.
Duration duration_from(const MediaPlaylist& playlist, Sequence from);
Duration longest_segment(const MediaPlaylist& playlist);

}  // namespace tidewave::ingest::binder
