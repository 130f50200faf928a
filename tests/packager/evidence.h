// Sets what viewers were given beside the truth: which segment each entry is, and when each segment came.
#pragma once

#include <unordered_map>

#include "packager/trial.h"

namespace tidewave::packager {

// Times closer than this are the same to a viewer: a few frames.
inline constexpr Duration kFrames = 100ms;

// Whether another run's segment is listed between these periods.
bool shows_another_run(const Listing& listing, const Run& run, std::uint64_t after, std::uint64_t before);

class Evidence {
 public:
  // By rendition.
  using Tracks = std::map<std::string, const SeenTrack*>;

  // Sets Entry::segment throughout.
  explicit Evidence(Trial& trial);

  // Each of these is kNever if it did not happen.
  Duration came(const File* file) const;
  // Its own file. If that expired after an ad's last play, only a later upload counts.
  Duration came(const Segment& segment) const;
  // With its init segment, its key, and a playlist that lists it.
  Duration came_whole(const Segment& segment) const;
  Duration published(const Segment& segment) const;
  // It, or the same bytes from another run or copy. Also subtitles that their own backlog pushed out of the
  // window in the step that added them.
  Duration bytes_published(const Segment& segment) const;

  // Null if no playlist that lists it has come.
  const Request* first_playlist(const Segment& segment) const;
  // Those that have had a segment of their own.
  static Tracks tracks_of(const SeenEvent& event);

 private:
  void identify(const SeenEvent& event, Listing& listing, Findings& findings) const;
  void note_expiry(const Broadcast& broadcast, const Segment& segment);

  std::unordered_map<std::string_view, std::vector<const Segment*>> by_bytes_;
  std::unordered_map<const File*, Duration> came_;
  std::unordered_map<const Segment*, const Request*> first_playlists_;
  std::unordered_map<const Segment*, Duration> published_;
  std::unordered_map<const Segment*, Duration> came_again_;
  std::unordered_map<std::string_view, Duration> slid_out_;
};

}  // namespace tidewave::packager
