// Within a run a name has one content, and a number has one name. Whatever breaks that closes the run, unless
// the run comes in copies and two of them outvote the third.
#pragma once

#include "ingest/resolve/resolve.h"

namespace tidewave::ingest::resolve {

// What the uploads of one name say.
struct Vote {
  enum class Outcome : std::uint8_t {
    kNoUpload,
    kClear,
    kTied,  // The third copy may yet decide.
    kTwoContents,
  };

  Outcome outcome = Outcome::kNoUpload;
  const File* file = nullptr;  // The first upload of the content that counts.
  bool is_confirmed = false;   // Two origins have been sent it, or the run has bound it.
  std::optional<OriginIndex> outvoted;
};

Vote vote_on(const Run& run, const NameNote& name);
// Whether a file waits for a second origin to be sent the same.
bool needs_two_copies(const Run& run);

// For a file that has just been noted.
void count_copies(ChannelDraft& channel, const Run& run, const NameNote& name);
// Closes the run, or shuts one copy out, if the name's uploads call for that. A tie closes it unless
// `may_wait`.
void check_contents(ChannelDraft& channel, RunId id, std::string_view path, bool may_wait);
// The same if the playlist has other names for the run's numbers, or is a second list beside its own.
void check_names(ChannelDraft& channel, Run& run, const Arrival& arrival, const MediaPlaylist& playlist);

// Whether the playlist begins a new list at higher numbers, while the old list's next entry may yet come.
// That would show a second encoder that takes its numbers from a clock.
bool awaits_old_list(const ChannelDraft& channel, const Run& run, const Arrival& arrival,
                     const MediaPlaylist& playlist);

// Notes a playlist that begins a new list after the whole run has paused, as a restart does that keeps its
// URL's number and numbers its segments from a clock.
void note_new_list(const ChannelDraft& channel, Run& run, const Arrival& arrival,
                   const MediaPlaylist& playlist);

// Why the run takes nothing more by that origin, if it does not.
std::optional<IngestResult> refusal_of(const ChannelDraft& channel, const Run& run, OriginIndex origin);

}  // namespace tidewave::ingest::resolve
