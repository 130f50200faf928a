#include "cache/parent.h"

namespace tidewave::cache {

Parent::Parent(sim::World& world, const std::string& name, Broadcast& broadcast)
    : host(world.add_host(name)), broadcast(&broadcast) {
  host.serve(80, *this);
}

void Parent::handle(const http::Request& request, http::Responder responder) {
  if (request.path() == kRefreshPath) return answer_refresh(request, responder);
  if (request.path() == kSnapshotPath) {
    ++snapshots;
    if (snapshot_time == 0s) return broadcast->feed.send_snapshot(host, responder);
    const Bytes body(broadcast->state().snapshot());
    return host.world().schedule(snapshot_time, host.in_process([=] { responder.send({.body = body}); }));
  }
  const Digest digest = OriginFill::parse(request).value().digest;
  ++fetches[digest];
  http::Response response{status, {}, broadcast->bodies.at(digest)};
  if (corrupt) response.body = Bytes(std::string(response.body.size(), '?'));
  host.world().schedule(read_time, host.in_process([responder, response] { responder.send(response); }));
}

void Parent::answer_refresh(const http::Request& request, const http::Responder& responder) {
  const auto query = read_query(request, cluster_id);
  if (!query) return responder.send(http::text_response(400, query.error().message));
  queries.push_back(*query);
  if (std::exchange(served_, broadcast) != broadcast) {
    server_ = std::make_shared<FeedServer>(host, broadcast->feed, [this]() -> std::optional<FreshnessMark> {
      if (served_ != broadcast) return std::nullopt;
      return FreshnessMark{host.now() - age, accepted.value_or(broadcast->state().position())};
    });
    broadcast->servers.push_back(server_);
  }
  server_->serve(*query, {}, responder);
}

}  // namespace tidewave::cache
