// Stands in for an origin or a shield: serves a Broadcast from a simulated host, with faults to order.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cache/broadcast.h"
#include "sim/world/world.h"

namespace tidewave::cache {

class Parent : public http::Handler {
 public:
  static constexpr std::string_view kCluster = "cluster";

  Parent(sim::World& world, const std::string& name, Broadcast& broadcast)
      : host(world.add_host(name)), broadcast(&broadcast) {
    host.serve(80, *this);
  }

  Member member() const { return {host.name(), {host.name(), 80}}; }

  void handle(const http::Request& request, http::Responder responder) override {
    if (request.path() == kRefreshPath) return responder.send(refresh(request));
    if (request.path() == kSnapshotPath) {
      ++snapshots;
      if (snapshot_time == 0s) return broadcast->feed.send_snapshot(host, request, responder);
      const Bytes body(broadcast->state().snapshot());
      return host.world().schedule(snapshot_time, host.in_process([=] { responder.send({.body = body}); }));
    }
    const Digest digest = OriginFill::parse(request).value().digest;
    ++fetches[digest];
    http::Response response{status, {}, broadcast->bodies.at(digest)};
    if (corrupt) response.body = Bytes(std::string(response.body.size(), '?'));
    host.world().schedule(read_time, host.in_process([responder, response] { responder.send(response); }));
  }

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
  http::Response refresh(const http::Request& request) {
    const auto query = read_query(request, cluster_id);
    if (!query) return http::text_response(400, query.error().message);
    queries.push_back(*query);
    return to_response(
        {broadcast->feed.since(*query), accepted.value_or(broadcast->state().position()), age});
  }
};

}  // namespace tidewave::cache
