#include "ingest/gateway/checks.h"

#include <openssl/sha.h>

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

bool may_publish(std::string_view credential, std::string_view channel, const Settings& settings) {
  const std::string& own_key = settings.of(channel).ingest_key_sha256;
  if (own_key.empty()) return settings.token.accepts(credential);
  const auto own = TokenCheck::from_hex(own_key);
  return own && own->accepts(credential);
}

bool renew_admission(Fact& fact, std::string_view credential, const Settings& settings,
                     const timeline::StoredSettings& stored) {
  if (!may_publish(credential, fact.channel, settings)) return false;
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
