// The renditions that are offered for a range of time.
#pragma once

#include "manifest/playlist.h"
#include "timeline/clip.h"

namespace tidewave::manifest {

// For players, who keep to a variant: those that have all of the clip, if any does.
Master clip_master(const Event& event, const timeline::Clip& clip);
// For saving: every rendition that has any of it.
Master whole_clip_master(const Event& event, const timeline::Clip& clip);

}  // namespace tidewave::manifest
