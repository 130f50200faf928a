// Keeps web pages from reading a loopback port by pointing a name of their own at it (DNS rebinding).
#pragma once

#include <string>

#include "base/http.h"
#include "base/text.h"

namespace tidewave::net {

// On a loopback address, passes on only requests whose Host is an IP address, localhost or `own_name`.
class LocalNames final : public http::Handler {
 public:
  LocalNames(http::Handler& next, std::string_view listen, std::string own_name = "")
      : next_(next), on_loopback_(is_loopback(listen)), own_name_(std::move(own_name)) {}

  void handle(const http::Request& request, http::Responder responder) override {
    if (!on_loopback_ || is_local(request.header("Host"))) return next_.handle(request, std::move(responder));
    responder.send(http::text_response(421, "call this port by its IP address, or as localhost"));
  }

 private:
  static bool is_loopback(std::string_view listen) { return listen.starts_with("127.") || listen == "::1"; }

  bool is_local(std::string_view host) const {
    const char end = take_prefix(host, "[") ? ']' : ':';
    const std::string_view name = take_until(host, end);
    return name.empty() || IpAddress::parse(name) || equal_ignoring_case(name, "localhost") ||
           equal_ignoring_case(name, own_name_);
  }

  http::Handler& next_;
  bool on_loopback_;
  std::string own_name_;
};

}  // namespace tidewave::net
