#include "edge/settings.h"

#include <boost/url/parse.hpp>

namespace tidewave::edge {

Result<> Settings::check() const {
  if (backup_url.empty()) return {};
  const auto url = boost::urls::parse_absolute_uri(backup_url);
  const bool is_web = url && (url->scheme_id() == boost::urls::scheme::http ||
                              url->scheme_id() == boost::urls::scheme::https);
  if (is_web && !url->encoded_host().empty() && !url->has_userinfo() && !url->has_query()) return {};
  return fail(
      "backup_url must be an http or https URL with no password or query, like \"https://b.example.net\"");
}

}  // namespace tidewave::edge
