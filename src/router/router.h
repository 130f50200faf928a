// The viewers' entry point, in front of the edges. It answers master playlists with a redirect to an edge or
// site with room, by the same code as a full edge, and so keeps a crowd's handshakes away from the viewers
// who are playing.
//
// It holds nothing that matters, so any number may run. One that is cut off from the shields asks the edges
// whether they are alive.
#pragma once

#include <memory>
#include <vector>

#include "base/node.h"
#include "cache/replication/follower.h"
#include "edge/cdn/cdn_watch.h"
#include "edge/redirect/balancer.h"
#include "router/edge_probe.h"
#include "router/worker.h"

namespace tidewave::router {

// Belongs to the first loop. Make it before the other loops run.
class Router final : public Node {
 public:
  // The transports belong to the first loop. `awaits_settings` is as in edge::Ports.
  Router(
      const std::vector<Scheduler*>& loops, Transport& shields, edge::PublicNetwork edges, const Fleet& fleet,
      edge::Configuration configuration, metrics::Registry& registry,
      std::function<bool()> awaits_settings = [] { return false; });

  // For the servers of that loop.
  http::Handler& worker(std::size_t loop) { return *workers_.at(loop); }
  void reconfigure(const Fleet& fleet, const edge::Configuration& configuration);
  const timeline::State& state() { return follower_.feed().state(); }
  // Brings the gauges up to date.
  void collect_metrics();

  Result<> ready() const override;
  NodeStatus status() const override;
  // A draining router is not ready, so that its floating address or balancer leaves it. It still answers.
  void command(const Command& command, CommandDone done) override;

 private:
  void on_refresh();
  bool may_lack_settings(const edge::Configuration& configuration);
  void follow_settings();
  void configure_workers(const edge::Configuration& configuration);
  void tick();
  void guess_if_cut_off();

  Scheduler& loop_;
  metrics::Registry& registry_;
  edge::Balancer balancer_;
  edge::Reachability reachability_;
  cache::Follower follower_;
  EdgeProbe probe_;
  edge::CdnWatch cdns_;
  std::shared_ptr<const edge::Configuration> configuration_;
  Instant refreshed_at_ = Instant::min();  // It has all the rules that were in force then.
  bool is_draining_ = false;
  bool is_guessing_ = false;
  bool has_cdn_ = false;  // One that works.
  double refused_ = 0;
  Instant refusing_until_ = Instant::min();
  std::vector<std::unique_ptr<Worker>> workers_;
  Handle timer_;
};

}  // namespace tidewave::router
