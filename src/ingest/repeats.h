// A name that a playlist lists again may mean its old bytes, as for an ad that is played twice, or an upload
// that is yet to come, as in a ring of names.
#pragma once

#include "ingest/feeds.h"

namespace tidewave::ingest {

// Reads a playlist from the top. A replay begins at a discontinuity, and lasts until the packager uploads new
// segments as it lists them.
class ReplayFinder {
 public:
  ReplayFinder(ChannelDraft& channel, const Run& run, Feed& feed, const MediaPlaylist& playlist);

  // The discontinuity at which this segment's replay began, if it may be part of one. Call it for each in
  // turn, before it has a cell. `made`: when the packager finished it.
  std::optional<Sequence> next(Sequence sequence, UploadTime made);

 private:
  const NameNote* name_at(Sequence sequence) const;
  std::optional<UploadTime> live_upload(Sequence sequence, UploadTime made) const;
  bool goes_on(Sequence sequence, UploadTime made) const;
  bool may_be_an_ads(Sequence sequence) const;
  bool joins_an_ad(Sequence sequence) const;
  bool is_in_ring(Sequence sequence, UploadTime made) const;
  void note_filler(Sequence sequence);

  ChannelDraft& channel_;
  const Run& run_;
  Feed& feed_;
  const MediaPlaylist& playlist_;
  std::optional<Sequence> tag_;  // The last discontinuity so far.
  std::optional<Sequence> began_;
  std::optional<UploadTime> live_;        // The live_upload() of the segment before.
  std::set<std::string_view> subtitles_;  // Since the last discontinuity.
};

// Learns from a cell's new bytes how far ahead uploads come, and how soon names come round.
void note_turn(const Place& place, NameNote& name, const File& file, Use& use);
// What seems a name's first replay may be a ring that closes, whose upload is just behind its playlist.
bool awaits_upload(ChannelDraft& channel, const Place& place, const File& file);
// In a ring of names, whether the upload is another turn's: too late for the last, or in time for the next.
bool is_left_over(const Place& place, const NameNote& name, const File& file);
// Whether a later turn's upload was sent before the cell was listed. Its own turn may never have been.
bool is_written_over(const Place& place, const NameNote& name, const File& file);

}  // namespace tidewave::ingest
