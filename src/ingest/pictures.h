// Whether a run's variants have stopped while its audio or subtitles go on. Where those are cut like the
// variants they are in one family, whose rows then show no life.
#pragma once

#include "ingest/draft.h"

namespace tidewave::ingest {

// Only such variants count here. ffmpeg offers its audio group's playlist as a variant too.
bool has_pictures(const Track& track);

// When all of the run's variants are overdue. Never, if it sends nothing else or the channel has none.
StreamClock pictures_silent_at(const ChannelDraft& channel, const Run& run);
// Whether they are, and have left nothing from that position on.
bool has_only_sound(const ChannelDraft& channel, const Run& run, FamilyId family, Position from);

// Of the run on air: whether its rows or its variants have stopped.
bool has_fallen_silent(ChannelDraft& channel);
// When its newest row was made, or its variants' newest segment if they have stopped.
UploadTime last_made(ChannelDraft& channel);

}  // namespace tidewave::ingest
