// The shield's and the origin's part in a join. Each wraps the handler for other nodes, and passes on all
// other requests. They belong to one loop, and what they are given must outlive them. `cluster` may change.
#pragma once

#include <list>

#include "node/join/request.h"
#include "origin/origin.h"
#include "shield/shield.h"

namespace tidewave::node {

class ShieldJoins final : public http::Handler {
 public:
  ShieldJoins(Scheduler& loop, Transport& transport, const config::Cluster& cluster,
              const shield::Shield& shield, http::Handler& others)
      : loop_(loop), transport_(transport), cluster_(cluster), shield_(shield), others_(others) {}

  // The text of the cluster.toml in force.
  void set_file(std::string text) { file_ = Bytes(std::move(text)); }

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  struct Forwarded {
    SignedJoin join;
    http::Responder responder;
    std::size_t origin = 0;  // The one that is being asked.
    std::size_t attempts = 0;
    Handle call;
  };

  void ask_origin(std::list<Forwarded>::iterator forwarded);
  http::Response welcome(Welcome welcome, const SignedJoin& join) const;

  Scheduler& loop_;
  Transport& transport_;
  const config::Cluster& cluster_;
  const shield::Shield& shield_;
  http::Handler& others_;
  Bytes file_;
  std::list<Forwarded> forwarded_;
  std::size_t working_origin_ = 0;  // The last that answered.
};

class OriginJoins final : public http::Handler {
 public:
  OriginJoins(Scheduler& loop, const config::Cluster& cluster, origin::Origin& origin)
      : loop_(loop), cluster_(cluster), origin_(origin) {}

  std::optional<http::Response> screen(const http::Request& head) override {
    return origin_.peer_handler().screen(head);
  }
  void handle(const http::Request& request, http::Responder responder) override;

 private:
  Scheduler& loop_;
  const config::Cluster& cluster_;
  origin::Origin& origin_;
};

}  // namespace tidewave::node
