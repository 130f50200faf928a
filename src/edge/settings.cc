#include "edge/settings.h"

#include <algorithm>
#include <boost/url/parse.hpp>

#include "base/ip.h"
#include "base/text.h"
#include "edge/auth/jws.h"
#include "edge/serve/web_origins.h"
#include "timeline/restrictions.h"

namespace tidewave::edge {

std::optional<double> parse_link_rate(std::string_view text) {
  text = trim(text);
  for (const auto& [unit, bits] : {std::pair("kbit/s", 1e3), {"Mbit/s", 1e6}, {"Gbit/s", 1e9}}) {
    if (!text.ends_with(unit)) continue;
    const double rate = bits * parse_number<double>(trim(text.substr(0, text.rfind(unit)))).value_or(0);
    if (rate >= 1e3 && rate <= 1e13) return rate;
  }
  return std::nullopt;
}

Result<> Settings::check() const {
  if (!link_rate.empty() && !parse_link_rate(link_rate))
    return fail(R"(link_rate must be from 1 kbit/s to 10000 Gbit/s, like "10 Gbit/s" or "500 Mbit/s")");
  if (transport != "kernel" && transport != "direct")
    return fail(R"(transport must be "kernel" or "direct")");
  if (const auto networks = parse_networks(trusted_proxies); !networks)
    return fail("trusted_proxies: {}", networks.error().message);
  if (const auto networks = parse_networks(proxy_protocol_from); !networks)
    return fail("proxy_protocol_from: {}", networks.error().message);
  return check_base_url("backup_url", backup_url);
}

int ChannelSettings::reserve_percent() const {
  const std::string_view text = trim(reserve);
  const int percent =
      text.ends_with('%') ? parse_number<int>(trim(text.substr(0, text.size() - 1))).value_or(0) : 0;
  return percent >= 0 && percent <= 100 ? percent : 0;
}

Result<> ChannelSettings::check() const {
  if (!reserve.empty() && reserve_percent() == 0)
    return fail(R"(reserve must be a whole percentage from "1%" to "100%", or "" for none)");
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

std::vector<overload::Reserve> Configuration::reserves() const {
  std::vector<overload::Reserve> all;
  double sum = 0;
  for (const auto& [channel_name, channel] : channels) {
    if (channel.reserve.empty() || all.size() == overload::kMostReserves) continue;
    sum += all.emplace_back(
                  overload::Reserve{overload::channel_mark(channel_name), channel.reserve_percent() / 100.0})
               .share;
  }
  for (overload::Reserve& reserve : all) reserve.share /= std::max(1.0, sum);
  return all;
}

Configuration Configuration::with(const timeline::StoredSettings& stored) const {
  Configuration merged = *this;
  if (channels_with) merged.channels = channels_with(stored);
  merged.stored_version = stored.version;
  return merged;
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
