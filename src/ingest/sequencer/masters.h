// Decides what new sessions are offered: the packager's master, less the renditions that have not come. With
// no master that names its playlists, one is made from their media.
#pragma once

#include "ingest/sequencer/context.h"

namespace tidewave::ingest::sequencer {

void take_master(Context& context, const Label& label, MasterPlaylist playlist, bool vouched);
// A segment has come under the label, so a master that was waiting for one counts.
void adopt_master(Context& context, const Label& label);
void forget_masters(Context& context);

// Stores the tracks' roles, before the run on air or its master is replaced.
void keep_roles(Context& context);
Roles roles_of(const State& state, const Run& run);

// Whether the run has a master of its own, and neither names nor sends that playlist.
bool has_dropped(const State& state, const Run& run, std::string_view path);

// Whether the run's own master names another codec than sessions were offered.
bool names_another_codec(const Context& context, RunId run);

// Whether the run's master may be just behind its first playlists, as ffmpeg's is, and only that can show its
// codecs.
bool awaits_master(const Context& context, const Run& run);

// Whether nobody can be playing yet, and the run has sent no master and no pictures, but still may.
bool may_lack_pictures(const Context& context, const Run& run);

// When a playlist of the run that is no track yet may become one.
enum class Admission : std::uint8_t { kNow, kNotYet, kInNextEvent, kNever };
Admission admission_of(const Context& context, RunId run);

// Whether the run has left the live event's older tracks behind, so that viewers lose nothing by a new event.
bool renames_all(const State& state, RunId run);
// Whether the run on air has long fed no offered variant, but another playlist that no master names.
bool has_left_its_master(const Context& context);

// Whether the run on air has renamed the track, and leaves sessions from before it nothing to play instead.
bool strands_sessions(const Context& context, std::string_view path);

// Whether the new playlists of the run on air are held back, as it may have left its master.
bool awaits_next_event(const Context& context);

// Sets the event's master if that is due.
void publish_master(Context& context);
// For an event that ends now. If it has no master, nobody could ever play it, so it offers whatever has come.
void publish_last_master(Context& context);

}  // namespace tidewave::ingest::sequencer
