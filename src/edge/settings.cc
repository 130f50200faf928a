#include "edge/settings.h"

#include <boost/url/parse.hpp>

namespace tidewave::edge {

Result<> Settings::check() const {
  return check_base_url("backup_url", backup_url);
}

Result<> check_base_url(std::string_view setting, std::string_view text) {
  if (text.empty()) return {};
  const auto url = boost::urls::parse_absolute_uri(text);
  const bool is_web = url && (url->scheme_id() == boost::urls::scheme::http ||
                              url->scheme_id() == boost::urls::scheme::https);
  if (is_web && !url->encoded_host().empty() && !url->has_userinfo() && !url->has_query()) return {};
  return fail("{} must be an http or https URL with no password or query, like \"https://b.example.net\"",
              setting);
}

}  // namespace tidewave::edge
