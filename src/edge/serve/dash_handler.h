// Serves MPDs, each version written once, and finds the segments that their templates name by number.
#pragma once

#include <map>

#include "edge/serve/archive_playlists.h"
#include "edge/serve/object_handler.h"

namespace tidewave::edge {

// An event's last dynamic MPD states its duration, and leads to the static one by this query. Players end
// only on a static MPD, and Shaka Player loses its place if it meets one before it knows the duration.
inline constexpr std::string_view kStaticMpdQuery = "?static=1";

// Fails, and says why, unless the newcomer can have an MPD of the event.
Result<> check_dash_newcomer(const timeline::Event& event, const PendingRequest& newcomer);

class DashHandler {
 public:
  DashHandler(WorkerContext& context, cache::PageReader& pages, ObjectHandler& objects)
      : context_(context), pages_(pages), objects_(objects), replays_(context, pages) {}

  // Both answer, hold or keep the request.
  void serve_mpd(PendingRequest& pending, Instant now);
  void serve_segment(PendingRequest& pending, Instant now);
  // Wakes the requests for MPDs that had nothing to list, and have changed.
  void on_new_state();
  // Reports which tracks were played, and forgets the MPDs that nobody wants.
  void tick(Instant now, Observation& observation);

 private:
  struct Mpd {
    std::string reload_events;
    timeline::Position position = 0;  // Of the last state that was found to have this version.
    manifest::PlaylistVersion version;
    std::optional<TextReplies> replies;         // None: it lists nothing yet.
    std::optional<TextReplies> static_replies;  // Once the event has ended.
    Instant asked_at;
  };

  void serve_live(const timeline::State& state, const timeline::Event& event, PendingRequest& pending,
                  Instant now);
  void serve_archived(PendingRequest& pending);

  WorkerContext& context_;
  cache::PageReader& pages_;
  ObjectHandler& objects_;
  ArchivePlaylists replays_;
  std::map<PlaylistId, Mpd> mpds_;
  std::map<PlaylistId, std::uint32_t> played_;  // Live segments asked for since the last tick.
};

}  // namespace tidewave::edge
