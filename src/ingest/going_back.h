// Whether a named run's packager has been started again, where other bytes at an old number do not settle
// that: it makes the same bytes, or it sends copies.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::named {

// In Run::forks, for a route whose playlist waits to be told from the run's.
inline constexpr RunId kInDoubt = 0;

// The run that had the label before its numbers began again.
const Run* life_before(const ChannelDraft& channel, const Run& root);

// How long a request waits for others that may show a restart.
Duration patience_of(const Run& run);

// When the run last listed a new segment, or an end.
UploadTime last_progress(const Run& run);

// Whether a process that began after the run's last progress may have sent the playlist: it is from the run's
// start, on a new connection, and late enough for all of its media to have been made since.
bool may_be_anew(const Run& run, const MediaPlaylist& playlist, const Times& times);
// Whether the bytes that the run has for the playlist's last segment were uploaded just before it, or since.
bool has_own_upload(const ChannelDraft& channel, const Run& run, const MediaPlaylist& playlist,
                    const Times& times);
// Whether a process that began after the run's end marker has sent the file, as its name has been listed.
// What may be a retry or a copy does not count. Call it before the file is noted.
bool resumes_after_the_end(const ChannelDraft& channel, const Run& run, std::string_view path,
                           const File& file);

// One playlist, held against its run.
class GoingBack {
 public:
  GoingBack(const ChannelDraft& channel, const Arrival& arrival, const MediaPlaylist& playlist,
            const Run& run);

  // The upload of its first segment, if that has the same bytes as before and is shown to be no retry.
  const File* remade_file() const;
  // Whether the run's copies have stopped together, and have gone back together.
  bool is_in_all_copies() const;
  // Whether other renditions or copies may be about to show a restart.
  bool is_in_doubt() const;
  // Call it for a playlist that stays in its run.
  void remember(Feed& feed) const;

 private:
  const File* upload_since(Sequence sequence, UploadTime time) const;
  bool is_redated(const NameNote& name) const;
  bool keeps_pace() const;

  const ChannelDraft& channel_;
  const Arrival& arrival_;
  const MediaPlaylist& playlist_;
  const Run& run_;
  const Feed* const feed_;
  const UploadTime progress_;
  const File* file_ = nullptr;         // Of its first segment, since the run's last progress.
  const WentBack* earlier_ = nullptr;  // Likewise since then.
  bool has_gone_back_ = false;         // From what its own route had listed.
  bool in_copies_ = false;
};

}  // namespace tidewave::ingest::named
