#include "sim/tree.h"

#include <algorithm>

#include "cache/corrupter.h"
#include "edge/edge.h"
#include "origin/origin.h"
#include "router/router.h"
#include "shield/shield.h"

namespace tidewave::sim {
namespace {

constexpr std::string_view kSite = "site";

std::string role_of(const std::string& node) {
  return node.substr(0, node.find('-'));
}

// Calls from a host that do not say who made them.
class Anonymous : public Transport {
 public:
  explicit Anonymous(Host& host) : host_(host) {}

  Handle send(const Address& to, Call call, Done done) override {
    const auto identity = host_.identity;
    host_.identity.reset();
    Handle handle = host_.send(to, std::move(call), std::move(done));
    host_.identity = identity;
    return handle;
  }

 private:
  Host& host_;
};

}  // namespace

std::string origin_name(std::size_t index) {
  return fmt::format("origin-{}", index);
}

std::string disk_name(std::size_t index) {
  return fmt::format("disk-{}", index);
}

Tree::Tree(World& world, std::size_t shields, std::size_t edges, bool cells, Pool pool)
    : world_(world), pool_(pool) {
  fleet_.cluster_id = "simulated";
  const auto add = [&](std::string_view role, std::size_t count, std::uint16_t port,
                       std::vector<std::string>& names, std::vector<Member>& members, Role listed_as) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::string& name = names.emplace_back(fmt::format("{}-{}", role, index));
      const std::size_t nth = listed_as == Role::kEdge ? index * pool.sites / count : 0;
      const std::string site = nth == 0 ? std::string(kSite) : fmt::format("{}-{}", kSite, nth);
      members.push_back({name, {name, port}, site});
      world.add_host(name).identity = {name, listed_as, site};
      host(name).kill();
    }
  };
  add("origin", kOrigins, kPeerPort, origins_, fleet_.origins, Role::kOrigin);
  add("shield", shields, kPeerPort, shields_, fleet_.shields, Role::kShield);
  add("edge", edges, kViewerPort, edges_, fleet_.edges, Role::kEdge);
  std::vector<Member> unlisted;
  add("router", pool.routers, kViewerPort, routers_, unlisted, Role::kRouter);
  for (Member& edge : fleet_.edges) {
    if (cells) edge.peer = Address{edge.name, kPeerPort};
  }
}

std::vector<std::string> Tree::nodes() const {
  std::vector<std::string> all;
  for (const auto* tier : {&origins_, &shields_, &edges_, &routers_})
    all.insert(all.end(), tier->begin(), tier->end());
  return all;
}

void Tree::start(const std::string& node) {
  Host& machine = host(node);
  if (machine.running()) return;
  machine.start();
  Process& process = processes_[node];
  const std::string role = role_of(node);
  if (role == "origin") start_origin(machine, process);
  if (role == "shield") start_shield(machine, process);
  if (role == "edge") start_edge(machine, process);
  if (role == "router") start_router(machine, process);
}

void Tree::kill(const std::string& node) {
  host(node).kill();
  processes_.erase(node);
}

void Tree::cut_power(const std::string& node) {
  host(node).cut_power();
  processes_.erase(node);
}

Result<> Tree::ready(const std::string& node) const {
  const auto process = processes_.find(node);
  return process == processes_.end() ? fail("it is not running") : process->second.node->ready();
}

timeline::State Tree::newest_state() const {
  const timeline::State* newest = nullptr;
  for (const auto& [name, process] : processes_) {
    const auto* origin = dynamic_cast<const origin::Origin*>(process.node.get());
    if (origin != nullptr && (newest == nullptr || origin->state().position() > newest->position()))
      newest = &origin->state();
  }
  return newest == nullptr ? timeline::State() : *newest;
}

bool Tree::has_ceiling() const {
  return std::ranges::any_of(processes_, [](const auto& named) {
    const auto* origin = dynamic_cast<const origin::Origin*>(named.second.node.get());
    return origin != nullptr && !origin->state().ceilings().empty();
  });
}

std::set<Digest> Tree::listed_objects() {
  std::set<Digest> listed;
  for (const auto& [name, process] : processes_) {
    const auto* origin = dynamic_cast<const origin::Origin*>(process.node.get());
    if (origin == nullptr) continue;
    origin->state().for_each_object([&](const timeline::Object& object) { listed.insert(object.digest); });
    for (const auto& [channel_name, channel] : origin->state().channels()) {
      for (const auto& event : channel->events) {
        for (const timeline::PageRef& page : event->pages()) list_page(page, listed);
      }
    }
  }
  return listed;
}

std::multimap<timeline::Position, Digest> Tree::log_ends() const {
  std::multimap<timeline::Position, Digest> ends;
  for (const auto& [name, process] : processes_) {
    if (const auto* origin = dynamic_cast<const origin::Origin*>(process.node.get()))
      ends.emplace(origin->state().position(), origin->state().chain());
  }
  return ends;
}

void Tree::list_page(const timeline::PageRef& ref, std::set<Digest>& listed) {
  const Digest& digest = ref.object.digest;
  for (std::size_t origin = 0; origin < kOrigins && !pages_.contains(digest); ++origin) {
    const std::string bytes = host(origin_name(origin)).disk().synced_image()["objects/" + digest.hex()];
    if (Digest::of(bytes) == digest) pages_[digest] = timeline::decode_page(bytes, ref).value();
  }
  if (!pages_.contains(digest)) return;
  pages_[digest].for_each_object([&](const timeline::Object& object) { listed.insert(object.digest); });
  for (const timeline::PageRef& child : pages_[digest].pages) list_page(child, listed);
}

void Tree::start_origin(Host& host, Process& process) const {
  origin::Settings settings;
  settings.ingest.token.digest = Digest::of(kIngestToken);
  if (archives_eagerly) settings.sealing = {.margin = 0s, .slots = 1, .pages = 1};
  edit_origin(settings);
  // Often too little for an origin that was away, which then copies a snapshot.
  if (world_.chance(0.5)) settings.log_history.bytes = 1024;
  const auto index = std::ranges::find(origins_, host.name()) - origins_.begin();
  auto origin = origin::Origin::start({host, host, host.disk(), process.metrics}, fleet_, index, settings);
  host.serve(kIngestPort, origin->ingest_handler());
  host.serve(kPeerPort, origin->peer_handler());
  process.node = std::move(origin);
}

void Tree::start_shield(Host& host, Process& process) {
  ++shield_starts_;
  auto shield =
      std::make_unique<shield::Shield>(host, host, process.metrics, fleet_, host.name(), shield::Settings{});
  if (archives_eagerly) shield->use_disk(host.disk(), 1 << 20);
  host.serve(kPeerPort, *shield);
  process.node = std::move(shield);
}

edge::Configuration Tree::configuration_of(const Host& host) const {
  edge::Configuration configuration{.name = host.name(),
                                    .keys = {.session = {"session key"}},
                                    .host = host.name(),
                                    .port = kViewerPort,
                                    .routers = pool_.routers};
  configuration.settings.max_viewers = static_cast<std::int64_t>(pool_.max_viewers);
  edit_edge(configuration.settings);
  overload::Directory directory;
  for (const Member& edge : fleet_.edges) {
    if (edge.name == host.name()) configuration.site = edge.site;
    if (pool_.max_viewers != 0) directory[edge.site].edges.push_back({edge.name, "http://" + edge.name});
  }
  configuration.directory = std::make_shared<const overload::Directory>(std::move(directory));
  return configuration;
}

void Tree::set_max_viewers(const std::string& edge, std::size_t max_viewers) {
  edge::Configuration configuration = configuration_of(host(edge));
  configuration.settings.max_viewers = static_cast<std::int64_t>(max_viewers);
  static_cast<edge::Edge&>(*processes_.at(edge).node).reconfigure(fleet_, std::move(configuration));
}

void Tree::start_router(Host& host, Process& process) const {
  auto router =
      std::make_unique<router::Router>(std::vector<Scheduler*>{&host}, host, edge::PublicNetwork{host, host},
                                       fleet_, configuration_of(host), process.metrics);
  host.serve(kViewerPort, router->worker(0));
  process.node = std::move(router);
}

void Tree::start_edge(Host& host, Process& process) const {
  process.second_transport = std::make_unique<Anonymous>(host);
  edge::Ports ports{{&host}, host, {*process.second_transport, *process.second_transport}};
  if (archives_eagerly || !configuration_of(host).settings.disk.cache_dir.empty())
    ports.cache_disk = &host.disk();
  ports.set_ports_closed = [&host, &process](edge::CloseReason close_reason) {
    if (close_reason != edge::CloseReason::kNone) return host.close(kViewerPort);
    host.serve(kViewerPort, static_cast<edge::Edge&>(*process.node).worker(0));
  };
  auto edge = edge::Edge::start(std::move(ports), fleet_, configuration_of(host), process.metrics);
  host.serve(kViewerPort, edge->worker(0));
  process.peer_port = std::make_unique<cache::Corrupter>(
      edge->peer_handler(), [this, &host] { return corrupting.contains(host.name()); });
  host.serve(kPeerPort, *process.peer_port);
  process.node = std::move(edge);
}

}  // namespace tidewave::sim
