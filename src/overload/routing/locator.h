// Tells from a viewer's address which sites are meant for it, and where it is. Safe on any thread.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ip.h"
#include "overload/routing/directory.h"
#include "overload/routing/site_networks.h"

namespace tidewave::overload {

// Along the straight line between them, which is shorter than the way over the ground, but sorts alike.
class Point {
 public:
  explicit Point(const Location& location);
  double km_to(const Point& other) const;

 private:
  double x_ = 0;
  double y_ = 0;
  double z_ = 0;
};

// What a node knows of addresses beyond cluster.toml. Each part is optional.
struct AddressData {
  std::shared_ptr<const SiteNetworks> networks;           // With those of the sites' files.
  std::function<std::uint32_t(const IpAddress&)> asn_of;  // Zero if it is not known.
  std::function<std::optional<Location>(const IpAddress&)> location_of;
};

class Locator;

struct Whereabouts {
  // A site that is meant for the viewer.
  struct Claim {
    std::string_view site;
    int bits = 0;  // As in IpNetwork, or kByAsn.
  };
  static constexpr int kByAsn = -1;

  boost::container::small_vector<Claim, 4> claims;  // The narrowest first, and those by `asns` last.
  std::uint32_t asn = 0;
  std::optional<Point> point;
  std::shared_ptr<const Locator> locator;  // Keeps the names alive.

  bool is_claimed_by(std::string_view site) const;
};

class Locator {
 public:
  Locator(const Directory& directory, AddressData data);

  // Whether it says the same of all addresses.
  bool is_blank() const { return data_.networks->empty() && by_asn_.empty() && !data_.location_of; }
  // Both leave out `locator`. The first leaves out `point` too.
  Whereabouts claims_on(const IpAddress& address) const;
  Whereabouts locate(const IpAddress& address) const;

 private:
  AddressData data_;
  std::map<std::uint32_t, std::vector<std::string>> by_asn_;
};

}  // namespace tidewave::overload
