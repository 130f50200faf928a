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
    EdgeNode(sim::Host& host, const Fleet& fleet)
        : host(host),
          follower(host, host, metrics, fleet, host.name(),
                   [this](const Refresh& got) { follow(got.state); }),
          cache(host, host, metrics, fleet, host.name(), follower, 64 << 20),
          server(host, metrics, fleet, "", follower, cache),
          port(server, [this] { return corrupts; }) {
      host.serve(80, port);
    }

    void follow(const timeline::State& state) {
      cache.follow(state);
      server.on_refresh();
      if (state.position() <= position) return;
      position = state.position();
      const timeline::Event& event = *state.event(Broadcast::kChannel, Broadcast::kEvent);
      for (std::size_t id = 0; id < event.tracks.size(); ++id) {
        const timeline::Track& track = *event.tracks[id];
        if (track.next == 0) continue;
        const auto name = timeline::ObjectName::of(id, track.next - 1, track.at(track.next - 1).object);
        cache.prefetch(ObjectRef::find(state, Broadcast::kChannel, Broadcast::kEvent, name).value());
      }
    }

    sim::Host& host;
    metrics::Registry metrics;
    Follower follower;
    SegmentCache cache;
    CellServer server;
    Corrupter port;
    bool corrupts = false;
    timeline::Position position = 0;
  };

  Tree(std::uint64_t seed, int shield_count, int edge_count, timeline::TrackId tracks = 1, bool cells = false)
      : world(seed), broadcast(tracks) {
    for (int i = 0; i < 3; ++i) {
      fleet.origins.push_back(origins.emplace_back(world, fmt::format("origin-{}", i), broadcast).member());
    }
    for (int i = 0; i < shield_count; ++i) fleet.shields.push_back(member(fmt::format("shield-{}", i)));
    for (int i = 0; i < edge_count; ++i) fleet.edges.push_back(member(fmt::format("edge-{}", i)));
    for (Member& edge : fleet.edges) {
      if (cells) edge.peer = edge.address;
    }
    for (const Member& shield : fleet.shields) start(shields.emplace_back(add_host(shield, Role::kShield)));
    for (const Member& edge : fleet.edges) edges.emplace_back(add_host(edge, Role::kEdge), fleet);
    world.run_for(300ms);
  }

  void restart(ShieldNode& node) {
    node.host.kill();
    node.shield.reset();
    node.host.start();
    start(node);
  }

  void restart(EdgeNode& node) {
    sim::Host& host = node.host;
    host.kill();
    std::destroy_at(&node);
    host.start();
    std::construct_at(&node, host, fleet);
  }

  ShieldNode& ranked(const ObjectRef& ref, std::size_t rank) {
    const std::string name = Ranking(fleet.shields).order(ref.digest().prefix())[rank]->name;
    return *std::ranges::find(shields, name, [](const ShieldNode& node) { return node.host.name(); });
  }

  // Asks every edge for each of `all` after `delay`. None if some edge fails, or else how long the last took.
  std::optional<Duration> serve_everywhere(const std::vector<ObjectRef>& all, Duration delay = {},
                                           const EdgeNode* except = nullptr) {
    world.run_for(delay);
    const Duration start = world.elapsed();
    const auto missing =
        std::make_shared<std::size_t>(all.size() * (edges.size() - (except != nullptr ? 1 : 0)));
    for (EdgeNode& edge : edges) {
      if (&edge == except) continue;
      for (const ObjectRef& ref : all) {
        edge.cache.get(ref,
                       [missing](const Result<VerifiedBody>& body, Lookup) { *missing -= body ? 1 : 0; });
      }
    }
    if (!world.run_until([&] { return *missing == 0; }, 10s)) return std::nullopt;
    return world.elapsed() - start;
  }

  int origin_fetches(const ObjectRef& ref) {
    int total = 0;
    for (Parent& origin : origins) total += origin.fetches[ref.digest()];
    return total;
  }

  sim::World world;
  Broadcast broadcast;
  Fleet fleet{.cluster_id = std::string(Parent::kCluster)};
  std::deque<Parent> origins;
  std::deque<ShieldNode> shields;
  std::deque<EdgeNode> edges;

 private:
  static Member member(const std::string& name) { return {name, {name, 80}}; }

  sim::Host& add_host(const Member& member, Role role) {
    sim::Host& host = world.add_host(member.name);
    host.identity = {member.name, role, member.site};
    return host;
  }

  void start(ShieldNode& node) {
    node.shield.emplace(node.host, node.host, node.metrics.emplace(), fleet, node.host.name(),
                        shield::Settings{});
    node.host.serve(80, *node.shield);
  }
};

}  // namespace tidewave::cache
