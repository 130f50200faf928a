#include "edge/serve/web_origins.h"

#include <algorithm>
#include <boost/url/parse.hpp>

#include "base/text.h"
#include "edge/serve/replies.h"

namespace tidewave::edge {
namespace {

// With credentials, "*" is no wildcard in any of the headers.
constexpr std::string_view kExposed =
    "Accept-Ranges, Cache-Status, CMSD-Dynamic, Content-Range, Date, ETag, Repr-Digest, Retry-After, "
    "Content-Encoding, Tidewave-Backups, Tidewave-Queue";

// As a browser writes it: no path, and no port that is the scheme's own.
bool is_origin(std::string_view text) {
  const auto url = boost::urls::parse_absolute_uri(text);
  return url && !url->encoded_host().empty() && !url->has_userinfo() && url->encoded_path().empty() &&
         !url->has_query() && text.find('*') == std::string_view::npos &&
         !(url->scheme() == "https" && url->port() == "443") &&
         !(url->scheme() == "http" && url->port() == "80");
}

}  // namespace

Result<> check_web_origins(std::string_view list) {
  for (std::string_view origin; !(origin = take_list_item(list)).empty();) {
    if (origin == "null")
      return fail(R"(web_origins: any site can take the origin "null", and redirects work without it)");
    if (!is_origin(origin)) {
      return fail(
          R"(web_origins: "{}" must be like "https://www.example.net", with no path, "*" or default port)",
          origin);
    }
  }
  return {};
}

std::string cors_headers_for(const http::Request& request, std::string_view list) {
  if (list.empty()) return {};
  const std::string_view origin = request.header("Origin");
  const bool is_preflight = request.method == http::Method::kOptions;
  for (std::string_view listed; !(listed = take_list_item(list)).empty();) {
    if (!equal_ignoring_case(listed, origin)) continue;
    const std::string_view asked = request.header("Access-Control-Request-Headers");
    return fmt::format(
        "Access-Control-Allow-Origin: {}\r\nAccess-Control-Allow-Credentials: true\r\n"
        "Access-Control-{}-Headers: {}\r\nVary: Origin\r\n",
        origin, is_preflight ? "Allow" : "Expose", is_preflight ? asked : kExposed);
  }
  return fmt::format("{}{}Vary: Origin\r\n", kCorsHeaders, is_preflight ? kAnyHeader : "");
}

void replace_cors_headers(http::Response& response, std::string_view lines) {
  std::string headers(response.headers.view());
  for (const std::string_view usual : {kCorsHeaders, kAnyHeader}) {
    if (const std::size_t at = headers.find(usual); at != std::string::npos) headers.erase(at, usual.size());
  }
  response.headers = Bytes(with_one_vary(headers.append(lines)));
}

}  // namespace tidewave::edge
