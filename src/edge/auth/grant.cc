#include "edge/auth/grant.h"

#include <fmt/compile.h>

#include "base/text.h"

namespace tidewave::edge {
namespace {

constexpr std::size_t kHopSize = 8;
constexpr std::string_view kForCdnMark = "o";  // No digit of a hop.

std::int64_t seconds_of(WallTime time) {
  return time.time_since_epoch() / 1s;
}

}  // namespace

std::string write_hops(const Hops& hops) {
  std::string text;
  for (const overload::EdgeId hop : hops)
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{:08x}"), hop);
  return text;
}

Hops read_hops(std::string_view text) {
  Hops hops;
  for (; text.size() >= kHopSize && hops.size() < kMostHops; text.remove_prefix(kHopSize)) {
    const auto hop = parse_number<overload::EdgeId>(text.substr(0, kHopSize), 16);
    if (!hop) break;
    hops.push_back(*hop);
  }
  return hops;
}

std::string Grants::write(std::string_view channel, const Grant& grant, WallTime now) const {
  const std::string terms = fmt::format(FMT_COMPILE("{:d}{:x}"), grant.has_access,
                                        seconds_of(std::min(now + kLifetime, grant.expires)));
  const std::string claims =
      fmt::format(FMT_COMPILE("{}{}.{}.{}"), write_hops(grant.hops), grant.is_for_cdn ? kForCdnMark : "",
                  sealer_.seal(terms, grant.access_token), terms);
  return claims + signer_.sign(channel, claims);
}

Grant Grants::read(std::string_view channel, std::string_view text, std::optional<WallTime> now) const {
  Grant grant{.hops = read_hops(text)};
  if (text.size() <= Signer::kSignatureSize) return grant;
  std::string_view claims = text.substr(0, text.size() - Signer::kSignatureSize);
  if (!signer_.verifies(channel, claims, text.substr(claims.size()))) return grant;

  const bool is_for_cdn = take_until(claims, '.').ends_with(kForCdnMark);
  const std::string_view sealed = take_until(claims, '.');
  std::optional<std::string> token = sealer_.open(claims, sealed);
  if (!token || claims.empty()) return grant;
  const std::int64_t expires = parse_number<std::int64_t>(claims.substr(1), 16).value_or(0);
  if (now && expires <= seconds_of(*now)) return grant;
  return {std::move(grant.hops),
          true,
          claims.front() == '1',
          std::move(*token),
          WallTime(std::chrono::seconds(expires)),
          is_for_cdn};
}

}  // namespace tidewave::edge
