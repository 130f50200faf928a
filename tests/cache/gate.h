// Stands in front of a node's port, and loses the requests that it is told to.
#pragma once

#include <functional>

#include "sim/world/host.h"

namespace tidewave::cache {

class Gate final : public http::Handler {
 public:
  // A lost request reaches the node, but its reply never comes.
  Gate(sim::Host& host, http::Handler& node, std::function<bool(const http::Request&)> is_lost)
      : node_(node), is_lost_(std::move(is_lost)) {
    host.serve(80, *this);
  }

  void handle(const http::Request& request, http::Responder responder) override {
    node_.handle(request, is_lost_(request) ? http::Responder(sink_, 0) : std::move(responder));
  }

 private:
  struct Sink final : http::ReplySink {
    void reply(std::uint64_t /*ticket*/, http::Response /*response*/) override {}
    bool wants(std::uint64_t /*ticket*/) const override { return true; }
  };

  http::Handler& node_;
  std::function<bool(const http::Request&)> is_lost_;
  std::shared_ptr<Sink> sink_ = std::make_shared<Sink>();
};

}  // namespace tidewave::cache
