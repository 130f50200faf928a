// What makes one site's playlists differ from another's. It is kept once, outside the events, so that a
// change to a site costs nothing for each channel.
#pragma once

#include <boost/container/flat_map.hpp>
#include <limits>
#include <memory>
#include <span>

#include "base/tags.h"
#include "timeline/entry.h"

namespace tidewave::timeline {

using ChannelPositions = std::map<std::string, Position, std::less<>>;

// What stands for a site's name in the ceiling of an ISP, such as "AS 64500". No site can be called so.
std::string isp_key(std::uint32_t asn);
// Zero for a site's name.
std::uint32_t asn_of_key(std::string_view key);
// Zero is no ceiling.
std::uint64_t lower_ceiling(std::uint64_t one, std::uint64_t other);

// A change of a site's or an ISP's ceiling.
struct CeilingStep {
  Position decided = 0;
  Position released = 0;        // How far the site had been released by then.
  std::uint64_t bandwidth = 0;  // Zero: no ceiling.
  ChannelPositions ahead;       // The channels that had been released further.

  TIDEWAVE_TAGS(CeilingStep, (1, decided), (2, released), (3, bandwidth), (4, ahead));
};

// From State::site(), and valid while that state lives. By default: all that is published, and not lowered.
struct Site {
  Position released = std::numeric_limits<Position>::max();
  std::span<const CeilingStep> ceilings;     // Oldest first.
  std::span<const ChannelRelease> channels;  // Sorted by channel. Those that have `number` apply.
  SiteNumber number = 0;
  std::uint32_t asn = 0;  // For the viewers of one ISP, with that ISP's steps. The lower ceiling holds.
  std::span<const CeilingStep> isp_ceilings;

  bool has_ceilings() const { return !ceilings.empty() || !isp_ceilings.empty(); }
  Position released_on(std::string_view channel) const;
  // Those that are released beyond `released`.
  ChannelPositions channels_ahead() const;
};

// How far each site has been released. See release.h.
struct Releases {
  using Numbers = boost::container::flat_map<std::string, SiteNumber, std::less<>>;

  Position through = 0;  // For a site that has no number. No other is further on all channels.
  std::shared_ptr<const Numbers> numbers = std::make_shared<Numbers>();
  std::vector<Position> sites;           // By number.
  std::vector<ChannelRelease> channels;  // Sorted by channel. Each stays until `sites` has caught up with it.

  // Both leave out the ceilings.
  Site site(std::string_view name) const;
  Site site(SiteNumber number) const;

  TIDEWAVE_TAGS(Releases, (1, through), (2, numbers), (3, sites), (4, channels));
};

}  // namespace tidewave::timeline
