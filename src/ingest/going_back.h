// Whether a named run's packager has been started again, where other bytes at an old number do not settle
// that: it makes the same bytes, or it sends copies.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest::named {

// When the run last listed a new segment, or an end.
UploadTime last_progress(const Run& run);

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
