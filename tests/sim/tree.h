// A small cluster of the production origins, shields and edges, each on a simulated host.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/metrics.h"
#include "base/node.h"
#include "edge/settings.h"
#include "origin/settings.h"
#include "sim/world/world.h"
#include "timeline/page.h"
#include "timeline/state.h"

namespace tidewave::sim {

inline constexpr std::size_t kOrigins = 3;
inline constexpr std::uint16_t kViewerPort = 80;
inline constexpr std::uint16_t kIngestPort = 81;
inline constexpr std::uint16_t kPeerPort = 82;
inline constexpr std::string_view kChannel = "match";
inline constexpr std::string_view kIngestToken = "ingest";

std::string origin_name(std::size_t index);
// In Health, the name of an origin's disk: disturbed while it may have lost what was synced.
std::string disk_name(std::size_t index);

// With a capacity, edges have public names and redirect to each other.
struct Pool {
  std::size_t sites = 1;
  std::size_t routers = 0;
  std::size_t max_viewers = 0;
};

class Tree {
 public:
  Tree(World& world, std::size_t shields, std::size_t edges, bool cells, Pool pool = {});

  World& world() const { return world_; }
  Host& host(const std::string& node) const { return *world_.find_host(node); }
  const std::vector<std::string>& origins() const { return origins_; }
  const std::vector<std::string>& shields() const { return shields_; }
  const std::vector<std::string>& edges() const { return edges_; }
  const std::vector<std::string>& routers() const { return routers_; }
  std::vector<std::string> nodes() const;

  void start(const std::string& node);
  void kill(const std::string& node);
  void cut_power(const std::string& node);
  void set_max_viewers(const std::string& edge, std::size_t max_viewers);
  // The error says what the node is waiting for.
  Result<> ready(const std::string& node) const;
  Node& node(const std::string& name) const { return *processes_.at(name).node; }
  // Of the running origin that is furthest.
  timeline::State newest_state() const;
  // Whether any running origin knows of a ceiling.
  bool has_ceiling() const;
  // The objects in the timeline of any running origin, and in its pages.
  std::set<Digest> listed_objects();
  std::size_t pages_seen() const { return pages_.size(); }
  double metric(const std::string& node, std::string_view name) {
    return processes_.at(node).metrics.total(name);
  }
  // Where each running origin's committed log ends, and its checksum there.
  std::multimap<timeline::Position, Digest> log_ends() const;
  std::size_t shield_starts() const { return shield_starts_; }

  // Edges that spoil the segments which they send to their neighbours.
  std::set<std::string> corrupting;
  // Origins seal each segment as soon as they can, and caches have disks.
  bool archives_eagerly = false;
  // For the nodes that start from now on.
  std::function<void(origin::Settings&)> edit_origin = [](origin::Settings&) {};
  std::function<void(edge::Settings&)> edit_edge = [](edge::Settings&) {};

 private:
  struct Process {
    metrics::Registry metrics;
    std::unique_ptr<Transport> second_transport;
    std::unique_ptr<Node> node;
    std::unique_ptr<http::Handler> peer_port;
  };

  void list_page(const timeline::PageRef& ref, std::set<Digest>& listed);
  void start_origin(Host& host, Process& process) const;
  void start_shield(Host& host, Process& process);
  void start_edge(Host& host, Process& process) const;
  void start_router(Host& host, Process& process) const;
  edge::Configuration configuration_of(const Host& host) const;

  World& world_;
  Pool pool_;
  Fleet fleet_;
  std::vector<std::string> origins_;
  std::vector<std::string> shields_;
  std::vector<std::string> edges_;
  std::vector<std::string> routers_;
  std::map<std::string, Process> processes_;
  std::map<Digest, timeline::Page> pages_;
  std::size_t shield_starts_ = 0;
};

}  // namespace tidewave::sim
