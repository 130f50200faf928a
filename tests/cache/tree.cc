#include "cache/tree.h"

namespace tidewave::cache {

Tree::EdgeNode::EdgeNode(sim::Host& host, const Fleet& fleet)
    : host(host),
      follower(host, host, metrics, fleet, host.name(), [this](const Refresh& got) { follow(got.state); }),
      cache(host, host, metrics, fleet, host.name(), follower, 64 << 20),
      server(host, metrics, fleet, "", follower, cache),
      port(server, [this] { return corrupts; }) {
  host.serve(80, port);
}

void Tree::EdgeNode::follow(const timeline::State& state) {
  cache.follow(state);
  server.on_refresh();
  if (state.position() <= position || !has_viewers) return;
  position = state.position();
  const timeline::Event& event = *state.event(Broadcast::kChannel, Broadcast::kEvent);
  for (std::size_t id = 0; id < event.tracks.size(); ++id) {
    const timeline::Track& track = *event.tracks[id];
    if (track.next == 0) continue;
    const auto name = timeline::ObjectName::of(id, track.next - 1, track.at(track.next - 1).object);
    cache.prefetch(ObjectRef::find(state, Broadcast::kChannel, Broadcast::kEvent, name).value());
  }
}

Tree::Tree(std::uint64_t seed, int shield_count, int edge_count, timeline::TrackId tracks, bool cells,
           int regions)
    : world(seed), broadcast(tracks) {
  for (int i = 0; i < 3; ++i) {
    fleet.origins.push_back(origins.emplace_back(world, fmt::format("origin-{}", i), broadcast).member());
  }
  for (int i = 0; i < shield_count; ++i) fleet.shields.push_back(member(fmt::format("shield-{}", i)));
  for (int i = 0; i < edge_count; ++i) fleet.edges.push_back(member(fmt::format("edge-{}", i)));
  for (Member& edge : fleet.edges) {
    if (cells) edge.peer = edge.address;
  }
  if (regions > 1) deal_to_regions(regions);
  for (const Member& shield : fleet.shields) start(shields.emplace_back(add_host(shield, Role::kShield)));
  for (const Member& edge : fleet.edges) edges.emplace_back(add_host(edge, Role::kEdge), fleet);
  for (const auto& [from, here] : region_of) {
    for (const auto& [to, there] : region_of) {
      if (here != there) world.link(*world.find_host(from), *world.find_host(to)).delay = 35ms;
    }
  }
  world.run_for(300ms);
}

void Tree::deal_to_regions(int regions) {
  for (std::vector<Member>* tier : {&fleet.origins, &fleet.shields, &fleet.edges}) {
    for (int nth = 0; Member & node : *tier)
      region_of[node.name] = node.region = fmt::format("region-{}", nth++ % regions);
  }
}

Tree::~Tree() = default;

void Tree::restart(ShieldNode& node) {
  node.host.kill();
  node.shield.reset();
  node.host.start();
  start(node);
}

void Tree::restart(EdgeNode& node) {
  sim::Host& host = node.host;
  host.kill();
  std::destroy_at(&node);
  host.start();
  std::construct_at(&node, host, fleet);
}

Tree::ShieldNode& Tree::ranked(const ObjectRef& ref, std::size_t rank) {
  const std::string name = Ranking(fleet.shields).order(ref.digest().prefix())[rank]->name;
  return *std::ranges::find(shields, name, [](const ShieldNode& node) { return node.host.name(); });
}

Tree::EdgeNode& Tree::ranked_edge(std::size_t rank) {
  return *std::ranges::find(edges, rank, [](const EdgeNode& edge) { return edge.follower.cell().rank; });
}

std::optional<Duration> Tree::serve_everywhere(const std::vector<ObjectRef>& all, Duration delay,
                                               const EdgeNode* except) {
  world.run_for(delay);
  const Duration start = world.elapsed();
  const auto missing =
      std::make_shared<std::size_t>(all.size() * (edges.size() - (except != nullptr ? 1 : 0)));
  for (EdgeNode& edge : edges) {
    if (&edge == except) continue;
    for (const ObjectRef& ref : all) {
      edge.cache.get(ref, [missing](const Result<VerifiedBody>& body, Lookup) { *missing -= body ? 1 : 0; });
    }
  }
  if (!world.run_until([&] { return *missing == 0; }, 10s)) return std::nullopt;
  return world.elapsed() - start;
}

int Tree::origin_fetches(const ObjectRef& ref) {
  int total = 0;
  for (Parent& origin : origins) total += origin.fetches[ref.digest()];
  return total;
}

sim::Host& Tree::add_host(const Member& member, Role role) {
  sim::Host& host = world.add_host(member.name);
  host.identity = {member.name, role, member.site};
  return host;
}

void Tree::start(ShieldNode& node) {
  node.shield.emplace(node.host, node.host, node.metrics.emplace(), fleet, node.host.name(),
                      shield::Settings{});
  node.host.serve(80, *node.shield);
}

}  // namespace tidewave::cache
