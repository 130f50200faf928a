#include "edge/auth/access_token.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/fleet.h"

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

Result<> check_times(const json& expires, const json& begins, WallTime now) {
  const double seconds = to_seconds(now.time_since_epoch());
  if (!expires.is_number()) return fail("it has no claim \"exp\" that is a number");
  if (expires <= seconds) return fail("it has expired");
  if (begins.is_null()) return {};
  if (!begins.is_number()) return fail("its claim \"nbf\" is not a number");
  if (begins > seconds + kClockLeewaySeconds) return fail("it is not valid yet");
  return {};
}

// Many backends give a number.
Result<std::string> read_subject(const json& claim) {
  if (claim.is_null()) return "";
  if (claim.is_number()) return claim.dump();
  if (claim.is_string() && claim.get_ref<const std::string&>().size() <= AccessClaims::kLongestSubject)
    return claim.get<std::string>();
  return fail("its claim \"sub\" is not a text of at most {} bytes", AccessClaims::kLongestSubject);
}

}  // namespace

std::string make_access_token(const JwsKey& key, const AccessClaims& claims) {
  json written{{"channel", claims.channel},
               {"exp", std::chrono::ceil<std::chrono::seconds>(claims.expires.time_since_epoch()).count()}};
  if (!claims.audience.empty()) written["aud"] = claims.audience;
  if (!claims.subject.empty()) written["sub"] = claims.subject;
  return write_jwt(key, written);
}

std::string_view access_token_of(const http::Request& request) {
  return request.query("entry").value_or(bearer_token(request));
}

const std::vector<JwsKey>& AccessTokens::keys_of(const ChannelSettings& settings) const {
  const auto [found, is_new] = keys_.try_emplace(&settings);
  std::vector<JwsKey>& keys = found->second;
  if (!is_new) return keys;
  keys = JwsKey::read_public(settings.entry_public_keys).value_or(keys);
  if (settings.takes_shared_keys()) {
    for (const std::string& secret : configuration_->keys.access) keys.push_back(JwsKey::shared(secret));
  }
  return keys;
}

Result<AccessClaims> AccessTokens::check(std::string_view token, std::string_view channel,
                                         WallTime now) const {
  if (token.empty()) return fail("there is none: add ?entry=<JWT> to the URL");
  if (token.size() > kLongestToken) return fail("it is longer than {} bytes", kLongestToken);
  const ChannelSettings& settings = configuration_->channel(channel);
  Result<json> read = read_jwt(keys_of(settings), token);
  if (!read) return fail(read.error());
  json& claims = *read;  // An absent claim reads as null.
  if (claims["channel"] != channel) return fail("its claim \"channel\" does not name this channel");
  return check_audience(claims["aud"], settings.entry_audience)
      .and_then([&] { return check_times(claims["exp"], claims["nbf"], now); })
      .and_then([&] { return read_subject(claims["sub"]); })
      .map([&](std::string subject) {
        constexpr double kFarOff = 8e9;  // In seconds, and within the range of a WallTime.
        const auto seconds = static_cast<std::int64_t>(std::min(claims["exp"].get<double>(), kFarOff));
        return AccessClaims{.expires = WallTime(std::chrono::seconds(seconds)),
                            .subject = std::move(subject)};
      });
}

}  // namespace tidewave::edge
