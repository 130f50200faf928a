#include "edge/entry.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <jwt/jwt.hpp>

namespace tidewave::edge {
namespace {

constexpr std::size_t kMaxEntrySize = 4096;
constexpr double kClockLeewaySeconds = 60;  // Backends set "nbf" to their own present.

// The library's own check parses unsigned JSON, reads the system clock and compares in variable time.
bool signed_by(const std::string& key, std::string_view entry) {
  const std::size_t last_dot = entry.rfind('.');
  if (last_dot == std::string_view::npos) return false;
  const std::string tag = jwt::HMACSign<jwt::algo::HS256>::sign(key, entry.substr(0, last_dot)).first;
  std::string expected = jwt::base64_encode(tag.data(), tag.size());
  expected.resize(jwt::base64_uri_encode(expected.data(), expected.size()));
  const std::string_view given = entry.substr(last_dot + 1);
  return !tag.empty() && given.size() == expected.size() &&
         CRYPTO_memcmp(given.data(), expected.data(), given.size()) == 0;
}

Result<> check_claims(const nlohmann::json& claims, std::string_view channel, WallTime now) {
  const double seconds = to_seconds(now.time_since_epoch());
  if (claims.value("channel", "") != channel) return fail("its claim \"channel\" does not name this channel");
  if (!claims.contains("exp")) return fail("it has no claim \"exp\"");
  if (claims.at("exp").get<double>() <= seconds) return fail("it has expired");
  if (claims.value("nbf", 0.0) > seconds + kClockLeewaySeconds) return fail("it is not valid yet");
  return {};
}

}  // namespace

std::string make_entry(std::string_view key, std::string_view channel, WallTime expires) {
  jwt::jwt_object entry{jwt::params::algorithm(jwt::algorithm::HS256), jwt::params::secret(key)};
  entry.add_claim("channel", std::string(channel));
  entry.add_claim("exp", std::chrono::ceil<std::chrono::seconds>(expires.time_since_epoch()).count());
  return entry.signature();
}

Result<> check_entry(std::span<const std::string> keys, std::string_view entry, std::string_view channel,
                     WallTime now) try {
  if (entry.empty()) return fail("there is none: add ?entry=<JWT> to the URL");
  if (entry.size() > kMaxEntrySize) return fail("it is longer than {} bytes", kMaxEntrySize);
  if (std::ranges::none_of(keys, [&](const std::string& key) { return signed_by(key, entry); })) {
    return fail("it is not signed with HS256 under an entry key");
  }
  const jwt::jwt_object token =
      jwt::decode(entry, jwt::params::algorithms({"HS256"}), jwt::params::verify(false));
  if (token.header().algo() != jwt::algorithm::HS256) return fail("its header does not say HS256");
  return check_claims(token.payload().create_json_obj(), channel, now);
} catch (const std::exception&) {
  return fail("its header or claims are malformed");
}

}  // namespace tidewave::edge
