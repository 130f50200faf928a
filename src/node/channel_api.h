// /channels on an origin's ports for packagers: a backend reads and changes channels' settings.
// config/assets/openapi.json describes it.
//
// Requests are answered in rounds. A round first catches up with the other origins, so that no answer is
// stale, and then commits its changes together, as every entry of the timeline goes to every edge.
// Belongs to one loop.
#pragma once

#include <set>

#include "config/cluster.h"
#include "origin/origin.h"

namespace tidewave::node {

class ChannelApi final : public http::Handler {
 public:
  // `cluster` may change. It and `origin`, which gets all other requests, must outlive this.
  // `awaits_settings` is as in the origin's ports.
  ChannelApi(
      Scheduler& loop, const config::Cluster& cluster, origin::Origin& origin,
      std::function<bool()> awaits_settings = [] { return false; })
      : loop_(loop),
        cluster_(cluster),
        origin_(origin),
        others_(origin.ingest_handler()),
        awaits_settings_(std::move(awaits_settings)) {}

  // With none, every request is refused.
  void set_key(std::optional<TokenCheck> key) { key_ = std::move(key); }

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  void on_closed(http::ConnectionState& state) override { others_.on_closed(state); }

 private:
  struct Waiting {
    http::Method method;
    std::string channel;  // Empty for the list.
    Bytes body;
    std::string if_match;
    std::string key;
    http::Responder responder;
  };

  bool may_lack_keys(const http::Request& head) const;
  void schedule_round();
  void begin_round();
  void serve(const Waiting& request);
  // What the request would store, or its refusal.
  tl::expected<config::Values, http::Response> wanted_by(const Waiting& request) const;
  void store(const Waiting& request, const config::Values& values);
  std::uint64_t version_of(const std::string& channel) const;
  std::string tag_of(const std::string& channel) const;
  http::Response describe(const std::string& channel) const;

  Scheduler& loop_;
  const config::Cluster& cluster_;
  origin::Origin& origin_;
  http::Handler& others_;
  std::function<bool()> awaits_settings_;
  std::optional<TokenCheck> key_;
  std::vector<Waiting> waiting_;    // In the order of their arrival.
  std::set<std::string> changing_;  // The channels whose change is being committed.
  Handle round_;                    // Set until the round has caught up.
};

}  // namespace tidewave::node
