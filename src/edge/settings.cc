#include "edge/settings.h"

#include <boost/url/parse.hpp>

#include "base/ip.h"
#include "edge/auth/jws.h"
#include "edge/serve/web_origins.h"
#include "timeline/restrictions.h"

namespace tidewave::edge {

Result<> Settings::check() const {
  if (const auto networks = parse_networks(trusted_proxies); !networks)
    return fail("trusted_proxies: {}", networks.error().message);
  if (const auto networks = parse_networks(proxy_protocol_from); !networks)
    return fail("proxy_protocol_from: {}", networks.error().message);
  return check_base_url("backup_url", backup_url);
}

Result<> ChannelSettings::check() const {
  if (const auto keys = JwsKey::read_public(entry_public_keys); !keys)
    return fail("entry_public_keys: {}", keys.error().message);
  if (!binds_sessions() && bind_session != "none") return fail(R"(bind_session must be "none" or "network")");
  if (const auto valid = timeline::check_countries(countries); !valid)
    return fail("countries: {}", valid.error().message);
  const auto key = TokenCheck::from_hex(revoke_key_sha256);
  // What sha256sum makes of an unset variable, after printf or echo.
  if (!revoke_key_sha256.empty() && (!key || key->accepts("") || key->accepts("\n")))
    return fail("revoke_key_sha256 must be the SHA-256, in hex, of a key that is not empty");
  return check_web_origins(web_origins);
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
