// Announces the uploads that are about to be published (cache/replication/announcement.h).
//
// An upload is taken for a track's next segment if its name goes on from those of that track's last two. So
// nothing is announced of a source that stands by. Reads no clock.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "cache/replication/announcement_board.h"
#include "ingest/request.h"

namespace tidewave::origin {

class Announcer {
 public:
  Announcer(std::uint8_t self, WallTime started);

  // For an upload that the object's holders can serve, or this origin if it has none yet.
  // Says whether the board has news.
  bool announce(const ingest::IngestRequest& upload, const timeline::State& state, Instant now);
  const cache::AnnouncementBoard& board() const { return board_; }

  // Tells the leader, in the fact, how this origin has announced its upload.
  void label(ingest::IngestRequest& fact) const;
  // At the leader, for such a fact.
  void note(const ingest::IngestRequest& fact, const timeline::State& state, Instant now);
  // By origin, and zero where none is known. The announcement must be recent, and have had the right track.
  using Serials = std::array<cache::Serial, cache::kAnnouncers>;
  Serials serials_of(const std::string& channel, timeline::TrackId track, const Digest& digest,
                     Instant now) const;

 private:
  struct Upload {
    Digest digest;
    ingest::Label label;
    std::string path;
    Instant came;
    std::uint8_t holders = 0;  // This and the rest are set by announcements.
    timeline::TrackId track = 0;
    timeline::Number number = 0;
    Serials serials{};
  };
  using Uploads = std::deque<Upload>;  // The newest first.

  // Null if the channel has no event whose segments are announced.
  Upload* remember(const ingest::IngestRequest& fact, const timeline::State& state, Instant now);
  const Upload* find(const std::string& channel, const Digest& digest) const;
  std::optional<timeline::TrackId> track_of(const Upload& upload, const timeline::Event& event) const;

  std::uint8_t self_;
  cache::Serial next_;
  cache::AnnouncementBoard board_;
  boost::unordered_flat_map<std::string, Uploads> uploads_;  // By channel.
};

}  // namespace tidewave::origin
