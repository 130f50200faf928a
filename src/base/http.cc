#include "base/http.h"

#include <fmt/core.h>

#include <array>
#include <boost/url/pct_string_view.hpp>

#include "base/text.h"

namespace tidewave::http {

std::string_view to_string(Method method) {
  static constexpr std::array kNames = {"GET",     "HEAD",  "PUT",      "POST",  "DELETE",
                                        "OPTIONS", "MKCOL", "PROPFIND", "PATCH", "OTHER"};
  return kNames.at(static_cast<std::size_t>(method));
}

std::string_view Request::header(std::string_view name) const {
  for (const Header& field : headers) {
    if (equal_ignoring_case(field.name, name)) return field.value;
  }
  return {};
}

std::optional<std::string_view> Request::query(std::string_view name) const {
  std::string_view rest = target;
  take_until(rest, '?');
  while (!rest.empty()) {
    std::string_view value = take_until(rest, '&');
    if (take_until(value, '=') == name) return value;
  }
  return std::nullopt;
}

std::optional<std::string> Request::decoded_query(std::string_view name) const {
  const std::optional<std::string_view> value = query(name);
  if (!value) return std::nullopt;
  const auto encoded = boost::urls::make_pct_string_view(*value);
  return encoded ? encoded->decode() : std::string();
}

std::string_view Response::header(std::string_view name) const {
  std::string_view rest = headers.view();
  while (!rest.empty()) {
    std::string_view value = take_until(rest, '\n');
    if (equal_ignoring_case(take_until(value, ':'), name)) return trim(value);
  }
  return {};
}

Response text_response(int status, std::string_view message, std::string_view headers) {
  return {status, Bytes(fmt::format("Content-Type: text/plain; charset=utf-8\r\n{}", headers)),
          Bytes(fmt::format("{}\n", message))};
}

Result<Bytes> body_of(const Result<Response>& response) {
  constexpr std::size_t kLongestReason = 200;
  if (!response) return fail(response.error());
  if (response->status == 200) return response->body;
  std::string_view reason = response->body.view().substr(0, kLongestReason);
  return fail("status {}: {}", response->status, take_until(reason, '\n'));
}

}  // namespace tidewave::http
