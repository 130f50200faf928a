#include "timeline/site.h"

#include <algorithm>

#include "base/text.h"

namespace tidewave::timeline {

std::string isp_key(std::uint32_t asn) {
  return "AS " + std::to_string(asn);
}

std::uint32_t asn_of_key(std::string_view key) {
  if (!take_prefix(key, "AS ") || key.starts_with('0')) return 0;
  return parse_number<std::uint32_t>(key).value_or(0);
}

std::uint64_t lower_ceiling(std::uint64_t one, std::uint64_t other) {
  return one == 0 || other == 0 ? std::max(one, other) : std::min(one, other);
}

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
