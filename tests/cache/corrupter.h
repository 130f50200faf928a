// Stands in front of a cache's port, and while told to, spoils the first byte of each fill's body.
#pragma once

#include <functional>
#include <memory>

#include "cache/store/object_ref.h"

namespace tidewave::cache {

class Corrupter final : public http::Handler {
 public:
  Corrupter(http::Handler& cache, std::function<bool()> active) : cache_(cache), active_(std::move(active)) {}

  void handle(const http::Request& request, http::Responder responder) override {
    if (active_() && ShieldFill::parse(request)) responder = {std::make_shared<Sink>(responder), 0};
    cache_.handle(request, std::move(responder));
  }

 private:
  struct Sink final : http::ReplySink {
    explicit Sink(http::Responder asker) : asker(std::move(asker)) {}

    void reply(std::uint64_t /*ticket*/, http::Response response) override {
      std::string body(response.body.view());
      if (!body.empty()) body[0] = static_cast<char>(~body[0]);
      response.body = Bytes(std::move(body));
      asker.send(std::move(response));
    }
    bool wants(std::uint64_t /*ticket*/) const override { return !asker.client_gone(); }

    http::Responder asker;
  };

  http::Handler& cache_;
  std::function<bool()> active_;
};

}  // namespace tidewave::cache
