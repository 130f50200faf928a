#include "base/fleet.h"

#include <fmt/core.h>

#include "base/text.h"

namespace tidewave {

bool TokenCheck::accepts(const http::Request& request) const {
  const std::string_view token = bearer_token(request);
  return !token.empty() && accepts(token);
}

std::string_view bearer_token(const http::Request& request) {
  std::string_view token = request.header("Authorization");
  return equal_ignoring_case(take_until(token, ' '), "Bearer") ? trim(token) : "";
}

std::string bearer_header(std::string_view token) {
  return fmt::format("Authorization: Bearer {}\r\n", token);
}

}  // namespace tidewave
