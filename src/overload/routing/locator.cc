#include "overload/routing/locator.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

namespace tidewave::overload {

Point::Point(const Location& location) {
  constexpr double kEarthRadiusKm = 6371;
  const double latitude = location.latitude * std::numbers::pi / 180;
  const double longitude = location.longitude * std::numbers::pi / 180;
  x_ = kEarthRadiusKm * std::cos(latitude) * std::cos(longitude);
  y_ = kEarthRadiusKm * std::cos(latitude) * std::sin(longitude);
  z_ = kEarthRadiusKm * std::sin(latitude);
}

double Point::km_to(const Point& other) const {
  const auto square = [](double value) { return value * value; };
  return std::sqrt(square(x_ - other.x_) + square(y_ - other.y_) + square(z_ - other.z_));
}

bool Whereabouts::is_claimed_by(std::string_view site) const {
  return std::ranges::find(claims, site, &Claim::site) != claims.end();
}

Locator::Locator(const Directory& directory, AddressData data) : data_(std::move(data)) {
  if (!data_.networks) data_.networks = std::make_shared<const SiteNetworks>(directory);
  bool has_locations = false;
  for (const auto& [name, site] : directory) {
    for (const std::uint32_t asn : site.settings.asns) by_asn_[asn].push_back(name);
    has_locations |= site.settings.location.has_value();
  }
  if (!data_.asn_of) by_asn_.clear();
  if (!has_locations) data_.location_of = nullptr;
}

Whereabouts Locator::claims_on(const IpAddress& address) const {
  Whereabouts found;
  for (const SiteNetworks::Match& match : data_.networks->find(address))
    found.claims.push_back({match.site, match.bits});
  if (by_asn_.empty()) return found;
  found.asn = data_.asn_of(address);
  const auto sites = by_asn_.find(found.asn);
  if (sites == by_asn_.end()) return found;
  for (const std::string& site : sites->second) {
    if (!found.is_claimed_by(site)) found.claims.push_back({site, Whereabouts::kByAsn});
  }
  return found;
}

Whereabouts Locator::locate(const IpAddress& address) const {
  Whereabouts found = claims_on(address);
  if (const auto location = data_.location_of ? data_.location_of(address) : std::nullopt)
    found.point.emplace(*location);
  return found;
}

}  // namespace tidewave::overload
