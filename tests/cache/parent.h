// Stands in for an origin or a shield: serves a Broadcast from a simulated host, with faults to order.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cache/broadcast.h"
#include "cache/replication/feed_server.h"
#include "sim/world/world.h"

namespace tidewave::cache {

class Parent : public http::Handler {
 public:
  static constexpr std::string_view kCluster = "cluster";

  Parent(sim::World& world, const std::string& name, Broadcast& broadcast);

  Member member() const { return {host.name(), {host.name(), 80}}; }

  void handle(const http::Request& request, http::Responder responder) override;

  sim::Host& host;
  Broadcast* broadcast;
  std::string cluster_id{kCluster};
  std::optional<timeline::Position> accepted;  // What is committed, if none.
  Duration age{};
  Duration read_time{};
  Duration snapshot_time{};
  int status = 200;
  bool corrupt = false;

  std::map<Digest, int> fetches;
  std::vector<Query> queries;
  int snapshots = 0;

 private:
  void answer_refresh(const http::Request& request, const http::Responder& responder);

  std::shared_ptr<FeedServer> server_;
  const Broadcast* served_ = nullptr;
};

}  // namespace tidewave::cache
