#include "edge/auth/access_token.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/fleet.h"
#include "overload/admission/waiting_list.h"

namespace tidewave::edge {
namespace {

using nlohmann::json;

constexpr std::size_t kLongestToken = 4096;
constexpr double kClockLeewaySeconds = 60;  // Backends set "nbf" to their own present.

// RFC 7519, section 4.1.3: a token that names an audience is good for nobody else.
Result<> check_audience(const json& claim, const std::string& ours) {
  if (ours.empty() && claim.is_null()) return {};
  if (ours.empty()) return fail("it has a claim \"aud\", and this channel has no entry_audience");
  // To the library, a single value is a range of one.
  if (claim.is_object() || std::find(claim.begin(), claim.end(), ours) == claim.end())
    return fail("its claim \"aud\" does not name this channel's entry_audience");
  return {};
}

Result<> check_times(const json& expires, const json& begins, std::optional<WallTime> now) {
  if (!expires.is_number()) return fail("it has no claim \"exp\" that is a number");
  if (!now) return {};
  const double seconds = to_seconds(now->time_since_epoch());
  if (expires <= seconds) return fail("it has expired");
  if (begins.is_null()) return {};
  if (!begins.is_number()) return fail("its claim \"nbf\" is not a number");
  if (begins > seconds + kClockLeewaySeconds) return fail("it is not valid yet");
  return {};
}

// Many backends give a number.
Result<std::string> read_name(json& claims, const char* name) {
  const json& claim = claims[name];
  if (claim.is_null()) return "";
  if (claim.is_number()) return claim.dump();
  if (claim.is_string() && claim.get_ref<const std::string&>().size() <= AccessClaims::kLongestSubject)
    return claim.get<std::string>();
  return fail("its claim \"{}\" is not a text of at most {} bytes", name, AccessClaims::kLongestSubject);
}

Result<AccessClaims> read_viewer(json& claims, const ChannelSettings& settings) {
  auto subject = read_name(claims, "sub");
  auto sid = read_name(claims, "sid");
  if (!subject || !sid) return fail(subject ? sid.error() : subject.error());
  constexpr double kFarOff = 8e9;  // In seconds, and within the range of a WallTime.
  const auto seconds = static_cast<std::int64_t>(std::clamp(claims["exp"].get<double>(), 0.0, kFarOff));
  AccessClaims read{.expires = WallTime(std::chrono::seconds(seconds)),
                    .subject = *std::move(subject),
                    .sid = *std::move(sid)};
  // A backend may have used this name for something else, which must not keep its viewers out.
  if (const json& tier = claims["tier"]; tier.is_number())
    read.tier = static_cast<int>(std::clamp<double>(tier.get<double>(), 0, overload::kHighestTier));
  if (const json& ip = claims["ip"]; !ip.is_null() && settings.binds_sessions()) {
    if (ip.is_string()) read.ip = IpAddress::parse(ip.get_ref<const std::string&>());
    if (!read.ip) return fail("its claim \"ip\" is not an IP address");
  }
  return read;
}

}  // namespace

std::string make_access_token(const JwsKey& key, const AccessClaims& claims) {
  json written{{"channel", claims.channel},
               {"exp", std::chrono::ceil<std::chrono::seconds>(claims.expires.time_since_epoch()).count()}};
  if (!claims.audience.empty()) written["aud"] = claims.audience;
  if (!claims.subject.empty()) written["sub"] = claims.subject;
  if (!claims.sid.empty()) written["sid"] = claims.sid;
  if (claims.ip) written["ip"] = claims.ip->text();
  if (claims.tier != 0) written["tier"] = claims.tier;
  return write_jwt(key, written);
}

std::string access_token_of(const http::Request& request) {
  return request.decoded_query("entry").value_or(std::string(bearer_token(request)));
}

const std::vector<JwsKey>& AccessTokens::keys_of(const ChannelSettings& settings) const {
  const auto [found, is_new] = keys_.try_emplace(&settings);
  std::vector<JwsKey>& keys = found->second;
  if (!is_new) return keys;
  keys = JwsKey::read_public(settings.entry_public_keys).value_or(keys);
  if (settings.takes_shared_keys()) {
    for (const std::string& line : configuration_->keys.access) {
      if (Result<JwsKey> key = JwsKey::read_line(line)) keys.push_back(*std::move(key));
    }
  }
  return keys;
}

bool AccessTokens::takes_shared_secret(std::string_view channel) const {
  return std::ranges::any_of(keys_of(configuration_->channel(channel)), &JwsKey::is_shared);
}

Result<AccessClaims> AccessTokens::check(std::string_view token, std::string_view channel,
                                         std::optional<WallTime> now) const {
  if (token.empty()) return fail("there is none: add ?entry=<JWT> to the URL");
  if (token.size() > kLongestToken) return fail("it is longer than {} bytes", kLongestToken);
  const ChannelSettings& settings = configuration_->channel(channel);
  Result<json> read = read_jwt(keys_of(settings), token);
  WallTime retired_at = WallTime::max();
  if (!now && settings.takes_shared_keys()) {
    for (const auto& [line, at] : configuration_->keys.retired_access) {
      if (read) break;
      read = JwsKey::read_line(line).and_then([&](const JwsKey& key) { return read_jwt({&key, 1}, token); });
      retired_at = at;
    }
  }
  if (!read) return fail(read.error());
  json& claims = *read;  // An absent claim reads as null.
  if (claims["channel"] != channel) return fail("its claim \"channel\" does not name this channel");
  return check_audience(claims["aud"], settings.entry_audience)
      .and_then([&] { return check_times(claims["exp"], claims["nbf"], now); })
      .and_then([&] { return read_viewer(claims, settings); })
      .map([&](AccessClaims viewer) {
        viewer.expires = std::min(viewer.expires, retired_at);
        viewer.is_proof = is_signed_with_private_key(token);
        return viewer;
      });
}

}  // namespace tidewave::edge
