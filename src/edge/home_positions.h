// Asks a session's home (the edge of this site that admitted it) for its timeline position, and answers such
// questions.
//
// A home timeline never goes back, not even in a restart, so an answer stays true. With it, a viewer who is
// away from home need not wait for a version to settle: see read_barrier.h.
//
// Belongs to the edge's first loop.
#pragma once

#include <functional>
#include <map>

#include "base/fleet.h"
#include "base/ports.h"
#include "edge/home_timeline.h"
#include "edge/session.h"

namespace tidewave::edge {

class HomePositions final : public http::Handler {
 public:
  using Reached = std::function<void(HomeId, timeline::Position)>;

  // `peer_port` authenticates every request, and handles all but these questions.
  HomePositions(Scheduler& loop, Transport& peers, const HomeTimeline& own, http::Handler& peer_port,
                Reached reached)
      : loop_(loop), peers_(peers), own_(own), peer_port_(peer_port), reached_(std::move(reached)) {}

  void reconfigure(const Fleet& fleet, std::string_view name, std::string_view site);
  // Calls `reached` if that home's position has risen. Homes in other sites are not asked.
  void ask(HomeId id);

  std::optional<http::Response> screen(const http::Request& head) override { return peer_port_.screen(head); }
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  struct Home {
    Address peer;
    timeline::Position position = 0;
    Instant next_question = Instant::min();
    Handle call;
  };

  Scheduler& loop_;
  Transport& peers_;
  const HomeTimeline& own_;
  http::Handler& peer_port_;
  Reached reached_;
  HomeId own_id_ = 0;
  std::map<HomeId, Home> homes_;
};

}  // namespace tidewave::edge
