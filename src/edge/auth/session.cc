#include "edge/auth/session.h"

#include <fmt/compile.h>

#include <algorithm>

#include "base/sparse_codec.h"
#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kIdSize = 16;
constexpr std::size_t kExpirySize = 9;
constexpr std::size_t kHeadSize = kIdSize + 1 + kExpirySize;
constexpr std::int64_t kLatestExpiry = (std::int64_t{1} << (4 * kExpirySize)) - 1;

// What only edges may read. A JWT's parts are decoded, as they would otherwise be in base64 twice over.
struct Confidential {
  std::string subject;
  std::vector<std::string> access_token;
};

std::string confidential_part(const Session& session) {
  Confidential part{session.subject};
  for (std::string_view rest = session.access_token; !rest.empty();)
    part.access_token.push_back(from_base64url(take_until(rest, '.')).value_or(""));
  return codec::encode_sparse(part);
}

bool add_confidential_part(const std::optional<std::string>& encoded, Session& session) {
  Result<Confidential> part = codec::decode<Confidential>(encoded.value_or(""));
  if (!encoded || !part) return false;
  session.subject = std::move(part->subject);
  for (const std::string& decoded : part->access_token) session.access_token += to_base64url(decoded) + '.';
  if (!session.access_token.empty()) session.access_token.pop_back();
  return true;
}

}  // namespace

std::string SessionTokens::write(std::string_view channel, const Session& session) const {
  const auto expiry = std::clamp<std::int64_t>(session.expiry.time.count(), 0, kLatestExpiry);
  const std::string head = fmt::format(FMT_COMPILE("{:016x}.{:09x}"), session.id, expiry);
  Session fields = session;
  fields.id = 0;
  fields.expiry.time = 0s;
  fields.subject.clear();
  fields.access_token.clear();
  const std::string sealed = sealer_.seal(head, confidential_part(session));
  std::string claims = sealed.empty() ? head : sealed + '~' + head;
  claims += to_base64url(codec::encode_sparse(fields));
  return claims + signer_.sign(channel, claims);
}

std::optional<Session> SessionTokens::read(std::string_view channel, std::string_view token) const {
  if (token.size() < kHeadSize + Signer::kSignatureSize) return std::nullopt;
  std::string_view claims = token.substr(0, token.size() - Signer::kSignatureSize);
  if (!signer_.verifies(channel, claims, token.substr(claims.size()))) return std::nullopt;

  const std::string_view sealed = has_encrypted_part(claims) ? take_until(claims, '~') : "";
  if (claims.size() < kHeadSize) return std::nullopt;
  const std::string_view head = claims.substr(0, kHeadSize);
  const auto id = parse_number<SessionId>(head.substr(0, kIdSize), 16);
  const auto expiry = parse_number<std::int64_t>(head.substr(kIdSize + 1), 16);
  const std::optional<std::string> fields = from_base64url(claims.substr(kHeadSize));
  if (!id || !expiry || !fields) return std::nullopt;
  Result<Session> session = codec::decode<Session>(*fields);
  if (!session || !add_confidential_part(sealer_.open(head, sealed), *session)) return std::nullopt;
  session->id = *id;
  session->expiry.time = std::chrono::seconds(*expiry);
  return *std::move(session);
}

std::string without_secrets(std::string_view target) {
  std::string_view path = take_until(target, '?');
  std::string clean;
  const bool has_pass = path.starts_with("/overflow/");
  // A part that is long enough to hold a token is cut to where no signature can have begun, so that a mangled
  // URL gives nothing away.
  for (int index = 0; !path.empty(); ++index) {
    std::string_view part = take_until(path, '/');
    if (has_pass && index == 3 && !part.empty()) part = "-";
    if (part.size() >= kHeadSize + Signer::kSignatureSize) part = part.substr(0, kHeadSize);
    clean.append(part).append(path.empty() ? "" : "/");
  }
  return clean;
}

}  // namespace tidewave::edge
