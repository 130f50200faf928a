#include "timeline/site.h"

#include <algorithm>

namespace tidewave::timeline {

Position Site::released_on(std::string_view channel) const {
  const auto name_of = [](const ChannelRelease& one) -> std::string_view { return one.channel; };
  Position through = released;
  for (const ChannelRelease& one : std::ranges::equal_range(channels, channel, {}, name_of)) {
    if (one.through > through && std::ranges::binary_search(one.sites, number)) through = one.through;
  }
  return through;
}

ChannelPositions Site::channels_ahead() const {
  ChannelPositions ahead;
  for (const ChannelRelease& one : channels) {
    if (one.through > released && std::ranges::binary_search(one.sites, number))
      ahead[one.channel] = released_on(one.channel);
  }
  return ahead;
}

Site Releases::site(std::string_view name) const {
  const auto found = numbers->find(name);
  return found == numbers->end() ? Site{.released = through} : site(found->second);
}

Site Releases::site(SiteNumber number) const {
  return {
      .released = number < sites.size() ? sites[number] : through, .channels = channels, .number = number};
}

}  // namespace tidewave::timeline
