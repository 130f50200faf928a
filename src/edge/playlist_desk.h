// Serves media playlists: writes each version once, and holds blocking reloads until their segment is listed.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>
#include <vector>

#include "edge/hall.h"
#include "edge/replies.h"

namespace tidewave::edge {

class PlaylistDesk {
 public:
  explicit PlaylistDesk(Hall& hall) : hall_(hall) {}

  // Answers, holds or keeps the visit.
  void serve(Visit& visit, Instant now);
  // Hands the blocking reloads that can now be answered back to the hall.
  void release(Instant now);
  // Reports what was asked for, and forgets the playlists that nobody wants.
  void tick(Instant now, Observation& observation);
  // Call when anything in the replies' heads may have changed.
  void forget_replies();

 private:
  struct Playlist {
    timeline::PlaylistVersion version;
    std::array<std::optional<TextReplies>, 2> replies;  // Whole, and as a delta update.
    std::vector<Visit> blocked;
    boost::unordered_flat_set<SessionId> lately_served;  // With this version, while the link is tight.
    Instant unblock_at;
    Instant asked_at;
    std::uint32_t requests = 0;
  };

  void serve_from(const timeline::Event& event, Visit& visit, Instant now);
  void block(Playlist& playlist, Visit& visit, Wait reason, Instant deadline);
  TextReplies& replies(Playlist& playlist, const timeline::Event& event, const Visit& visit) const;
  std::string server_data_header(std::string_view site) const;

  Hall& hall_;
  std::map<PlaylistId, Playlist> playlists_;
  Instant forgot_at_;
};

}  // namespace tidewave::edge
