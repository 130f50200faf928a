// The part of an edge that faces viewers on one loop. It checks each request and gives it to the right desk.
//
// A request for a playlist or a live segment touches only what belongs to this loop and immutable states of
// the timeline: it takes no lock and moves no shared counter.
#pragma once

#include <functional>
#include <memory>

#include "edge/hall.h"
#include "edge/master_desk.h"
#include "edge/object_desk.h"
#include "edge/playlist_desk.h"
#include "edge/session.h"
#include "edge/watch_page.h"

namespace tidewave::edge {

// Belongs to its loop, but may be made before that runs.
class Front final : public http::Handler {
 public:
  // The front's ways to the control part.
  struct Links {
    Census& census;
    Fetch fetch;
    std::function<void(Observation)> observe;
  };

  Front(Scheduler& loop, metrics::Registry& registry, std::shared_ptr<const Configuration> configuration,
        Links links);

  void handle(const http::Request& request, http::Responder responder) override;
  void on_vacated(const http::Tenant& tenant) override { hall_.vacate(tenant); }

  void refresh(const cache::Refresh& refresh);
  void take_stance(const Stance& stance);
  void reconfigure(std::shared_ptr<const Configuration> configuration);

  Scheduler& loop() const { return hall_.loop; }

 private:
  Result<> check_entry(const http::Request& request, Visit& visit) const;
  Result<> check_session(const Route& route, Visit& visit) const;
  http::Response fixed_reply(const http::Request& request, const Route& route, const Wishes& wishes);
  void dispatch(Visit& visit, Instant now);
  void retry_waiting();
  void watch_for_settling();
  void tick();

  Hall hall_;
  SessionTokens tokens_;
  MasterDesk masters_;
  PlaylistDesk playlists_;
  ObjectDesk objects_;
  WatchPage watch_page_;
  std::function<void(Observation)> observe_;
  std::optional<Duration> request_wait_;  // Of this tick's first request.
  Instant tick_due_;
  Handle tick_timer_;
  Handle settling_timer_;
};

}  // namespace tidewave::edge
