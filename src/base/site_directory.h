// Which site each listed edge belongs to, for checking what nodes report about edges.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/caller.h"
#include "base/fleet.h"

namespace tidewave {

class SiteDirectory {
 public:
  SiteDirectory() = default;
  explicit SiteDirectory(const Fleet& fleet);

  // Whether the fleet lists `edge` in `site`, and `caller` speaks for that site.
  bool may_report(const Caller& caller, std::string_view edge, std::string_view site) const;
  // 0 if the fleet has no such site.
  std::uint32_t edges_in(std::string_view site) const;

 private:
  std::map<std::string, std::string, std::less<>> sites_;  // By edge.
  std::map<std::string, std::uint32_t, std::less<>> sizes_;
};

}  // namespace tidewave
