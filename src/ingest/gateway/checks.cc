#include "ingest/gateway/checks.h"

#include <openssl/sha.h>

#include <algorithm>

#include "base/text.h"

namespace tidewave::ingest {
namespace {

std::string sha512_of(std::string_view content) {
  std::string digest(SHA512_DIGEST_LENGTH, '\0');
  SHA512(reinterpret_cast<const unsigned char*>(content.data()), content.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

// `members` is a dictionary as in RFC 9530: sha-256=:BASE64:, sha-512=:BASE64:
Result<> check_field(std::string_view members, std::string_view body, const Digest& sha256) {
  bool checked = false;
  while (!members.empty()) {
    std::string_view value = trim(take_until(members, ','));
    const std::string_view algorithm = take_until(value, '=');
    const bool is_sha256 = equal_ignoring_case(algorithm, "sha-256");
    if (!is_sha256 && !equal_ignoring_case(algorithm, "sha-512")) continue;
    take_prefix(value, ":");
    if (from_base64(take_until(value, ':')) != (is_sha256 ? std::string(sha256.view()) : sha512_of(body))) {
      return fail("does not match the body");
    }
    checked = true;
  }
  if (!checked) return fail("has neither sha-256 nor sha-512");
  return {};
}

}  // namespace

std::optional<std::string> credential_of(const http::Request& request) {
  std::string_view value = request.header("Authorization");
  const std::string_view scheme = take_until(value, ' ');
  if (equal_ignoring_case(scheme, "Bearer")) return std::string(trim(value));
  const auto pair = equal_ignoring_case(scheme, "Basic") ? from_base64(trim(value)) : std::nullopt;
  if (!pair) return std::nullopt;
  std::string_view password = *pair;
  take_until(password, ':');
  return std::string(password);
}

bool may_publish(const Digest& key, std::string_view channel, const Settings& settings) {
  const std::string& own_key = settings.of(channel).ingest_key_sha256;
  const auto keys = own_key.empty() ? settings.token : TokenCheck::from_hex(own_key);
  return keys && (keys->digest == key || std::ranges::count(keys->others, key) > 0);
}

bool may_publish(std::string_view credential, std::string_view channel, const Settings& settings) {
  return may_publish(Digest::of(credential), channel, settings);
}

bool renew_admission(IngestRequest& fact, std::string_view credential, const Settings& settings,
                     const timeline::StoredSettings& stored) {
  fact.key = Digest::of(credential);
  if (!may_publish(*fact.key, fact.channel, settings)) return false;
  fact.settings_versions[fact.channel] = stored.version_of(fact.channel);
  return true;
}

Result<> check_digests(const http::Request& request, const Digest& sha256) {
  for (const http::Header& header : request.headers) {
    if (!equal_ignoring_case(header.name, "Content-Digest") &&
        !equal_ignoring_case(header.name, "Repr-Digest"))
      continue;
    const Result<> checked = check_field(header.value, request.body.view(), sha256);
    if (!checked) return fail("{} {}", header.name, checked.error().message);
  }
  return {};
}

}  // namespace tidewave::ingest
