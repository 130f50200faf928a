// Which site each listed edge belongs to, for checking what nodes report about edges.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/caller.h"
#include "base/fleet.h"

namespace tidewave {

class SiteDirectory {
 public:
  // A relay forwards the reports of its cell's edges. They are fewer than this many places from it in the
  // site's list, however the site is split into cells, so nodes whose lists differ a little still agree.
  // Edges that joined by themselves have fixed cells of at most this size.
  static constexpr std::size_t kReach = 36;

  SiteDirectory() = default;
  explicit SiteDirectory(const Fleet& fleet);

  // Whether the fleet lists `edge` in `site`, and `caller` may speak for it.
  bool may_report(const Caller& caller, std::string_view edge, std::string_view site) const;
  // The edges that this one may speak for, itself included.
  std::span<const std::string> neighbours_of(std::string_view edge) const;
  // 0 if the fleet has no such site.
  std::uint32_t edges_in(std::string_view site) const;
  // How many sites it has.
  std::size_t size() const { return sites_.size(); }

 private:
  struct Listing {
    std::string site;
    // Those that it may speak for, in Site::edges.
    std::size_t first = 0;
    std::size_t end = 0;
  };
  struct Site {
    std::vector<std::string>
        edges;  // Those of the file, with those in cells first. Then joined ones, by cell.
  };

  struct NameHash : boost::hash<std::string_view> {
    using is_transparent = void;
  };

  std::map<std::string, Listing, std::less<>> edges_;
  // Hashed, as an origin of a thousand sites looks one up 130,000 times a second.
  boost::unordered_flat_map<std::string, Site, NameHash, std::equal_to<>> sites_;
};

}  // namespace tidewave
