// Stands before the handler of a port for other nodes: refuses a request that no listed node made, and tells
// the handler who made the others.
#pragma once

#include <map>

#include "base/fleet.h"
#include "base/http.h"

namespace tidewave::node {

class CallerCheck final : public http::Handler {
 public:
  CallerCheck(http::Handler& handler, std::map<Role, TokenCheck> role_tokens)
      : handler_(handler), role_tokens_(std::move(role_tokens)) {}

  std::optional<http::Response> screen(const http::Request& head) override {
    return handler_.screen(identified(head));
  }
  void handle(const http::Request& request, http::Responder responder) override {
    handler_.handle(identified(request), std::move(responder));
  }

 private:
  http::Request identified(http::Request request) {
    for (const auto& [role, token] : role_tokens_) {
      if (token.accepts(request)) request.caller = &(caller_ = {.role = role});
    }
    return request;
  }

  http::Handler& handler_;
  std::map<Role, TokenCheck> role_tokens_;
  Caller caller_;
};

}  // namespace tidewave::node
