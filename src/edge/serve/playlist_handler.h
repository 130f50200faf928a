// Serves media playlists: writes each version once, and holds blocking reloads until their segment or part is
// listed.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "edge/serve/archive_playlists.h"
#include "edge/serve/replies.h"
#include "edge/serve/worker_context.h"

namespace tidewave::edge {

class PlaylistHandler {
 public:
  PlaylistHandler(WorkerContext& context, cache::PageReader& pages)
      : context_(context), archive_(context, pages) {}

  // Answers, holds or keeps the request.
  void serve(PendingRequest& pending, Instant now);
  // Makes a request for a part one for its object. False: it has answered or held the request instead.
  bool find_part(PendingRequest& pending, Instant now);
  // Wakes what waits for the playlists that have changed.
  void on_new_state();
  // Reports what was asked for, and forgets the playlists that nobody wants.
  void tick(Instant now, Observation& observation);
  // Call when anything in the replies' heads may have changed.
  void forget_replies();

 private:
  struct Playlist {
    manifest::PlaylistVersion version;
    std::array<std::optional<TextReplies>, 2> replies;  // Whole, and as a delta update.
    std::string reports;  // The rendition reports in those, as of this position.
    timeline::Position position = 0;
    Instant asked_at;
    std::uint32_t requests = 0;
  };

  void serve_from(const timeline::State& state, const timeline::Event& event, PendingRequest& pending,
                  Instant now);
  void set_version(Playlist& playlist, const manifest::PlaylistVersion& version);
  TextReplies& replies(Playlist& playlist, const timeline::Event& event, const manifest::View& view,
                       const PendingRequest& pending) const;
  std::string server_data_header(const PlaylistId& id) const;

  WorkerContext& context_;
  ArchivePlaylists archive_;
  std::map<PlaylistId, Playlist> playlists_;
};

}  // namespace tidewave::edge
