// Real shields and the edges' real caches, in a simulated world, below three stand-in origins.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>

#include "cache/cell_server.h"
#include "cache/corrupter.h"
#include "cache/parent.h"
#include "shield/shield.h"

namespace tidewave::cache {

class Tree {
 public:
  struct ShieldNode {
    explicit ShieldNode(sim::Host& host) : host(host) {}

    sim::Host& host;
    std::optional<metrics::Registry> metrics;
    std::optional<shield::Shield> shield;
  };

  // It prefetches each track's newest segment, as an edge with viewers does.
  struct EdgeNode {
    EdgeNode(sim::Host& host, const Fleet& fleet);

    void follow(const timeline::State& state);

    sim::Host& host;
    metrics::Registry metrics;
    Follower follower;
    SegmentCache cache;
    CellServer server;
    Corrupter port;
    bool corrupts = false;
    bool has_viewers = true;
    timeline::Position position = 0;
  };

  // Each tier is dealt in turn to the regions, which are 70 ms apart there and back.
  Tree(std::uint64_t seed, int shield_count, int edge_count, timeline::TrackId tracks = 1, bool cells = false,
       int regions = 1);
  ~Tree();

  void restart(ShieldNode& node);

  void restart(EdgeNode& node);

  ShieldNode& ranked(const ObjectRef& ref, std::size_t rank);
  EdgeNode& ranked_edge(std::size_t rank);

  // Asks every edge for each of `all` after `delay`. None if some edge fails, or else how long the last took.
  std::optional<Duration> serve_everywhere(const std::vector<ObjectRef>& all, Duration delay = {},
                                           const EdgeNode* except = nullptr);

  int origin_fetches(const ObjectRef& ref);

  std::map<std::string, std::string> region_of;  // By node. Empty with one region.
  sim::World world;
  Broadcast broadcast;
  Fleet fleet{.cluster_id = std::string(Parent::kCluster)};
  std::deque<Parent> origins;
  std::deque<ShieldNode> shields;
  std::deque<EdgeNode> edges;

 private:
  static Member member(const std::string& name) { return {name, {name, 80}}; }

  sim::Host& add_host(const Member& member, Role role);

  void deal_to_regions(int regions);
  void start(ShieldNode& node);
};

}  // namespace tidewave::cache
