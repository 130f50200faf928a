// CORS for pages that send cookies or other credentials. A browser shows them no reply that says "*".
#pragma once

#include <string>
#include <string_view>

#include "base/http.h"
#include "base/result.h"

namespace tidewave::edge {

// `list` has origins like "https://www.example.net", separated by commas or white space.
Result<> check_web_origins(std::string_view list);

// The header lines that take the place of kCorsHeaders in the reply to `request`. Empty if `list` is.
std::string cors_headers_for(const http::Request& request, std::string_view list);
void replace_cors_headers(http::Response& response, std::string_view lines);

}  // namespace tidewave::edge
