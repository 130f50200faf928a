// Whether a run's main variants (master.h) have stopped while its audio or subtitles go on. Where those are
// cut like the variants they are in one family, whose rows then show no life.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// When all of them are overdue. Never, if the run sends nothing else or has no master.
StreamClock pictures_silent_at(const ChannelDraft& channel, const Run& run);
// Whether they are, and have left nothing from that position on, unless the run on air has long had none
// either.
bool has_only_sound(const ChannelDraft& channel, const Run& run, FamilyId family, Position from);

// Whether they have stopped in the run on air, and have gone on in this one.
bool has_outlived_pictures(ChannelDraft& channel, const Run& run);
// Notes which runs' variants have just gone on after being overdue.
void watch_pictures(ChannelDraft& channel);
// Whether this run's have just been overdue, and those on air may only be as late, while its sound goes on.
bool awaits_late_pictures(ChannelDraft& channel, const Run& run);
// When the newest row was made, or the newest segment of the variants on air if they have stopped.
UploadTime last_made(ChannelDraft& channel);

}  // namespace tidewave::ingest
