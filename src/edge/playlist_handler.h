// Serves media playlists: writes each version once, and holds blocking reloads until their segment is listed.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "edge/replies.h"
#include "edge/worker_context.h"

namespace tidewave::edge {

using AskHome = std::function<void(HomeId)>;

class PlaylistHandler {
 public:
  PlaylistHandler(WorkerContext& context, AskHome ask_home)
      : context_(context), ask_home_(std::move(ask_home)) {}

  // Answers, holds or keeps the request.
  void serve(PendingRequest& pending, Instant now);
  void home_reached(HomeId home, timeline::Position position) { homes_[home].position = position; }
  // A reload may shut out a stolen edge, whose word must not outlast it.
  void forget_homes() { homes_.clear(); }
  // Hands the blocking reloads that can now be answered back to the context.
  void release(Instant now);
  // Reports what was asked for, and forgets the playlists that nobody wants.
  void tick(Instant now, Observation& observation);
  // Call when anything in the replies' heads may have changed.
  void forget_replies();

 private:
  struct Playlist {
    timeline::PlaylistVersion version;
    std::array<std::optional<TextReplies>, 2> replies;  // Whole, and as a delta update.
    std::vector<ParkedRequest> blocked;
    Instant unblock_at;
  };
  struct Versions {
    std::array<Playlist, 2> playlists;  // Settled, and early.
    Instant asked_at;
    std::uint32_t requests = 0;
  };

  struct OtherHome {
    timeline::Position position = 0;
    Instant next_question = Instant::min();
  };

  const timeline::State* reached_at_home(const PendingRequest& pending, Instant now);
  void serve_from(const timeline::Event& event, PendingRequest& pending, Instant now);
  void block(Playlist& playlist, PendingRequest& pending, Wait reason, Instant deadline);
  TextReplies& replies(Playlist& playlist, const timeline::Event& event, const PendingRequest& pending) const;
  std::string server_data_header(std::string_view site) const;

  WorkerContext& context_;
  AskHome ask_home_;
  std::map<HomeId, OtherHome> homes_;
  // Sessions with a home get a version sooner than the others, so each playlist is kept for both.
  std::map<PlaylistId, Versions> playlists_;
};

}  // namespace tidewave::edge
