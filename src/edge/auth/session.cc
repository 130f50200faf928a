#include "edge/auth/session.h"

#include <fmt/compile.h>

#include <algorithm>

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kIdSize = 16;
constexpr std::size_t kExpirySize = 9;
constexpr std::size_t kFieldsSize = kIdSize + kExpirySize + 1;
constexpr std::int64_t kLatestExpiry = (std::int64_t{1} << (4 * kExpirySize)) - 1;
constexpr int kHasAccess = 1;
constexpr int kIsChromium = 2;
constexpr int kIsGStreamer = 4;

}  // namespace

std::string SessionTokens::write(std::string_view channel, const Session& session) const {
  const auto expiry = std::clamp<std::int64_t>(session.expiry.time.count(), 0, kLatestExpiry);
  const std::string history =
      session.expiry.history == 0 ? "" : fmt::format("{:08x}", session.expiry.history);
  std::string claims =
      fmt::format(FMT_COMPILE("{}.{}{:016x}{:09x}{:x}"), session.site, history, session.id, expiry,
                  (session.has_access ? kHasAccess : 0) | (session.is_chromium ? kIsChromium : 0) |
                      (session.is_gstreamer ? kIsGStreamer : 0));
  if (!session.subject.empty())
    claims = sealer_.seal(claims.substr(claims.size() - kFieldsSize), session.subject) + '~' + claims;
  return claims + signer_.sign(channel, claims);
}

std::optional<Session> SessionTokens::read(std::string_view channel, std::string_view token) const {
  if (token.size() <= kFieldsSize + Signer::kSignatureSize) return std::nullopt;
  const std::string_view claims = token.substr(0, token.size() - Signer::kSignatureSize);
  if (!signer_.verifies(channel, claims, token.substr(claims.size()))) return std::nullopt;

  const std::string_view fields = claims.substr(claims.size() - kFieldsSize);
  const auto id = parse_number<SessionId>(fields.substr(0, kIdSize), 16);
  const auto expiry = parse_number<std::int64_t>(fields.substr(kIdSize, kExpirySize), 16);
  if (!id || !expiry) return std::nullopt;
  const int flags = parse_number<int>(fields.substr(kFieldsSize - 1), 16).value_or(0);
  std::string_view site = claims.substr(0, claims.size() - kFieldsSize);
  const std::size_t dot = site.rfind('.');
  if (dot == std::string_view::npos) return std::nullopt;
  const auto history = parse_number<timeline::HistoryId>(site.substr(dot + 1), 16);
  site = site.substr(0, dot);
  std::string subject;
  if (const std::size_t end = site.rfind('~'); end != std::string_view::npos) {
    subject = sealer_.open(fields, site.substr(0, end)).value_or("");
    site.remove_prefix(end + 1);
  }
  return Session{.id = *id,
                 .site = std::string(site),
                 .expiry = {std::chrono::seconds(*expiry), history.value_or(0)},
                 .has_access = (flags & kHasAccess) != 0,
                 .subject = std::move(subject),
                 .is_chromium = (flags & kIsChromium) != 0,
                 .is_gstreamer = (flags & kIsGStreamer) != 0};
}

std::string without_secrets(std::string_view target) {
  std::string_view path = take_until(target, '?');
  std::string clean;
  // A part that is long enough to hold a token is cut to where no signature can have begun, so that a mangled
  // URL gives nothing away.
  while (!path.empty()) {
    std::string_view part = take_until(path, '/');
    if (part.size() > kFieldsSize + Signer::kSignatureSize) part = part.substr(0, kFieldsSize);
    clean.append(part).append(path.empty() ? "" : "/");
  }
  return clean;
}

}  // namespace tidewave::edge
