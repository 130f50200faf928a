#include "base/fleet.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.h"

namespace tidewave {

TokenCheck TokenCheck::of(const std::vector<std::string>& tokens) {
  TokenCheck check{Digest::of(tokens.at(0))};
  for (std::size_t i = 1; i < tokens.size(); ++i) check.others.push_back(Digest::of(tokens[i]));
  return check;
}

std::optional<TokenCheck> TokenCheck::from_hex(std::string_view text) {
  std::vector<Digest> all;
  do {
    const auto digest = Digest::from_hex(take_until(text, ' '));
    if (!digest) return std::nullopt;
    all.push_back(*digest);
    text = trim(text);
  } while (!text.empty());
  return TokenCheck{all.front(), {all.begin() + 1, all.end()}};
}

std::string TokenCheck::hex() const {
  std::string text = digest.hex();
  for (const Digest& other : others) text += " " + other.hex();
  return text;
}

bool TokenCheck::accepts(std::string_view token) const {
  const Digest presented = Digest::of(token);
  return presented == digest || std::ranges::count(others, presented) > 0;
}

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
