#include "overload/routing/explanation.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidewave::overload {
namespace {

std::string what_matches(const Whereabouts::Claim& claim, const Explanation& told, const IpAddress& address) {
  return claim.bits == Whereabouts::kByAsn ? fmt::format("AS{}", told.viewer.asn)
                                           : IpNetwork{address.first_bits(claim.bits), claim.bits}.text();
}

std::string why_chosen(const Explanation& told, const IpAddress& address) {
  if (told.sites.empty()) return "no site that may take this address has room";
  const auto& claims = told.viewer.claims;
  const auto claim = std::ranges::find(claims, told.sites.front(), &Whereabouts::Claim::site);
  if (told.reason == Reason::kOverflow) return "it is the first in its own site's `overflow` that has room";
  if (claim != claims.end()) return "it lists " + what_matches(*claim, told, address);
  if (told.reason == Reason::kNearest) return "it is the nearest site with room";
  return claims.empty() ? "no site lists this address, and no distance is known, so room decides"
                        : "its own site has no room, and no distance is known, so room decides";
}

}  // namespace

std::string to_json(const Explanation& told, const IpAddress& address) {
  using Json = nlohmann::ordered_json;
  Json matches = Json::array();
  for (const Whereabouts::Claim& claim : told.viewer.claims) {
    const char* state = std::ranges::count(told.down, claim.site) > 0   ? "down"
                        : std::ranges::count(told.full, claim.site) > 0 ? "full"
                                                                        : "has room";
    matches.push_back({{"site", claim.site}, {"by", what_matches(claim, told, address)}, {"state", state}});
  }
  const bool is_placed = !told.sites.empty();
  return Json{{"address", address.text()},
              {"site", is_placed ? Json(told.sites.front()) : Json()},
              {"cdn", told.has_cdn},
              {"reason", why_chosen(told, address)},
              {"shared_with", std::vector(told.sites.begin() + (is_placed ? 1 : 0), told.sites.end())},
              {"backups", told.backups},
              {"matches", matches}}
      .dump();
}

}  // namespace tidewave::overload
